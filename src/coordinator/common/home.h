// A coordinator's folder names the cluster.json that it last ran with, so that a command which is given only
// the folder can ask the other coordinators.
#pragma once

#include <filesystem>

namespace ringcheck::coordinator {

// It ignores a failure, since a coordinator must start on a full disk too.
void note_cluster_file(const std::filesystem::path& dir, const std::filesystem::path& cluster_file);

// Empty if none is noted, or if the folder then lay elsewhere: a copy may be meant for a cluster of its own.
std::filesystem::path noted_cluster_file(const std::filesystem::path& dir);

}  // namespace ringcheck::coordinator

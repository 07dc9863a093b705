// Where a command keeps its bookmark of one cluster.
#pragma once

#include <filesystem>

#include "base/cluster_file.h"

namespace ringcheck::cli {

// For the cluster.json at `file`. Empty if the user has no folder for state. It first brings the bookmark up
// to date with that of another path of the same cluster, and ignores every failure, as BookmarkFile does.
std::filesystem::path bookmark_path(const std::filesystem::path& file, const ClusterFile& cluster);

}  // namespace ringcheck::cli

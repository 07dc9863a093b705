// Reads what is still certain in a damaged write-ahead log. Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace ringcheck::coordinator {

// Shows the requests that the log shows to be committed, in their order. One is `after_gap` unless it
// directly follows the last. Throws std::system_error.
using RequestVisitor = std::function<void(std::string_view request, bool after_gap)>;
void visit_committed_requests(const std::filesystem::path& data_dir, const RequestVisitor& visit);

// The length of one of etcd's files, less most of the zeros at its end. A log has 64 MB of those at first.
// Throws std::system_error.
uint64_t written_bytes(const std::filesystem::path& path);

}  // namespace ringcheck::coordinator

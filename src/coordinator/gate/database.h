// Reads what a stopped etcd has noted of itself in its database, without starting etcd. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace ringcheck::coordinator {

// The Raft index of the last change to the database in `data_dir`, or nothing if that is missing or too
// damaged to tell. etcd syncs an entry to its log before it applies it, so a log that ends earlier has lost
// its end. Throws std::system_error if this process lacks the means to read it.
std::optional<uint64_t> read_applied_index(const std::filesystem::path& data_dir);

// The members, each as JSON under its id in hex, or none if they cannot be read. Throws as above.
std::map<std::string, std::string> read_members(const std::filesystem::path& data_dir);

}  // namespace ringcheck::coordinator

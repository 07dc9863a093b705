// Reads what is still of use in a damaged write-ahead log. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace ringcheck::coordinator {

struct RaftEntry {
  uint64_t kind = 0;
  uint64_t term = 0;
  std::string data;
};

// The entries that follow the index `applied`, up to the first that is lost. Throws std::system_error.
std::vector<RaftEntry> salvage_entries_after(uint64_t applied, const std::filesystem::path& data_dir);

}  // namespace ringcheck::coordinator

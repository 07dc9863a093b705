// A disk in memory that loses unsynced bytes in a power cut, and can be damaged in every other way.
#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "search/environment.h"

namespace ringcheck {

class MemoryDisk : public MemberDisk {
 public:
  struct File {
    std::string bytes;
    size_t synced_bytes = 0;
  };

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    names.reserve(files.size());
    for (const auto& [name, file] : files) {
      names.push_back(name);
    }
    return names;
  }
  uint64_t size_bytes(const std::string& name) override {
    return files.contains(name) ? files[name].bytes.size() : 0;
  }
  std::optional<std::string> read(const std::string& name, uint64_t offset, size_t bytes) override {
    if (!files.contains(name) || offset + bytes > size_bytes(name)) {
      return std::nullopt;
    }
    read_bytes += bytes;
    return garbles ? std::string(bytes, 'x') : files[name].bytes.substr(offset, bytes);
  }
  bool append(const std::string& name, std::string_view bytes) override {
    files[name].bytes += full ? bytes.substr(0, bytes.size() / 2) : bytes;
    return !full;
  }
  void start_sync(const std::vector<std::string>& names) override {
    for (const std::string& name : names) {
      if (files.contains(name)) {
        files[name].synced_bytes = files[name].bytes.size();
      }
    }
  }
  bool synced() override { return true; }
  void remove(const std::string& name) override { files.erase(name); }

  void cut_power() {
    for (auto& [name, file] : files) {
      file.bytes.resize(std::min(file.bytes.size(), file.synced_bytes));
    }
  }

  // Flips a bit in, cuts short or deletes about one file in four.
  void damage(std::mt19937_64& random) {
    for (const std::string& name : list()) {
      std::string& bytes = files[name].bytes;
      const uint64_t fate = bytes.empty() ? 12 : random() % 12;
      if (fate == 0) {
        bytes[random() % bytes.size()] ^= 4;
      } else if (fate == 1) {
        bytes.resize(random() % bytes.size());
      } else if (fate == 2) {
        files.erase(name);
      }
    }
  }

  std::map<std::string, File> files;
  bool full = false;
  bool garbles = false;  // All that is read.
  uint64_t read_bytes = 0;
};

}  // namespace ringcheck

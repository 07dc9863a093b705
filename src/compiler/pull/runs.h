#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "compiler/code/codegen.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

// Runs of small steps from one state, and how each ended.
class Runs {
 public:
  explicit Runs(size_t words) : words_(words) {}

  void truncate(size_t size) {
    size_ = size;
    all_taken_ = all_taken_ || size == 0;
  }
  // For the run that is added next.
  void keep_path(std::span<const SmallStep> before, std::span<const SmallStep> path);
  // Gives its copy of the state.
  uint64_t* add(int64_t status, const uint64_t* state) {
    if (size_ == statuses_.size()) [[unlikely]] {
      grow();
    }
    uint64_t* copy = &records_[size_ * words_];
    statuses_[size_++] = status;
    if (status != kTaken) {
      all_taken_ = false;
    }
    return static_cast<uint64_t*>(std::memcpy(copy, state, words_ * sizeof(uint64_t)));
  }

  size_t size() const { return size_; }
  int64_t status(size_t run) const { return statuses_[run]; }
  // If its status is kTaken.
  const uint64_t* state(size_t run) const { return &records_[run * words_]; }
  bool all_taken() const { return all_taken_; }  // It can be false for a run that was removed.
  std::span<const uint64_t> records() const { return {records_.data(), size_ * words_}; }
  std::span<const SmallStep> path(size_t run) const { return paths_[run]; }  // If it was kept.

 private:
  void grow();

  size_t words_;
  size_t size_ = 0;
  bool all_taken_ = true;
  std::vector<int64_t> statuses_;
  std::vector<uint64_t> records_;
  std::vector<std::vector<SmallStep>> paths_;
};

}  // namespace ringcheck::compiler

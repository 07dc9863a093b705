#include "compiler/pull/runs.h"

namespace ringcheck::compiler {

void Runs::grow() {
  records_.resize((2 * size_ + 1) * words_);
  statuses_.resize(2 * size_ + 1);
}

void Runs::keep_path(std::span<const SmallStep> before, std::span<const SmallStep> path) {
  paths_.resize(size_);
  paths_.emplace_back(before.begin(), before.end());
  paths_.back().insert(paths_.back().end(), path.begin(), path.end());
}

}  // namespace ringcheck::compiler

// The file has no checksums, since the path is replayed.
#include "cycles/lineage.h"

#include <algorithm>

#include "shard/shard.h"

namespace ringcheck::cycles {

void Lineage::add(uint64_t parent, StepId step) {
  constexpr ptrdiff_t kBirthsOfAWrite = 4096;
  newest_.push_back({parent, step});
  if (!file_ || size() % kBirthsOfAWrite != 0) return;
  const std::vector<Birth> oldest(newest_.begin(), newest_.begin() + kBirthsOfAWrite);
  if (!file_->write(on_disk_ * sizeof(Birth),
                    {reinterpret_cast<const char*>(oldest.data()), oldest.size() * sizeof(Birth)}))
    return;
  newest_.erase(newest_.begin(), newest_.begin() + kBirthsOfAWrite);
  on_disk_ += kBirthsOfAWrite;
}

std::vector<StepId> Lineage::path_to_last() const {
  std::vector<StepId> path;
  for (uint64_t state = size() - 1; state != 0;) {
    Birth birth;
    if (state >= on_disk_) {
      birth = newest_[state - on_disk_];
    } else if (!file_->read(state * sizeof(Birth), {reinterpret_cast<char*>(&birth), sizeof(Birth)}) ||
               birth.parent >= state) {
      throw ScratchError("the disk has lost the way to a cycle");
    }
    path.push_back(birth.step);
    state = birth.parent;
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace ringcheck::cycles

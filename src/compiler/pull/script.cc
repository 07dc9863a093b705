#include "compiler/pull/script.h"

#include <bit>
#include <utility>

namespace ringcheck::compiler {

// Most operations come again soon or never, so a table that forgets shares nearly as many, and stays in the
// cache.
void Script::append(const Operation& operation) {
  constexpr int kKnownBits = 15;
  const Call& call = operation.call;
  const uint64_t where = (uint64_t{call.offset} << 32U | call.a) * kOdd;
  const uint64_t what =
      (uint64_t{call.b} << 32U ^ call.note << 8U ^ static_cast<uint8_t>(call.kind)) * (kOdd >> 8U | 1U);
  known_.resize(size_t{1} << kKnownBits);
  uint32_t& known =
      known_[(std::rotl(where, 21) ^ std::rotl(what, 42) ^ operation.outcome) * kOdd >> (64 - kKnownBits)];
  if (operations_[known] != operation) {
    known = operations_.size();
    operations_.push_back(operation);
  }
  numbers_.back() = known;
  numbers_.push_back(0);
}

Script::Place Script::begin_branch() {
  numbers_.push_back(0);
  return numbers_.size() - 1;
}

void Script::add_root(uint32_t root, const Operation& first) {
  roots_.resize(std::max<size_t>(roots_.size(), root + 1));
  roots_[root] = begin_branch();
  append(first);
}

bool Script::add_fork(Place from, uint64_t outcome) {
  constexpr int kOfferedBits = 16;
  offered_.resize(size_t{1} << kOfferedBits);
  const uint64_t hash = hash_of(from, outcome);
  const auto tag = static_cast<uint16_t>(hash >> 32U);
  if (std::exchange(offered_[hash >> (64 - kOfferedBits)], tag) != tag) return false;
  if (2 * ++fork_count_ >= forks_.size()) {
    --shift_;
    last_slot_ = 2 * forks_.size() - 1;
    for (const Fork fork : std::exchange(forks_, std::vector<Fork>(2 * forks_.size()))) {
      if (fork.to != 0) {
        insert(fork);
      }
    }
  }
  insert({outcome, from, begin_branch()});
  return true;
}

void Script::insert(Fork fork) {
  size_t slot = slot_of(fork.from, fork.outcome);
  while (forks_[slot].to != 0) {
    slot = (slot + 1) & last_slot_;
  }
  forks_[slot] = fork;
}

}  // namespace ringcheck::compiler

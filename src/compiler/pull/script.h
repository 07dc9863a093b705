// The operations that a tape has recorded: a tree for each root, which branches at outcomes. A search plays
// parts of all of it all the time, so it is kept small enough for a processor's cache. For one thread at a
// time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace ringcheck::compiler {

struct Call {
  enum class Kind : uint8_t {
    kEvent,
    kTry,
    kAddLastStep,
    kTraits,
    kShape,
    kEnd,
    kField,
    kUsersOfNote,
    kUsersOfEvent,
    kRaced,
    kViews,
    kAddTimer,
    kTimer,
    kAsk,
    kAskOfNote,
    kAskOfEvent,
    kWaiter,
    kScan,
    kMayTake,
    kMayTimeOut,
    kAffords,
    kAddStep,
    kAddRest,
    kAddStart,
    kGiven,
    kUnrecorded,
  };

  Kind kind = Kind::kUnrecorded;
  uint8_t question = 0;
  uint32_t offset = 0;  // Of its state, among those of the path.
  uint32_t a = 0;
  uint32_t b = 0;
  uint32_t note = 0;
  bool operator==(const Call&) const = default;
};

struct Operation {
  Call call;
  uint64_t outcome = 0;
  bool operator==(const Operation&) const = default;
};

class Script {
 public:
  // A place in a branch. After an operation's own outcome, the next place has the next operation. A branch
  // that has not been recorded to its end stops at a kUnrecorded, as do the roots that have no branch.
  using Place = uint32_t;

  // For a loop to keep in registers. It lasts until the script changes.
  struct Reader {
    const Operation& operator[](Place place) const { return operations[numbers[place]]; }

    const uint32_t* numbers;
    const Operation* operations;
  };
  Reader reader() const { return {numbers_.data(), operations_.data()}; }

  Place root(uint32_t root) const { return root < roots_.size() ? roots_[root] : 0; }
  // The place of the operation that follows that other outcome, or 0.
  Place fork(Place from, uint64_t outcome) const {
    for (size_t slot = slot_of(from, outcome);; slot = (slot + 1) & last_slot_) {
      const Fork& fork = forks_[slot];
      if (((fork.from ^ from) | (fork.outcome ^ outcome)) == 0 || fork.to == 0) [[likely]] {
        return fork.to;
      }
    }
  }

  // These two begin a branch, which append() then adds to.
  void add_root(uint32_t root, const Operation& first);
  // It does so only for a fork that it has lately been offered before, since most never come again.
  bool add_fork(Place from, uint64_t outcome);
  void append(const Operation& operation);

  size_t bytes() const {
    return numbers_.capacity() * sizeof(uint32_t) + forks_.capacity() * sizeof(Fork) +
           operations_.capacity() * sizeof(Operation) + known_.size() * sizeof(uint32_t) +
           offered_.size() * sizeof(uint16_t);
  }

 private:
  struct Fork {
    uint64_t outcome = 0;
    Place from = 0;
    Place to = 0;
  };

  static constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;

  static uint64_t hash_of(Place from, uint64_t outcome) {
    return ((outcome ^ outcome >> 32U) + from * (kOdd >> 32U)) * kOdd;
  }
  size_t slot_of(Place from, uint64_t outcome) const { return hash_of(from, outcome) >> shift_; }
  Place begin_branch();
  void insert(Fork fork);

  std::vector<uint32_t> numbers_ = {0, 0};  // By place: an index into `operations_`.
  std::vector<Operation> operations_{1};    // Most only once.
  std::vector<uint32_t> known_;             // The last of those with each hash.
  std::vector<uint16_t> offered_;           // Part of the hash of each such fork.
  std::vector<Place> roots_;
  std::vector<Fork> forks_{2};
  size_t fork_count_ = 0;
  size_t last_slot_ = 1;
  int shift_ = 63;
};

}  // namespace ringcheck::compiler

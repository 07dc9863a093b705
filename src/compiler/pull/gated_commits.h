// Finds the commits that can follow at once, because nothing can use their word first.
//
// Under `tso`, a *gate* of a thread is an end to which only that thread posts. It is *shut* while nothing is
// under way there or waits to be received, and stays so until the thread's oldest store is committed. That
// commit follows at once if nothing can use its array first: no property reads it, each direction that can is
// idle, and each other thread that names it has an empty buffer and must `recv` at a shut gate before any
// use. The commit then moves to the front of every run, and passes no quiet state. The posts and calls that
// it lets out must only enable others. The rule is not used for device memory, with crashes or with marks.
//
// Immutable.
#pragma once

#include <optional>
#include <vector>

#include "compiler/layout/layout.h"
#include "compiler/pull/bit_set.h"

namespace ringcheck::compiler {

struct PullTable;

class GatedCommits {
 public:
  GatedCommits() = default;
  explicit GatedCommits(const PullTable& table);

  bool can_apply_to(uint32_t thread) const {
    return std::ranges::count(storers_, thread, &Storer::thread) != 0;
  }

  // The first thread whose oldest commit follows, or kNone.
  uint32_t thread_in(const uint64_t* state) const {
    for (const Storer& storer : storers_) {
      if (storer.commit_follows(state)) return storer.thread;
    }
    return kNone;
  }

 private:
  struct Gate {
    BitSet opens;                    // One with no ends never does.
    std::vector<uint8_t> keeps_off;  // By position: each way to a use of the array passes it.
  };

  // Another thread that names the array.
  struct User {
    Column position;
    std::vector<Gate> gates;
  };

  struct Uses {
    BitSet under_way;  // The queues and buffers that can hold a use.
    std::vector<User> users;
  };

  struct Storer {
    bool commit_follows(const uint64_t* state) const;

    uint32_t thread = 0;
    const Queue* stores = nullptr;
    std::vector<std::optional<Uses>> arrays;  // Nothing, where no commit follows.
    std::vector<uint32_t> array_of;           // An index into those, for each address of a store.
  };

  static User describe_user(const PullTable& table, uint32_t storer, uint32_t user, uint32_t array);
  static std::optional<Uses> find_uses(const PullTable& table, uint32_t storer, uint32_t array);

  std::vector<Storer> storers_;
};

}  // namespace ringcheck::compiler

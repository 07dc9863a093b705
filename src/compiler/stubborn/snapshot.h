// One packed state, unpacked as far as the run-ahead needs, with the actors that can move in it.
//
// An actor is a few steps that are frozen together, and is a bit of a set. For one thread at a time.
#pragma once

#include <optional>

#include "compiler/expander/stepper.h"
#include "compiler/stubborn/thread_graph.h"

namespace ringcheck::compiler {

using Actors = uint64_t;

enum class Role : uint8_t {
  kThread,  // With all its arms and values.
  kCommit,
  kFetch,   // Of one word, as are a placement, a sample and a returned result.
  kAccept,  // With the vanishing of what is in flight.
  kExecute,
  kPlace,
  kSample,
  kAcknowledge,
  kAnswer,   // It is in no set but the whole.
  kTimeOut,  // At whatever cost.
  kKill,     // Of any adapter.
};
std::optional<Role> role_of(ActionKind kind);

// clang-format off
inline constexpr std::array kKnownItems = {Item::kWord, Item::kSource, Item::kUpdate, Item::kNotice, Item::kImmediate,
    Item::kProbe, atomic_item(Verb::kFetchAdd), atomic_item(Verb::kCompareSwap)};
inline constexpr std::array kKnownDues = {Due::kNothing, Due::kReply, Due::kFlush, Due::kSample, Due::kResult,
    Due::kExecute, Due::kExecuteOnly};
// clang-format on

struct Move {
  uint32_t action = kNone;
  uint32_t choice = 0;
};

struct Actor {
  Role role = Role::kThread;
  uint32_t id = 0;      // The thread, or the requester's end.
  uint32_t choice = 0;  // Which word, item or atomic.
  uint32_t moves = 0;   // That are enabled; an `any` counts as at most two.
  Move move;            // The last of them.
};

// An entry of DirectionLayout's `items`, `unexecuted` or `requests`, with its words named by address.
struct QueueEntry {
  Item item = Item::kWord;
  Due due = Due::kNothing;
  bool last = true;
  bool signaled = false;
  bool fenced = false;
  uint32_t remote = 0;
  uint32_t local = 0;
  uint32_t ahead = 0;
  int64_t value = 0;
  int64_t id = 0;
  Actors actor = 0;  // That can take its next step now, unless that is its accept.
};

struct DirectionView {
  bool error = false;
  uint32_t placing = 0;
  uint32_t accepted = 0;
  std::vector<QueueEntry> items;
  std::vector<QueueEntry> unexecuted;
  std::vector<QueueEntry> dues;
  Actors accept = 0;
  Actors acknowledge = 0;  // All that return a word or acknowledge.
  Actors time_out = 0;
};

struct ThreadView {
  Node* node = nullptr;
  std::vector<std::pair<uint32_t, int64_t>> stores;  // Address and value, oldest first.
  std::vector<std::pair<EndId, Request>> posts;      // In the store buffer.
  Actors step = 0;
  Actors commit = 0;
};

class Snapshot {
 public:
  Snapshot(const Plan& checked, const Layout& packed, const ActionTable& table);

  // As Stepper::scan(), but leaves out the actions that are never needed.
  int64_t scan(const uint64_t* packed, Stepper& stepper) const;
  // Finds the actors, from the stepper's scan of this state. The state must last while it is in hand.
  void take(const uint64_t* packed, Stepper& stepper);
  // These fill `threads` and `directions`.
  ThreadView& thread(uint32_t id);
  void unpack();

  // The actor that a move belongs to, if it has one.
  Actors actor_of(Move move) const;

  int64_t memory(uint32_t address) const {
    return layout.memory[array_at[address]].read(state, address - program.arrays[array_at[address]].first);
  }
  bool in_error(EndId end) const { return layout.directions[end].error.read(state) != 0; }
  bool adapter_can_die(EndId end) const { return kill != 0 && !program.queue_pair_of(end).reliable; }
  Guards conditions(EndId end) const;  // Those that a thread can test, and that hold.
  bool fault_can_time_out(EndId end) const;

  const Plan& plan;
  const Program& program;
  const Layout& layout;
  std::span<const Action> actions;
  std::vector<uint32_t> array_at;  // By address.
  // By end: all its atomics add the same to the same word, and nobody reads their results. Running the oldest
  // first then shows all that any other order does, so no other is tried.
  std::vector<uint8_t> atomics_alike;
  ThreadGraph graph;

  const uint64_t* state = nullptr;
  std::vector<Actor> actors;
  bool has_other_moves = false;  // Past the most actors that a set holds. They are never frozen.
  Actors kill = 0;
  std::vector<ThreadView> threads;
  std::vector<DirectionView> directions;

 private:
  // What the codes in a direction's entries stand for.
  struct Codes {
    std::vector<Item> items;
    std::vector<Due> dues;
    std::vector<uint32_t> targets;
    std::vector<uint32_t> sources;
    std::vector<uint32_t> sampled;
    std::vector<uint32_t> results;
  };

  std::vector<uint32_t> addresses_of(const AddressSpace& space) const;
  Actor actor_for(Move move) const;
  void add_move(Move move);
  void unpack_items(EndId end, const Queue& queue, std::vector<QueueEntry>& entries) const;
  void unpack_dues(EndId end);
  void unpack_posts(uint32_t id);
  void mark(const Actor& actor, Actors bit);

  std::vector<uint64_t> needed_;  // A bit for each action.
  std::vector<Codes> codes_;
  std::vector<std::vector<uint32_t>> stored_;  // The addresses of each thread's stores.
  std::vector<uint64_t> scratch_;
  bool unpacked_ = false;
};

}  // namespace ringcheck::compiler

// What pulling needs to know of a variant, whatever the state. Immutable, and it points into its arguments.
#pragma once

#include <array>
#include <vector>

#include "compiler/actions/actions.h"
#include "compiler/pull/bit_set.h"
#include "compiler/pull/event.h"
#include "compiler/pull/gated_commits.h"
#include "merge/alike_atomics.h"
#include "merge/credits.h"

namespace ringcheck::compiler {

struct SmallStep {
  uint32_t action = 0;
  uint32_t choice = 0;
  bool operator==(const SmallStep&) const = default;
};

using ActionSet = std::vector<uint64_t>;  // A bit for each action, as `scan` gives them.

inline bool has_action(std::span<const uint64_t> set, uint32_t action) {
  return action != kNone && (set[action / 64] >> action % 64 & 1) != 0;
}

template <typename Visit>
void for_each_action(std::span<const uint64_t> set, std::span<const uint64_t> mask, const Visit& visit) {
  for (size_t word = 0; word < set.size(); ++word) {
    for (uint64_t bits = set[word] & mask[word]; bits != 0; bits &= bits - 1) {
      visit(static_cast<uint32_t>(word * 64 + std::countr_zero(bits)));
    }
  }
}

inline constexpr uint32_t kMostEnds = 2 * limits::kQueuePairs;

// When a thread's explicit step follows at once, in the step that brought the thread to it.
enum class Follows : uint8_t {
  kNever,
  kAlways,
  kUnlessResultIsDue,  // At the word that it loads.
  kInError,            // If its end is.
  kIfSettled,          // If the test is true, or a `has_notice` that can never be.
  kAfterRecv,          // A `post_recv`, in a step that has only received a notice.
};

// Whether each request is one packet that arrives in order, and none is an atomic.
bool has_plain_packets(const Plan& plan, const DirectionLayout& state, EndId end);

// The plan's reductions, less the queue pairs that have a step with no event.
ChosenReductions with_native_gaps(const Plan& plan, const ActionTable& table);

struct PullTable {
  // `coverage` has the points that are known to be reached.
  PullTable(const Plan& checked, const Layout& packed, const ActionTable& listed,
            std::span<const uint8_t> coverage);
  PullTable(const PullTable&) = delete;
  PullTable& operator=(const PullTable&) = delete;

  // Whether any step can be an event. If none can, small steps are quicker.
  bool has_events() const;
  int64_t room(EndId end, const uint64_t* state) const;  // The places that every thread sees as free.
  // What a thread's calls of one kind have taken behind its buffered stores; and those of all threads.
  int64_t taken_by(uint32_t thread, uint32_t call, const uint64_t* state) const;
  int64_t taken_on(EndId end, Code code, const uint64_t* state) const;

  // Of device memory: the first end of the adapter that an event uses, and a word in such an adapter's queue.
  EndId adapter_of(const Event& event) const;
  uint32_t queued_word(EndId adapter, uint32_t entry, const uint64_t* state) const;

  // The parts of a state that have events (shapes.h). Each direction is the part of its end.
  uint32_t part_of_drains() const { return directions.size(); }
  uint32_t part_of_commits(uint32_t thread) const { return part_of_drains() + 1 + thread; }
  uint32_t parts() const { return part_of_commits(threads.size()); }

  // The action that takes an actor's first choice of some kind, and the one that takes the others.
  struct Choices {
    uint32_t of(uint32_t choice) const { return choice == 0 ? first : later; }
    uint32_t first = kNone;
    uint32_t later = kNone;
  };

  struct OfDirection {
    const Choices& operator[](ActionKind kind) const { return actions[static_cast<size_t>(kind)]; }

    uint8_t time_outs_among(std::span<const uint64_t> candidates) const;  // As Lanes has them.

    std::array<Choices, kSteps.kSize> actions;
    bool stale_in_order = false;  // Its stale packets arrive as those in flight do.
    bool has_ties = false;        // See ties.h.
    Likeness likeness = Likeness::kNoTwo;
    uint32_t doorbell = kNone;     // Of the receives that its notices take.
    std::vector<uint32_t> deaths;  // Under `srd` or `ud`: the actions that kill either end.
    std::vector<Item> item_kinds;  // By their codes.
    std::vector<Due> due_kinds;
    // The word that each address of a space stands for, or kNone if nothing reads it.
    std::vector<uint32_t> targets, sources, sampled, results;
    EndId adapter = 0;             // Its first end.
    std::vector<uint32_t> queued;  // For the device queue, if this is such a first end.
    size_t key_words = 0;
    BitSet shape;               // Of a state: see shapes.h.
    BitSet errors;              // Of the actions: its time-outs, vanishing, optional steps and `deaths`.
    std::vector<EndId> rivals;  // The ends whose atomics run at the same adapter as its own would.
  };

  struct OfQueuePair {
    bool never_lazy = false;  // It uses something that the events do not describe.
    ActionSet actions;
    bool has_atomics = false;
  };

  struct OfPosition {
    const Instruction* at = nullptr;
    bool eager = false;       // So a thread that rests here is waiting.
    bool loop_head = false;   // See loop_heads.h.
    uint32_t action = kNone;  // The first that starts here.
    Follows follows = Follows::kNever;
  };

  struct OfStep {
    // A `has_completion` that only waits, and after which the next step is a `poll`.
    bool leads_to_poll = false;
    // Such a test of a shared queue that is the thread's alone; or a `has_notice` that only waits, of such an
    // end, and after which come a `recv` and a `post_recv`. Nothing else could tell if it were taken later.
    bool can_wait = false;
    bool remembers = false;  // A load from an array of which the thread can keep old values.
    const Instruction* at = nullptr;
  };

  struct OfThread {
    const OfPosition& position_in(const uint64_t* state) const { return positions[position.read(state)]; }

    uint32_t id = 0;
    Choices commit;
    std::vector<uint32_t> stored;  // As `targets`.
    Column position;
    std::vector<OfPosition> positions;
    std::vector<OfStep> steps;  // By pc.
  };

  // An action of a thread.
  struct OfAction {
    SmallStep step;  // With its first choice.
    bool more_choices = false;
    const OfThread* thread = nullptr;
  };

  const Plan& plan;
  const Program& program;
  const Layout& layout;
  const ActionTable& table;

  std::vector<OfDirection> directions;  // For each end.
  std::vector<EndId> used_ends;
  std::vector<OfQueuePair> queue_pairs;
  std::vector<OfThread> threads;

  std::vector<const OfThread*> waiters;    // Those that can wait at an eager step.
  std::vector<const OfThread*> followers;  // Those with a step that can follow at once.
  std::vector<uint32_t> storers;           // Those with a store buffer.
  std::vector<uint32_t> used_parts;        // That can have events.
  std::vector<OfAction> actions;
  std::vector<std::vector<uint32_t>>
      touched_by;  // For each action of an end: the arrays that it can read or write.
  ActionSet of_threads;
  ActionSet deaths;
  ActionSet of_fabric;  // All others.
  BitSet ordinary_time_outs;
  std::map<uint32_t, std::vector<EndId>> killed;  // By each of `deaths`.
  bool has_device_memory = false;
  std::vector<uint32_t> array_of;       // For each word.
  std::vector<uint8_t> is_only_loaded;  // For each array: no adapter reads it.
  std::vector<uint8_t> is_watched;      // For each array: each event on it is visible.
  bool watches = false;                 // Some array.

  BitSet buffered;                 // The sizes of all store buffers.
  BitSet thread_bits;              // The positions and scalars of all threads.
  std::optional<Credits> credits;  // If any may be placed early.
  GatedCommits gated_commits;

 private:
  void describe_threads();

  void sort_actions();
  void note_deaths();
  void describe_arrays(std::span<const uint8_t> coverage);
};

}  // namespace ringcheck::compiler

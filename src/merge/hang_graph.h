// Decides `stuck` where runs can end at an avoidable `assume` or `abort`. Both engines fill one of these,
// with all that steps without faults reach from a state, once they know that none of those steps is progress.
//
// Such an end excuses the state only if every fair run comes to one. A run is fair if it is quiet again and
// again, and each thread either moves again and again, or again and again cannot move in a quiet state. To
// try a guard is no move. So a hang is a strongly connected set of states with a quiet state, in which each
// thread has a move, or a quiet state where it has none. More states or steps only make that more true, so
// the largest sets are enough, and the answer does not depend on which alike states count as one. Without
// such ends, any set that no step leaves is a hang.
//
// An `abort` that has goals of its own is put off only while they are served. So if a hang can reach one, it
// also has a step that serves one of those goals. That too stays true as a set grows.
//
// A run puts nothing off once the duty is exempt. But a shutdown that is still to come rescues nothing. So a
// set whose quiet states are all exempt is a hang only if there would be one without the steps that lead to
// an exemption.
//
// A fair run also keeps late loads waiting only finitely often. Where all such ends are aborts, the same goes
// for loading old values.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "language/program.h"
#include "language/tables/steps.h"

namespace ringcheck {

// Whether the step takes a packet for one of another connection, as only some sequence numbers allow.
// `choice` is its Step::which.
inline bool needs_numbers(const Program& program, StepKind kind, uint32_t actor, uint32_t choice) {
  using enum StepKind;
  if (kind == kAcceptStale || (kind == kDeny && choice != 0))
    return program.queue_pair_of(actor).reuses && !program.old.stale_packets_help;
  return kind == kDiscard || kind == kAcceptCopy || kind == kOldAcknowledgement;
}

// No progress can count on a fault, or on numbers that happen to fit.
inline bool is_never_a_way(const Program& program, StepKind kind, uint32_t actor, uint32_t choice) {
  return is_fault(kind) || needs_numbers(program, kind, actor, choice);
}
bool is_never_a_way(const Program& program, const auto& step) {
  return is_never_a_way(program, step.kind, step.actor, step.which);
}

// States are numbered from 0. Not thread-safe.
class HangGraph {
 public:
  struct Deed {
    uint32_t thread = kNone;  // Whose step it is; kNone for the fabric and the store buffers.
    bool moves = false;       // It does more than try a guard.
    bool loads_old = false;   // It loads an old value.
    bool lingers = false;     // It keeps a late load waiting.
    bool operator==(const Deed&) const = default;
  };

  void add_step(uint32_t from, uint32_t to, const Deed& deed, std::span<const uint32_t> goals_served);
  // The thread's step, which begins at that instruction, ends the run.
  void add_cut(uint32_t from, uint32_t thread, const Instruction& at);
  void add_exempt(uint32_t state) { exempt_.push_back(state); }
  bool has_cuts() const { return !cuts_.empty(); }
  size_t bytes() const {
    return (steps_.size() + cuts_.size()) * kBytesPerStep + servings_.size() * sizeof(Serving);
  }

  // Says of each state whether it is in one hang: of those that lead to no other, the one whose last state
  // comes first. Empty if there is none.
  std::vector<bool> find_hang(const Program& program, uint32_t states) const;
  // The place of an `abort` that such a hang can reach. Its line is 0 if there is none.
  Location abort_ahead_of(const std::vector<bool>& hang) const;
  // Whether some thread can move for ever in a run that eager steps may have made look unfair.
  bool may_hide_fair_run(const Program& program, uint32_t states) const;
  // By state, a bit for each of the first threads that can move there in a fair run.
  static constexpr uint32_t kMostMovers = 16;
  std::vector<uint16_t> movers(uint32_t states) const;

 private:
  static constexpr size_t kBytesPerStep = 64;  // With what find_hang() takes.

  struct Arc {
    uint32_t from = 0;
    uint32_t to = 0;
    Deed deed;
    bool operator==(const Arc&) const = default;
  };

  struct Serving {
    Arc step;
    uint32_t goal = 0;
    bool operator==(const Serving&) const = default;
  };

  // By state, its strongly connected set. A step never leads to a set with a higher number.
  std::vector<uint32_t> find_sets(uint32_t states) const;
  std::vector<bool> can_move(uint32_t thread, uint32_t states) const;
  // Takes out of `sets` those in which the thread never moves, though it can in each state that `counts`.
  void drop_starving(uint32_t thread, const std::vector<uint32_t>& set_of, const std::vector<bool>& counts,
                     std::vector<bool>& sets) const;
  // Takes out of `sets` those that can reach an `abort` with goals, and serve none of them.
  void drop_giving_up(const std::vector<uint32_t>& set_of, std::vector<bool>& sets) const;
  std::vector<bool> fair_sets(const std::vector<uint32_t>& set_of, uint32_t sets) const;
  HangGraph without_shutdowns(uint32_t states) const;
  // Whether only the exemption keeps the runs of each of those sets from an end.
  bool are_shut_down(const Program& program, const std::vector<uint32_t>& set_of,
                     const std::vector<bool>& sets) const;

  std::vector<Arc> steps_;
  std::vector<std::pair<uint32_t, uint32_t>> cuts_;
  std::vector<std::pair<uint32_t, const Instruction*>> aborts_;  // Each with its state.
  std::vector<Serving> servings_;
  std::vector<uint32_t> exempt_;
  // By the thread and the goals of the `abort`.
  std::map<std::pair<uint32_t, std::vector<uint32_t>>, std::vector<uint32_t>> states_giving_up_;
};

}  // namespace ringcheck

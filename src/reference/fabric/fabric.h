// The literal semantics of a program: which steps a state allows, and what each does. It follows
// docs/fabric.md clause by clause and merges nothing, except that a thread's dead variables are reset after
// each of its steps. Everything else in ringcheck is judged against it.
//
// Immutable once built, so any number of threads may use one. The program must outlive it. Every Observer*
// may be null.
#pragma once

#include <optional>
#include <vector>

#include "language/program.h"
#include "merge/liveness.h"
#include "merge/stale_words.h"
#include "reference/fabric/state.h"
#include "reference/fabric/step.h"

namespace ringcheck {

struct FabricOptions {
  // Offer kLosePacket and kLoseAcknowledgement. They add states, but no behaviour.
  bool repaired_losses = false;
};

// A host's end of a path.
struct Adapter {
  uint32_t host = 0;
  uint32_t path = 0;
  std::vector<EndId> ends;
  std::vector<EndId> unreliable_ends;  // Those that die with it.
};

class Fabric {
 public:
  explicit Fabric(const Program& program, FabricOptions options = {});

  // Makes the initial state, running each thread up to its first step, which can meet a violation.
  Outcome start(State& state, Observer* observer = nullptr) const;
  ThreadState blank_thread(uint32_t id) const;  // Before it has run.

  // Appends the enabled steps of one kind and actor, by ascending `request` and `which`.
  void list(const State& state, StepKind kind, uint32_t actor, std::vector<Step>& steps) const;
  // Appends all enabled steps, by kind, then by actor.
  void list_all(const State& state, std::vector<Step>& steps) const;
  // Accepts any Step value at all.
  bool enabled(const State& state, Step step) const;

  // Takes an enabled step.
  Outcome apply(State& state, Step step, Observer* observer = nullptr) const;

  // These three are the rules of language/passes/duties.cc. `exemption` can be kNone.
  bool is_exempt(const State& state, uint32_t exemption) const;
  bool owes_nothing(const State& state,
                    bool counts_clocks = true) const;  // No end of a process, and no message.
  bool owes_goal(const State& state, uint32_t goal) const;
  bool done(const State& state) const { return !program_.has_progress && owes_nothing(state); }
  bool quiet(const State& state) const;
  // The first `invariant`, or `final`, that is false or cannot be evaluated in the state's memory.
  std::optional<Violation> broken_invariant(const State& state) const;
  std::optional<Violation> broken_final(const State& state) const;
  // Reports the points that a state reaches by itself: done, covers, and each bound that makes a step wait.
  void observe(const State& state, Observer& observer) const;
  void observe_accept(const State& state, EndId requester, Observer& observer) const;  // Only that bound.

  // The instruction that a thread rests at, and the parts of it that depend on the thread's variables.
  const Instruction& instruction(const State& state, uint32_t thread) const;
  int64_t operand(const State& state, uint32_t thread, ExprId expr) const;
  uint32_t picked(const State& state, uint32_t thread) const;  // The end or stream.
  uint32_t picked(const State& state,
                  Step step) const;  // Likewise, but a `poll` of a shared queue chooses its end.
  uint32_t address(const State& state, uint32_t thread, const WordRef& word) const;

  const Program& program() const { return program_; }
  const FabricOptions& options() const { return options_; }
  const Liveness& liveness() const { return liveness_; }
  const StaleWords& stale() const { return stale_; }
  uint32_t actors(StepKind kind) const;
  const std::vector<Adapter>& adapters() const { return adapters_; }  // In the order of their first ends.
  uint32_t adapter_of(EndId end) const { return adapter_of_[end]; }
  uint32_t word_places(EndId end) const { return word_places_[end]; }  // See unordered_places().
  uint32_t array_of(uint32_t address) const { return array_of_[address]; }
  // Where a variable starts in ThreadState::variables.
  uint32_t offset_of(uint32_t thread, uint32_t variable) const { return offsets_[thread][variable]; }

 private:
  const Program& program_;
  FabricOptions options_;
  bool keeps_tally_ = keeps_tally(program_);
  Liveness liveness_;
  StaleWords stale_;
  std::vector<Adapter> adapters_;
  std::vector<uint32_t> adapter_of_;
  std::vector<uint32_t> word_places_;
  std::vector<uint32_t> array_of_;
  std::vector<std::vector<uint32_t>> offsets_;
};

}  // namespace ringcheck

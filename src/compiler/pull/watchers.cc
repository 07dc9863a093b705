#include "compiler/pull/watchers.h"

#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

constexpr int kMostWatchingInstructions = 512;
constexpr int64_t kMostWatchingPicks = 4;
constexpr size_t kMostKnownWatchers = 1 << 15;

// It needs nothing but commits, and takes no completion away. What it gives is not known.
bool always_goes_on(const Program& program, const Instruction& at) {
  using enum Code;
  constexpr std::array kCodes = {kEvaluate,   kJump,        kAssert,        kReach, kProgress,    kEnterLoop,
                                 kRound,      kDate,        kOutdated,      kRenew, kLoad,        kStore,
                                 kPostRecv,   kHasNotice,   kHasRoom,       kFence, kAwaitStores, kLoadFence,
                                 kStoreFence, kCpuFetchAdd, kCpuCompareSwap};
  const auto overflows = [&](EndId end) { return program.queue_pair_of(end).overflows; };
  return at.code == kPost ? std::ranges::all_of(at.pick.ids, overflows)
                          : std::ranges::count(kCodes, at.code) != 0;
}

}  // namespace

EndSet Watchers::among(EndSet ends, const uint64_t* state) {
  EndSet watched = 0;
  for (uint32_t id = 0; id < table_.threads.size() && (ends & ~watched) != 0; ++id)
    watched |= watched_by(id, state);
  return watched & ends;
}

EndSet Watchers::watched_by(uint32_t id, const uint64_t* state) {
  const ThreadLayout& layout = table_.layout.threads[id];
  const Pc pc = layout.rests[layout.position.read(state)];
  key_.assign({id, pc});
  for (const Column& scalar : layout.scalars) key_.push_back(scalar.read(state));
  if (const auto found = known_.find(key_); found != known_.end()) return found->second;
  if (known_.size() == kMostKnownWatchers) known_.clear();
  thread_ = &table_.program.threads[id];
  instructions_left_ = kMostWatchingInstructions;
  KnownScalars values(thread_->variables.size());
  for (uint32_t variable = 0; variable < values.size(); ++variable) {
    if (const uint32_t column = layout.scalar_of[variable];
        column != kNone && table_.plan.liveness.live(id, pc, variable)) {
      values[variable] = thread_->variables[variable].type.low + layout.scalars[column].read(state);
    }
  }
  return known_[key_] = watched_from({pc, std::move(values)});
}

EndSet Watchers::after(Run run, Pc next, std::optional<int64_t> result) {
  const Instruction& at = thread_->code[std::exchange(run.pc, next)];
  if (at.variable != kNone && thread_->variables[at.variable].size == 1) run.values[at.variable] = result;
  return watched_from(std::move(run));
}

EndSet Watchers::after_any(const Run& run) {
  const Instruction& at = thread_->code[run.pc];
  if (at.which_variable != kNone) return 0;  // A run that judges `stuck` goes another way.
  const std::optional<int64_t> first = exact_value(table_.program, at.value, run.values);
  const std::optional<int64_t> last = exact_value(table_.program, at.last, run.values);
  if (!first || !last || *last >= *first + kMostWatchingPicks) return after(run, at.next, std::nullopt);
  EndSet watched = 0;
  for (int64_t value = *first; value <= *last; ++value) watched |= after(run, at.next, value);
  return watched;
}

// The test is true if an end that it picks has timed out.
EndSet Watchers::after_test(const Run& run) {
  const Instruction& at = thread_->code[run.pc];
  const EndSet picked = picked_by(run);
  Run if_failed = run;
  if_failed.found |= at.code == Code::kFailed ? picked : 0;
  const EndSet if_true = after(std::move(if_failed), at.next, 1);
  return (if_true & ~picked) == 0 ? if_true : if_true & (picked | after(run, at.next, 0));
}

// A shared queue stands for each of its ends.
EndSet Watchers::picked_by(const Run& run) const {
  const Pick& pick = thread_->code[run.pc].pick;
  if (pick.completion_queue != kNone) {
    EndSet ends = 0;
    for (const EndId end : pick.ids) ends |= bit_of_end(end);
    return ends;
  }
  const std::optional<int64_t> index = exact_value(table_.program, pick.index, run.values);
  return index && static_cast<uint64_t>(*index) < pick.ids.size() ? bit_of_end(pick.ids[*index]) : 0;
}

EndSet Watchers::watched_from(Run run) {
  if (--instructions_left_ < 0) return 0;
  const Instruction& at = thread_->code[run.pc];
  if (!at.in_guard && run.found != 0) {
    const EndSet found = std::exchange(run.found, 0);
    return found | watched_from(std::move(run));
  }
  run.has_tried = run.has_tried || (run.has_waited && at.in_guard);
  const auto value = [&] { return exact_value(table_.program, at.value, run.values); };
  switch (at.code) {
    case Code::kAssign:
      return after(run, at.next, value());
    case Code::kBranch: {
      if (const std::optional<int64_t> holds = value())
        return after(std::move(run), *holds != 0 ? at.next : at.other, {});
      const EndSet if_true = after(run, at.next, {});
      return if_true == 0 ? 0 : if_true & after(std::move(run), at.other, {});
    }
    case Code::kRetry:
      run.found = 0;
      return run.has_waited ? 0 : after(std::move(run), at.next, {});
    case Code::kAwait:
    case Code::kChoose: {
      if (run.has_tried) return 0;
      run.has_waited = true;
      EndSet watched = 0;
      for_each_target(at, [&](Pc arm) { watched |= after(run, arm, {}); });
      return watched;
    }
    case Code::kAny:
      return after_any(run);
    case Code::kHasCompletion:
    case Code::kFailed:
      return after_test(run);
    case Code::kPoll:
      return picked_by(run);
    default:
      return always_goes_on(table_.program, at) ? after(std::move(run), at.next, {}) : 0;
  }
}

}  // namespace ringcheck::compiler

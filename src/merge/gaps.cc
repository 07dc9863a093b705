// Why each reduction of reductions.h does not apply to a variant.
#include <algorithm>

#include "language/doorbells.h"
#include "merge/plan.h"

namespace ringcheck::gaps {
namespace {

constexpr const char* kAvoidableEnd = "a run can put off an `abort` or a false `assume`";
constexpr const char* kArmsAQueue = "a thread arms a queue";
constexpr const char* kWatched = "an `exempt` reads a word, so each quiet state is judged";
constexpr const char* kAnyLength = "the length is `any`";

// `why_not` gives null where there is no gap.
template <typename Part>
Gaps among(const std::vector<Part>& parts, const auto& why_not) {
  Gaps gaps;
  for (uint32_t part = 0; part < parts.size(); ++part) {
    if (const char* why = why_not(part)) {
      gaps.push_back({why, parts[part].name, part});
    }
  }
  return gaps;
}

// The events do not describe these. A send that revokes can make any key wrong while no thread moves. An
// adapter that reads a word has seen every receive, so it matters whether that comes before a `post_recv`.
const char* why_not_pulled(const Plan& plan, EndId end) {
  const Program& program = plan.program;
  const EndUsage& usage = plan.usage.ends[end];
  if (program.queue_pair_of(end).has_pieces() && (plan.directions[end].uses_device || program.crashes > 0)) {
    return "it is `srd` or `ud`, and writes device memory or can meet a crash";
  }
  // There, an image can have its pieces in another order, or more receives that its adapter has yet to see.
  if (watches_duties(program) &&
      (program.queue_pair_of(end).has_pieces() || is_behind_a_doorbell(program, end)))
    return kWatched;
  const bool is_read =
      !program.queue_pair_of(end).is_srd() && plan.usage.ends[peer_of(end)].posts_any(has_result);
  if (is_behind_a_doorbell(program, end) && (usage.posts_any(has_source) || is_read)) {
    return "what it reads shows its adapter a doorbell";
  }
  if (can_overrun(program, program.completion_queue_of(end))) {
    return "its shared completion queue can overrun";
  }
  if (plan.directions[end].flushes_ranges) {
    return "a flush on it has a range or is persistent";
  }
  if (usage.posts_revocations() ||
      (usage.posts_keys() && std::ranges::any_of(plan.usage.ends, &EndUsage::posts_revocations))) {
    return "a send can revoke a key";
  }
  return nullptr;
}

bool has_polling_arm(const Thread& thread) {
  return std::ranges::any_of(
      thread.code, [](const Instruction& at) { return at.code == Code::kHasCompletion && at.in_guard; });
}

}  // namespace

Gaps of_pauses(const Plan& plan) {
  const char* why = plan.cuts == Cuts::kJudged
                        ? kAvoidableEnd
                        : "a `quiet()`, a `final` or an `exempt` can tell when it sets the fabric going";
  return among(plan.program.threads,
               [&](uint32_t thread) { return plan.usage.may_pause[thread] ? why : nullptr; });
}

// A copy brings back a value that seemed gone, and no event describes it.
Gaps of_strays(const Plan& plan) {
  for (EndId end = 0; end < plan.program.ends(); ++end) {
    if (plan.program.strays(end).are_followed) {
      return {{"a stray on " + plan.program.queue_pair_of(end).name + " can outlive a reset"}};
    }
  }
  return {};
}

// A thread that has ended counts as one that will read nothing more.
Gaps of_strays_and_restarts(const Plan& plan) {
  if (!plan.program.armed_queues.empty()) return {{kArmsAQueue}};  // An entry counts though nobody takes it.
  return plan.program.crashes > 0 && std::ranges::any_of(plan.program.threads, &Thread::recovers)
             ? Gaps{{"a crash can start a `recover` block"}}
             : of_strays(plan);
}

Gaps of_dead_values(const Plan& plan) {
  const Program& program = plan.program;
  Gaps gaps = among(program.arrays, [&](uint32_t array) {
    const bool is_long = plan.usage.arrays[array].read && program.arrays[array].size > DeadValues::kMostWords;
    return is_long ? "the array is too long to follow word by word" : nullptr;
  });
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (plan.dead().threads[thread].passed_budget) {
      gaps.push_back({"the analysis passed its budget, and finds fewer", program.threads[thread].name});
    }
  }
  return gaps;
}

Gaps of_pulled_steps(const Plan& plan) {
  if (!plan.program.armed_queues.empty()) return {{kArmsAQueue}};
  if (!plan.program.timers.empty()) return {{"a timer orders threads that share no word or queue"}};
  if (Gaps gaps = of_strays(plan); !gaps.empty()) {
    return gaps;
  }
  return among(plan.program.queue_pairs, [&](uint32_t pair) {
    const char* why = why_not_pulled(plan, 2 * pair);
    return why != nullptr ? why : why_not_pulled(plan, 2 * pair + 1);
  });
}

// Under `arm`, a poll ends old values. A length of `any` has no exact arithmetic. And beside an avoidable
// end, a poll can lead to a hang that the step which stops its deferral leaves again.
Gaps of_deferred_polls(const Plan& plan) {
  const Program& program = plan.program;
  return among(program.threads, [&](uint32_t thread) {
    return !has_polling_arm(program.threads[thread]) ? nullptr
           : !plan.stale.of(thread).empty()          ? "it can load old values"
           : !program.sequences.empty()              ? kAnyLength
           : plan.cuts == Cuts::kJudged              ? kAvoidableEnd
           : watches_duties(program)                 ? kWatched
                                                     : nullptr;
  });
}

Gaps of_finite_runs(const Plan& plan) {
  return plan.cuts != Cuts::kJudged ? Gaps() : Gaps{{"a thread might put off an `abort` for ever"}};
}

Gaps of_outrun_values(const Plan& plan) {
  const auto has_atomics = [](const EndUsage& end) { return end.posts_any(is_atomic); };
  if (plan.program.crashes > 0 && std::ranges::any_of(plan.usage.ends, has_atomics)) {
    return {{"a crash can set a counter back"}};
  }
  return !plan.program.sequences.empty() && std::ranges::any_of(plan.usage.ends, has_atomics)
             ? Gaps{{kAnyLength}}
             : Gaps();
}

Gaps of_due_deliveries(const Plan& plan) {
  const auto is_exempt = [](const Stream& stream) { return stream.exemption != kNone; };
  if (std::ranges::any_of(plan.program.streams, is_exempt)) return {{"a stream can be exempt"}};
  return plan.program.streams.empty() ? Gaps() : of_sure_steps(plan);
}

// A form's counters wrap round. And a delivery that a run can put off may lead from a goal's hang to a state
// whose runs are all cut.
Gaps of_sure_steps(const Plan& plan) {
  if (watches_duties(plan.program)) return {{kWatched}};
  if (plan.cuts == Cuts::kJudged && !plan.program.goals.empty()) return {{kAvoidableEnd}};
  return plan.program.sequences.empty() ? Gaps() : Gaps{{kAnyLength}};
}

Gaps of_marks(const Plan& plan) {
  if (plan.program.crashes > 0) return {{"a crash can come before any step"}};
  return choose_readers(plan).empty() ? Gaps{{"no thread is a reader that could run ahead"}}
                                      : of_pauses(plan);
}

Gaps of_early_credits(const Plan& plan) {
  return plan.program.crashes > 0 ? Gaps{{"a crash can come before any step"}} : Gaps();
}

}  // namespace ringcheck::gaps

#include "report/verdict.h"

#include "reference/trace/narration.h"
#include "report/result.h"

namespace ringcheck {

bool is_of_the_variant(Cause cause) {
  using enum Cause;
  return cause == kStateLimit || cause == kDepthLimit || cause == kBadVariant || cause == kMaybeStuck ||
         cause == kLeftOutRuns || cause == kDefaultBound || cause == kNoProof || cause == kMaxTime ||
         cause == kMaybeExcused;
}

bool is_for_want_of_means(Cause cause) {
  return cause == Cause::kNoRoom || cause == Cause::kStopped || is_time_limit(cause);
}

bool is_from_outside(Cause cause) {
  return cause == Cause::kStopped || cause == Cause::kFirstTrace || is_time_limit(cause);
}

std::vector<BoundWait> waits_of(const Program& program, const std::vector<bool>& reached) {
  std::vector<BoundWait> waits;
  if (reached[Points::kStoresFull]) waits.push_back({.setting = "stores", .value = program.stores});
  for (uint32_t index = 0; index < program.queue_pairs.size(); ++index) {
    const QueuePair& pair = program.queue_pairs[index];
    const auto add = [&](Points::Queue queue, std::string_view setting, uint32_t value) {
      if (reached[program.points.full(index, queue)]) waits.push_back({index, queue, setting, value});
    };
    add(Points::kSendQueue, "depth", pair.depth);
    add(Points::kPlacementQueue, "unplaced", pair.unplaced);
    const bool has_own = program.has_own_receives(2 * index) || program.has_own_receives(2 * index + 1);
    for (const Points::Queue queue : {Points::kNoticeQueue, Points::kPooledNotices}) {
      const uint32_t notices = queue == Points::kNoticeQueue && has_own ? pair.own_receives : pair.notices;
      notices == 0 ? add(queue, "depth", pair.depth) : add(queue, "notices", notices);
    }
    pair.stale_requests == 0 ? add(Points::kStaleRequests, "depth", pair.depth)
                             : add(Points::kStaleRequests, "stale", pair.stale_requests);
  }
  return waits;
}

Violated violated_in(const Program& program, const Trace& trace) {
  Narration narration = summarize(program, trace);
  const Location where = narration.violation.where;
  return {.kind = narration.violation.kind,
          .depth = trace.depth(),
          .message = std::move(narration.violation.message),
          .file = where.line == 0 ? "" : program.variant.files[where.file].name,
          .line = where.line,
          .summary = std::move(narration.summary)};
}

std::vector<bool> reached_in(const Program& program, const SearchOutcome& outcome) {
  std::vector<bool> flags(outcome.coverage.begin(), outcome.coverage.end());
  flags.resize(program.points.count);
  return flags;
}

void JobVerdict::withhold(Cause cause, std::string reason) {
  outcome.verdict = Verdict::kIncomplete;
  outcome.cause = cause;
  outcome.reason = std::move(reason);
}

void JobVerdict::fall_back_on(Violated violation, std::string trace_file) {
  if (is(Verdict::kSafe)) withhold(Cause::kMissed, kMissedReason);
  outcome.verdict = Verdict::kViolation;
  violations = {std::move(violation)};
  trace = std::move(trace_file);
}

}  // namespace ringcheck

#include "search/explorer.h"

#include <fmt/format.h>

#include <algorithm>

namespace ringcheck::search {
namespace {

// As Member::work() asks of its host, with some slack.
constexpr uint64_t kLongestIdleUs = 25'000;

bool has_new_points(std::span<const uint8_t> reached, const std::vector<uint8_t>& known) {
  return reached.size() != known.size() || !std::ranges::equal(reached, known, std::less_equal{});
}

}  // namespace

Explorer::Explorer(Setting& setting, Exchange& exchange)
    : setting_(setting),
      context_(setting.context),
      exchange_(exchange),
      share_(*context_.share),
      shard_(share_.shard),
      pacer_(setting),
      schedule_(setting),
      checkpoints_(setting),
      roll_(roll_of(setting.plan.members)) {
  shard_.set_routes(exchange.routes(setting.plan.owners));
  context_.gauge.work.assign(share_.layout.partitions, 0);
  context_.gauge.busy_us = 0;
  undecided_ = setting.plan.level > 0 && context_.knowledge.ledger[setting.plan.level].undecided;
  shard_.expander().begin_levels(undecided_);
  if (setting.plan.level > 0) {
    for (const uint32_t partition : share_.partitions) {
      frontier_ += shard_.frontier_tally(partition);
    }
    return;
  }
  shard_.seed();
  if (setting_.check_memory(shard_)) {
    advance(setting.plan.logging);
    unprobed_ = 0;
  }
}

bool Explorer::work() {
  const uint64_t start_us = context_.now_us();
  const bool measured = !auditing_;
  bool worked = !checkpoints_.writing() && work_on_round();
  const bool recorded = share_.recorder.recorded() || ending_;
  const bool settling = !setting_.trouble && exchange_.complete() && shard_.settle();
  worked = worked || settling;
  const std::optional<RoundReport> all =
      !setting_.check_memory(shard_) || setting_.trouble || !recorded || settling ? std::nullopt
                                                                                  : exchange_.take_result();
  if (all) {
    close_round(*all);
    worked = true;
  }

  // Time away counts too if there was work to do, or if it is more than an idle host may take: the host was
  // then moving this member's messages, serving another job, or not running at all.
  const uint64_t end_us = context_.now_us();
  if (measured) {
    context_.gauge.busy_us += (worked ? end_us - start_us : 0) + (start_us - std::min(start_us, due_us_));
  }
  const bool logged = !all && !setting_.trouble && work_on_logs(!worked);
  due_us_ = context_.now_us() + (worked || logged ? 0 : kLongestIdleUs);
  return worked || logged;
}

// As far as it can be, this is left until the member waits for the others, since it then costs nothing.
bool Explorer::work_on_logs(bool idle) {
  const uint64_t start_us = context_.now_us();
  checkpoints_.yield_to_search();
  const bool holds_up = !idle || checkpoints_.writing() || exchange_.complete();
  bool worked = true;
  uint64_t times = 1;
  if (!share_.recorder.recorded() && !ending_ && idle) {
    times = share_.recorder.waypoints.recorded() ? 1 : 0;  // Traces need those anyway.
    share_.recorder.record_some();
  } else if (checkpoints_.writing()) {
    checkpoints_.write_some();
  } else {
    // Until the first round has closed, the lane of pieces is the loaders'.
    worked = exchange_.closed_rounds() > 0 && (idle || hurry_copies_) && checkpoints_.copy_some();
    times = 2;  // The host takes about as long again to move the bytes.
  }
  const uint64_t spent_us = worked ? times * (context_.now_us() - start_us) : 0;
  logging_us_ += holds_up ? spent_us : 0;
  idle_logging_us_ = holds_up || !worked ? 0 : spent_us;
  return worked;
}

bool Explorer::work_on_round() {
  if (auditing_ && audit_next_partition()) {
    return true;
  }
  const bool expands = !auditing_ && shard_.unexpanded() > 0 && exchange_.has_credit();
  if (expands) {
    shard_.expand(context_.config.tuning.slice_states);
  }
  if (!setting_.check_memory(shard_)) {
    return true;
  }
  if (!exchange_.finished() && (auditing_ || shard_.unexpanded() == 0)) {
    exchange_.finish(make_report());
  }
  const bool pumped = exchange_.pump(auditing_ ? nullptr : &shard_, expands && !exchange_.finished());
  setting_.check_memory(shard_);
  setting_.check(!exchange_.broken(), "what arrived in a level is not what was sent");
  return expands || pumped || shard_.make_room();
}

// Before a verdict every table entry is read. Elsewhere the tables' running totals will do.
bool Explorer::audit_next_partition() {
  for (const uint64_t before = visited_.count; audited_ < share_.partitions.size(); ++audited_) {
    const uint32_t partition = share_.partitions[audited_];
    if (!ending_) {
      visited_ += shard_.tally(partition);
    } else if (visited_.count - before > 16 * uint64_t{context_.config.tuning.slice_states} ||
               shard_.audit(partition, audit_cursor_, visited_)) {
      return true;
    }
    audited_marks_ += mark_of(partition);
    audit_cursor_ = {};
  }
  return false;
}

RoundReport Explorer::make_report() {
  const uint64_t budget_bytes = context_.capacity_bytes();
  RoundReport report{
      .orders = pacer_.orders(checkpoints_.pending() && !context_.vitals.logging.logs_levels) |
                schedule_.orders(checkpoints_.pending()),
      .members = mark_of(setting_.self),
      .partitions = audited_marks_,
      .frontier = frontier_,
      .min_progress = min_progress_,
      .unprobed = unprobed_,
      .visited = visited_,
      .total_busy_us = context_.gauge.busy_us,
      .most_busy_us = context_.gauge.busy_us,
      .total_memory_bytes = context_.stored_bytes(),
      .total_waypoint_bytes = share_.recorder.waypoints.stored_bytes(),
      .most_memory_permille = static_cast<uint32_t>(context_.stored_bytes() / (budget_bytes / 1000 + 1))};
  report.logging_us = std::exchange(logging_us_, 0);
  checkpoints_.add_to(report);
  if (!auditing_) {
    LevelSummary summary = shard_.summary();
    report.expanded = summary.expanded;
    report.transitions = summary.transitions;
    report.finding = std::move(summary.least_finding);
    report.suspect = shard_.expander().suspect();
    // A level that is expanded again is the last, and the expander may have seen states beyond it.
    if (const auto reached = shard_.expander().coverage();
        !masks_cleared_ && has_new_points(reached, context_.knowledge.coverage)) {
      report.coverage.assign(reached.begin(), reached.end());
    }
  }
  return report;
}

void Explorer::close_round(const RoundReport& all) {
  logging_us_ += std::exchange(idle_logging_us_, 0);
  Knowledge& knowledge = context_.knowledge;
  const Row row{all.frontier, all.min_progress, undecided_, transitions_};
  if (!setting_.check(all.members == roll_, "a level closed without one report from each member") ||
      !setting_.check(all.unprobed == 0, "a level's successors were not all looked up") ||
      !setting_.check(knowledge.ledger.record(share_.level, row),
                      "a level differs from its row in the ledger")) {
    return;
  }
  merge_coverage(knowledge.coverage, all.coverage);
  checkpoints_.closed_round(all);
  pausing_ = pausing_ || (all.orders & kPause) != 0;
  if (auditing_) {
    close_audit(all);
  } else {
    close_level(all);
  }
  context_.vitals.level = share_.level;
  pacer_.closed_round(all);
  const bool logged_before = context_.vitals.logging.logs_levels;
  schedule_.closed_round(all);
  if (!setting_.trouble && !ending_) {
    follow_orders(all, logged_before);
  }
}

void Explorer::close_audit(const RoundReport& all) {
  if (!setting_.check(all.partitions == roll_of(share_.layout.partitions),
                      "an audit did not count each partition once") ||
      !setting_.check(all.visited == context_.knowledge.ledger.states_before(share_.level + 1),
                      "the visited sets differ from the ledger")) {
    return;
  }
  auditing_ = false;
  audited_ = 0;
  audited_marks_ = visited_ = {};
  if (ending_) {
    if (all.frontier.count == 0) {
      ending_->reason.clear();  // The limit was passed in the last level.
    }
    context_.knowledge.ending = ending_;
  } else {
    setting_.paused = pausing_;
  }
  share_.resumable = true;
  arrived_ = ending_ || reaches_trail();
}

void Explorer::close_level(const RoundReport& all) {
  if (!setting_.check(all.expanded == all.frontier.count, "a level was not expanded in full")) {
    return;
  }
  // Which failing steps are met depends on the skip masks, and so on timing. Without masks, all are.
  if (const auto finding = all.least_finding(); finding && finding->step != 0 && !masks_cleared_) {
    shard_.abandon_level();
    shard_.clear_skip_masks();
    masks_cleared_ = true;
    pausing_ = false;
    return;
  }
  ending_ = ending_after(all);
  if (all.frontier.count > 0) {
    transitions_ = all.transitions;
    if (all.suspect && !all.suspect->stuck) {
      undecided_ = true;
      shard_.expander().begin_levels(true);
    }
    ++share_.level;
    share_.resumable = false;
    advance((all.orders & (kLogLevel | kCheckpoint)) != 0);
    prepare_for_losses();
  }
  auditing_ = ending_ || pausing_ || reaches_trail();
}

// Spare memory makes losses and logs cheaper. A member can go back to the last checkpoint in place only if it
// has retired nothing that was live there. Otherwise it loads that checkpoint whole.
void Explorer::prepare_for_losses() {
  const bool roomy =
      context_.memory_bytes() < context_.config.memory_bytes / 4 * 3 && shard_.disk_bytes() == 0;
  const bool prepared = setting_.plan.logging && context_.vitals.logging.logs_levels && roomy;
  shard_.retire(context_.knowledge.ledger.floor_at(prepared ? checkpoints_.last_level() : share_.level));
  if (prepared) {
    shard_.keep_fingerprints();
  }
}

void Explorer::advance(bool logged) {
  const LevelSummary summary = shard_.summary();
  shard_.advance();
  frontier_ = summary.found;
  min_progress_ = summary.min_progress;
  unprobed_ = summary.transitions;
  for (const PartitionSummary& part : summary.partitions) {
    unprobed_ -= part.probes;
    context_.gauge.work[part.partition] += part.expanded + part.probes;
  }
  share_.recorder.begin_level(summary, share_.level, logged);
  const std::optional<Ending>& known = context_.knowledge.ending;
  const uint32_t most_stride = known && known->trail ? known->trail->most_stride : UINT32_MAX;
  if (!ending_ && share_.level % waypoint_stride(share_.level, most_stride) == 0) {
    share_.recorder.waypoints.begin_level(share_.level, share_.partitions, known.has_value());
  }
}

bool Explorer::reaches_trail() const {
  const std::optional<Ending>& known = context_.knowledge.ending;
  return known && share_.level >= waypoint_before(*known->trail);
}

std::optional<Ending> Explorer::ending_after(const RoundReport& all) const {
  const uint32_t level = share_.level;
  const SearchLimits& limits = context_.config.limits;
  if (const auto finding = all.least_finding()) {
    Trail trail{finding->kind, level, finding->state};
    if (finding->step != 0) {
      trail.steps.push_back(finding->step);
    }
    return Ending{static_cast<uint32_t>(level + trail.steps.size() + 1), "", trail};
  }
  if (all.frontier.count == 0) {
    return Ending{level};
  }
  if (context_.knowledge.ledger.states_before(level + 1).count > limits.max_states) {
    return Ending{level + 1, fmt::format("the search passed its limit of {} states", limits.max_states)};
  }
  if (level >= limits.max_depth) {
    return Ending{level + 1, fmt::format("the search reached its limit of depth {}", limits.max_depth)};
  }
  return std::nullopt;
}

void Explorer::follow_orders(const RoundReport& all, bool logged_before) {
  if ((all.orders & kAgeGauge) != 0) {
    context_.gauge.busy_us /= 2;
    for (uint64_t& work : context_.gauge.work) {
      work /= 2;
    }
  }
  if ((all.orders & kCheckpoint) != 0) {
    checkpoints_.begin(!logged_before);
  }
  hurry_copies_ = (all.orders & kHurryCopies) != 0;
  setting_.secured = setting_.secured || !checkpoints_.pending();
  if (setting_.plan.suspending) {
    auditing_ = true;
    setting_.paused = setting_.paused || setting_.secured;
  }
}

}  // namespace ringcheck::search

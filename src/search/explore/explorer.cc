// These checks cover a state from the step that makes it until its own steps are taken:
//
//   each batch     Its successors are, once hashed, as their steps left them.
//   each round     Each link's batches match the sender's count and checksum.
//   each level     The merged report has each member's mark once. The group looked up as many successors as
//                  it made, and the hashes of those that travelled add up on both sides. The states that were
//                  expanded, hashed anew, add up to those that were filed. A repeated level matches its row.
//   each audit     The visited sets add up to the ledger, with each partition counted once. Before a verdict,
//                  and before a table is retired, every entry is read for that.
//   a `safe`       The ledger runs from exactly one state, through no empty level, to an empty one, and no
//                  batch had a finding or a possible hang.
//
// Where no one member is to blame, the first failure rewinds to a checkpoint, the next two start from level 0
// with empty logs, and the fourth ends the search.
#include "search/explore/explorer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

// As Member::work() asks of its host, with some slack.
constexpr uint64_t kLongestIdleUs = 25'000;
constexpr uint64_t kMessagesPerTrip = 8;
constexpr uint64_t kLevelsPerReply = 3;  // One would do, but for waiting and for levels that widen.
constexpr double kKeptShare = 1.08;
constexpr double kPaceLevels = 2;

}  // namespace

Explorer::Explorer(const EpochView& epoch, EpochEnd& end, Exchange& exchange, Knowledge& knowledge,
                   Share& share, Statistics& statistics)
    : epoch_(epoch),
      setup_(epoch.setup),
      end_(end),
      exchange_(exchange),
      knowledge_(knowledge),
      share_(share),
      shard_(share.shard),
      meter_(statistics.meter),
      progress_(statistics.progress),
      time_(statistics.time),
      loans_(*epoch.links, std::span(epoch.plan.participants).first(epoch.plan.members), epoch.self),
      moves_(epoch, knowledge, statistics.moves, statistics.progress),
      checkpoints_(epoch, knowledge, share, statistics),
      all_members_(marks_below(epoch.plan.members)),
      level_(epoch.plan.level) {
  choose_grid(level_ > 0 ? knowledge_.ledger[level_].states.count : 0);
  progress_.lends = epoch.plan.lends;
  meter_.work = meter_.busy_us = 0;
  undecided_ = epoch.plan.level > 0 && knowledge_.ledger[epoch.plan.level].undecided;
  shard_.expander().begin_levels(undecided_);
  if (epoch.plan.level > 0) {
    for (const uint32_t partition : share_.partitions) {
      frontier_ += shard_.frontier_tally(partition);
    }
    return;
  }
  shard_.seed();
  if (end_.check_memory(shard_)) {
    sum_up_level();
    advance();
    unprobed_ = 0;
  }
}

bool Explorer::work() {
  const uint64_t start_us = setup_.now_us();
  const bool held = checkpoints_.goes_first() || (saves_before_pause() && checkpoints_.writing());
  const bool measured = !auditing_ && !held;
  bool worked = !arrived_ && !held && work_on_round();
  const bool recorded = share_.waypoints.recorded() && !checkpoints_.needs_frontier();
  const bool settling = !end_.trouble && exchange_.complete() && shard_.settle();
  worked = worked || settling;
  const std::optional<RoundReport> all = !end_.check_memory(shard_) || end_.trouble || !recorded || settling
                                             ? std::nullopt
                                             : exchange_.take_result();
  if (all) {
    close_round(*all);
    worked = true;
  }

  // Time away counts too if there was work to do, or if it is more than an idle host may take: the host was
  // then moving this member's messages, serving another job, or not running at all.
  const uint64_t end_us = setup_.now_us();
  if (measured) {
    const uint64_t busy_us = (worked ? end_us - start_us : 0) + (start_us - std::min(start_us, due_us_));
    meter_.busy_us += busy_us;
    level_busy_us_ += busy_us;
    const uint64_t thread_us = setup_.environment.clock->thread_us().value_or(thread_us_ + busy_us);
    level_cpu_us_ += std::min(busy_us, thread_us - std::exchange(thread_us_, thread_us));
  }
  time_.charge(worked ? Activity::kSearching : idleness(), end_us);
  // A group that only waits for its checkpoint may close an audit in every call.
  const bool waits = (epoch_.plan.suspending || saves_before_pause()) && checkpoints_.pending();
  const bool saved = (!all || waits) && !end_.trouble && save_some(!worked || waits);
  due_us_ = setup_.now_us();
  time_.charge(saved ? Activity::kSaving : idleness(), due_us_);
  due_us_ += worked || saved ? 0 : kLongestIdleUs;
  return worked || saved;
}

bool Explorer::save_some(bool idle) {
  if (share_.waypoints.recorded() || !(idle || checkpoints_.needs_frontier())) {
    return checkpoints_.work(idle);
  }
  if (share_.waypoints.record_some()) {
    share_.sweep_log();
  }
  return true;
}

bool Explorer::work_on_round() {
  if (auditing_ && audit_next_partition()) {
    return true;
  }
  const bool expands = !auditing_ && shard_.unexpanded() > 0 && exchange_.may_expand();
  if (expands) {
    // A loan waits for the end of a slice.
    shard_.expand(setup_.config.tuning.slice_states / (progress_.lends ? 4 : 1));
  }
  if (!end_.check_memory(shard_)) {
    return true;
  }
  const bool lent = !auditing_ && loans_.work(shard_);
  if (!exchange_.finished() && (auditing_ || (shard_.unexpanded() == 0 && loans_.done()))) {
    exchange_.finish(make_report());
  }
  const bool pumped = exchange_.pump(auditing_ ? nullptr : &shard_);
  end_.check_memory(shard_);
  end_.check(!exchange_.broken() && !loans_.broken(), "what arrived in a level is not what was sent");
  return expands || lent || pumped || shard_.make_room();
}

// Before a verdict every table entry is read. Elsewhere the tables' running totals will do.
bool Explorer::audit_next_partition() {
  for (const uint64_t before = visited_.count; audited_ < share_.partitions.size(); ++audited_) {
    const uint32_t partition = share_.partitions[audited_];
    if (ending_) {
      if (visited_.count - before > 16 * uint64_t{setup_.config.tuning.slice_states} ||
          shard_.audit(partition, audit_cursor_, read_)) {
        return true;
      }
      check_own_work(std::exchange(read_, {}) == shard_.tally(partition), kChangedFingerprint);
    }
    visited_ += shard_.tally(partition);
    audited_marks_ += mark_of(partition);
    audit_cursor_ = {};
  }
  return false;
}

RoundReport Explorer::make_report() {
  const uint64_t permille = share_.stored_bytes() / (setup_.usable_bytes() / 1000 + 1);
  RoundReport report{
      .orders = moves_.orders(checkpoints_.pending()),
      .members = mark_of(epoch_.self),
      .partitions = audited_marks_,
      .frontier = frontier_,
      .min_progress = min_progress_,
      .unprobed = unprobed_,
      .in_transit = in_transit_,
      .visited = visited_,
      .level_busy_us = auditing_ ? 0 : std::exchange(level_busy_us_, 0),
      .level_cpu_us = auditing_ ? 0 : std::exchange(level_cpu_us_, 0),
      .total_busy_us = meter_.busy_us,
      .most_busy_us = meter_.busy_us,
      .total_memory_bytes = share_.stored_bytes(),
      .total_disk_bytes = shard_.disk_bytes(),
      .fullest_permille = static_cast<uint32_t>(permille),
      .crowded = share_.stored_bytes() > (setup_.config.memory_bytes - setup_.config.program_bytes) / 3 * 2 ||
                 shard_.disk_bytes() > 0};
  checkpoints_.add_to(report);
  if (!auditing_) {
    LevelSummary summary = shard_.summary();
    report.expanded = summary.expanded;
    own_rate_ = static_cast<double>(summary.expanded.count) / static_cast<double>(report.level_busy_us + 1);
    report.transitions = summary.transitions;
    report.finding = std::move(summary.least_finding);
    report.given_up = std::move(summary.given_up);
    report.suspect = shard_.expander().suspect();
    report.alarms = summary.alarms;
    if (auto reached = shard_.coverage(); !knowledge_.coverage.knows(reached, level_)) {
      report.coverage = std::move(reached);
    }
  } else if (ending_) {
    report.coverage = knowledge_.coverage.reached_before(ending_->levels, kReached);
  }
  return report;
}

void Explorer::close_round(const RoundReport& all) {
  const Row row{all.frontier, all.min_progress, undecided_, transitions_};
  if (!end_.check(all.members == all_members_, "a level closed without one report from each member") ||
      !end_.check(all.unprobed == 0, "a level's successors were not all looked up") ||
      !end_.check(all.in_transit == 0, "a successor changed on its way between members") ||
      !end_.check(heeds_alarms(), "a finding changed in memory") ||
      !end_.check(knowledge_.ledger.record(level_, row), "a level differs from its row in the ledger")) {
    return;
  }
  checkpoints_.closed_round(all);
  pausing_ = pausing_ || (all.orders & kPause) != 0;
  if (auditing_) {
    close_audit(all);
  } else {
    close_level(all);
  }
  progress_.level = share_.level;
  moves_.closed_round(all);
  if ((all.orders & kAgeMeter) != 0) {
    meter_.busy_us /= 2;
    meter_.work /= 2;
  }
  secured_ = secured_ || !checkpoints_.pending();
  if (epoch_.plan.suspending && !end_.trouble && !ending_) {
    auditing_ = true;
    end_.paused = end_.paused || secured_;
  }
  if (all.expanded.count > 0) {
    progress_.lends = all.level_busy_us > setup_.config.tuning.lend_after_us * epoch_.plan.members;
    epoch_.links->expect_replies_within(kLevelsPerReply * all.level_busy_us / epoch_.plan.members);
    const double pace =
        own_rate_ * static_cast<double>(all.level_busy_us + 1) / static_cast<double>(all.expanded.count);
    meter_.pace += (pace - meter_.pace) / kPaceLevels;
    // Few states take a tenth of the shortest level that has loans.
    meter_.few_states =
        static_cast<uint64_t>(own_rate_ * static_cast<double>(setup_.config.tuning.lend_after_us) / 10) + 1;
  }
  loans_.begin_round(exchange_.closed_rounds(), progress_.lends, meter_.few_states);
  if (!end_.trouble && !auditing_ && !ending_ && !singly_) {
    choose_grid(all.frontier.count);
    consider_claims(all.frontier.count, transitions_);
  }
}

// A second hop saves messages, but doubles the bytes. Levels near the break-even keep the grid that they
// have.
void Explorer::choose_grid(uint64_t width) {
  const SearchTuning& tuning = setup_.config.tuning;
  const uint32_t members = epoch_.plan.members;
  const uint64_t least_width =
      uint64_t{tuning.direct_states} * members * members / (exchange_.grid().direct() ? 4 : 3) * 3;
  const Grid grid(members,
                  epoch_.plan.may_be_direct && width >= least_width ? members : tuning.direct_members);
  if (grid != exchange_.grid()) {
    exchange_.arrange(grid);
    shard_.set_routes(exchange_.routes(epoch_.plan.owners));
  }
}

// Claims cost a member an answer to each of the others, and a trip across the network, and they save
// only repeats. A level with claims cannot be taken back, which is of use only after an audit.
void Explorer::consider_claims(uint64_t last_width, uint64_t successors) {
  const SearchTuning& tuning = setup_.config.tuning;
  const uint64_t messages =
      uint64_t{epoch_.plan.members} * (exchange_.grid().neighbours() + kMessagesPerTrip);
  if (epoch_.plan.members == 1 || share_.resumable || last_width < tuning.claim_states * messages ||
      successors < tuning.claim_successors * last_width) {
    return;
  }
  // Some families of states thrive and others die out, and members differ in speed. Loans even that out;
  // without them, a member keeps the successors of only its pace's share of the width that the level is
  // likely to have.
  const double growth = static_cast<double>(last_width) /
                        static_cast<double>(knowledge_.ledger[std::max(level_, 2U) - 2].states.count);
  const double share = meter_.pace * static_cast<double>(last_width) / epoch_.plan.members;
  shard_.send_claims(progress_.lends ? UINT64_MAX : static_cast<uint64_t>(growth * share * kKeptShare));
}

void Explorer::close_audit(const RoundReport& all) {
  if (!end_.check(all.partitions == marks_below(share_.layout.partitions),
                  "an audit did not count each partition once") ||
      !end_.check(all.visited == knowledge_.ledger.states_before(level_ + 1),
                  "the visited sets differ from the ledger")) {
    return;
  }
  auditing_ = false;
  audited_ = 0;
  audited_marks_ = visited_ = {};
  if (share_.level < level_) {
    advance();
  }
  if (ending_) {
    if (all.frontier.count == 0) {
      ending_->reason.clear();  // The limit was passed in the last level.
    }
    knowledge_.coverage.add(all.coverage, ending_->levels - 1);  // Each member makes up for another's loss.
    knowledge_.ending = ending_;
    knowledge_.history.fit = {epoch_.plan.members, share_.layout.partitions};
  }
  share_.resumable = true;
  arrived_ = ending_ || reaches_trail();
  if (checkpoints_.due() && !ending_ && (!pausing_ || saves_before_pause())) {
    checkpoints_.begin();
  }
  auditing_ = saves_before_pause() && (checkpoints_.due() || checkpoints_.pending());
  end_.paused = pausing_ && !ending_ && !auditing_;
}

void Explorer::close_level(const RoundReport& all) {
  if (!end_.check(all.expanded == all.frontier, "the states that were expanded are not those of the level")) {
    return;
  }
  // After a step was given up, every state was still checked, but not every step.
  const std::optional<StateFinding> finding = all.least_finding();
  const bool gives_up = all.given_up && !(finding && finding->step == 0);
  if (gives_up && !end_.check(!singly_, all.given_up->why.c_str(), TroubleKind::kBadVariant)) {
    return;
  }
  // Which step is given up depends on the order of states, unless they are taken one at a time.
  if (gives_up) {
    singly_ = true;
    shard_.expand_again_singly();
    pausing_ = false;
    return;
  }
  // What a level reached before a step was given up depends on the order of its states. A walk takes the
  // expander past the level.
  if (!all.given_up && !knowledge_.ending) {
    knowledge_.coverage.add(all.coverage, level_);
  }
  alarms_ = all.alarms;
  ending_ = ending_after(all);
  if (all.frontier.count > 0) {
    transitions_ = all.transitions;
    if (all.suspect && !all.suspect->stuck) {
      undecided_ = true;
      shard_.expander().begin_levels(true);
    }
    ++level_;
    sum_up_level();
  }
  auditing_ = ending_ || pausing_ || reaches_trail() || checkpoints_.due() || all.crowded;
  if (!auditing_) {
    advance();
  }
}

void Explorer::sum_up_level() {
  const LevelSummary summary = shard_.summary();
  frontier_ = summary.found;
  min_progress_ = summary.min_progress;
  unprobed_ = summary.transitions - summary.probes;
  in_transit_ = summary.in_transit;
  meter_.work += summary.expanded.count + summary.probes;
}

void Explorer::advance() {
  shard_.advance();
  if (!checkpoints_.writing()) {
    shard_.retire(knowledge_.ledger.floor_at(level_));
  }
  share_.level = level_;
  share_.origin = checksum(encode(epoch_.links->epoch(), epoch_.plan.leader), 0);
  share_.resumable = false;
  const std::optional<Ending>& known = knowledge_.ending;
  const uint32_t most_stride = known && known->trail ? known->trail->most_stride : UINT32_MAX;
  if (!ending_ && level_ % waypoint_stride(level_, most_stride) == 0) {
    share_.waypoints.begin_level(level_, share_.partitions, known.has_value());
  }
}

// Whatever raised an alarm in the last level has ruled `safe` out, unless a flipped bit has lost it since.
bool Explorer::heeds_alarms() const { return alarms_ == 0 || undecided_ || (ending_ && ending_->trail); }

bool Explorer::reaches_trail() const {
  const std::optional<Ending>& known = knowledge_.ending;
  return known && level_ >= waypoint_before(*known->trail);
}

std::optional<Ending> Explorer::ending_after(const RoundReport& all) const {
  const uint32_t level = share_.level;
  const SearchLimits& limits = setup_.config.limits;
  if (const auto finding = all.least_finding()) {
    Trail trail{finding->kind, level, finding->state};
    if (finding->step != 0) {
      trail.steps.push_back(finding->step);
    }
    if (!limits.traces) {
      trail.steps.resize(trail.steps.size() + std::exchange(trail.level, 0));
    }
    return Ending{.levels = static_cast<uint32_t>(trail.level + trail.steps.size() + 1),
                  .trail = trail,
                  .has_trail = true};
  }
  if (all.frontier.count == 0) {
    return Ending{level};
  }
  if (std::ranges::any_of(limits.stop_points,
                          [&](uint32_t point) { return knowledge_.coverage.has_before(point, level + 1); })) {
    return Ending{level + 1,
                  fmt::format("the search was stopped at depth {}, as planned", level),
                  {},
                  Cause::kStopPoint};
  }
  if (limits.stops_at_doubt && all.suspect) {
    return Ending{level + 1, "a state may or may not be stuck", {}, Cause::kMaybeStuck};
  }
  if (knowledge_.ledger.states_before(level + 1).count > limits.max_states) {
    return Ending{level + 1,
                  fmt::format("the search passed its limit of {} states", limits.max_states),
                  {},
                  Cause::kStateLimit};
  }
  if (const uint64_t states = knowledge_.ledger.states_before(level + 1).count;
      limits.is_too_wide(states, states - knowledge_.ledger.states_before(level).count)) {
    return Ending{level + 1, "the search is too wide to end within its limit", {}, Cause::kStateLimit};
  }
  if (level >= limits.depth_limit()) {
    return Ending{level + 1,
                  fmt::format("the search reached its limit of depth {}", limits.depth_limit()),
                  {},
                  Cause::kDepthLimit};
  }
  return std::nullopt;
}

}  // namespace ringcheck::search

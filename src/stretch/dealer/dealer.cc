#include "stretch/dealer/dealer.h"

#include <fmt/format.h>

#include <algorithm>

#include "search/proof/attempt.h"

namespace ringcheck::stretch {
namespace {

constexpr uint64_t kReportsPerStretchTime = 4'000;  // The most that idle members send, all together.
constexpr uint64_t kCalmBeats = 11;  // It sits out 12 s, which may begin a beat after the last report.

}  // namespace

Dealer::Dealer(const search::MemberSetup& setup)
    : setup_(setup),
      tuning_(setup.config.tuning),
      portions_(setup.config, setup.model->state_words()),
      watched_us_(setup.now_us()) {}

void Dealer::assign(const Assignment& assignment) {
  Hands before = std::exchange(hands_, {});
  for (const std::vector<MemberId>* list : {&assignment.members, &assignment.leaving}) {
    for (const MemberId member : *list) {
      if (auto known = before.extract(member)) {
        hands_.insert(std::move(known));
      } else {
        hands_[member].orders.emplace_back(Hello{});
        // It may have forgotten its end of the link.
        if (departed_.contains(member)) deal_again("a member has come back");
      }
      hands_[member].stays = list == &assignment.members;
    }
  }
  for (const auto& [member, hand] : before) {
    departed_.insert(member);
    std::erase_if(leftovers_, [gone = member](const auto& entry) { return entry.second.first == gone; });
    if (course_ == Course::kTakingStock || !sweep_.needs(member)) continue;
    history_.recoveries += course_ == Course::kDealing && !sweep_.stretches().empty() ? 1 : 0;
    deal_again("a member was lost");
  }
  suspends_ = assignment.suspend;
  is_fleet_calm_ = assignment.losses_per_worker_s == 0;
  history_.most_members = std::max<uint32_t>(history_.most_members, assignment.members.size());
  has_news_ = true;
}

void Dealer::await(const std::vector<MemberId>& members) {
  for (const MemberId member : members) {
    if (const auto found = hands_.find(member); found != hands_.end()) found->second.may_have_stock = true;
  }
}

void Dealer::deal_again(const std::string& why) {
  if (!is_in_epoch()) return;
  course_ = Course::kNeedsEpoch;
  note_ = fmt::format("deals its stretches again, at progress {}: {}", sweep_.totals().line, why);
}

void Dealer::deal_afresh(const std::string& why) {
  for (auto& [member, hand] : hands_) hand.must_forget = true;
  deal_again(why);
}

void Dealer::begin() {
  course_ = Course::kTakingStock;
  departed_.clear();
  leftovers_.clear();
  had_leftovers_ = false;
  based_line_ = 0;
  await({setup_.config.self});
  for (auto& [member, hand] : hands_) {
    hand.has_answered = hand.is_idle = false;
    hand.grants = hand.base_line = 0;
    hand.base = {};
    // Threads keep no exits that they have sent.
    hand.orders.assign(1, Hello{hand.must_forget || !setup_.has_log()});
  }
  safekeeping_ =
      std::make_unique<Safekeeping>(tuning_, setup_.now_us(), !is_fleet_calm_ || history_.recoveries > 0);
  milestone_.reset();
  spread_.discard();
  has_news_ = true;
}

// From the furthest base or checkpoint, once all have answered that may have one in memory.
void Dealer::start_sweep() {
  const auto is_awaited = [](const auto& entry) {
    return entry.second.may_have_stock && !entry.second.has_answered;
  };
  if (std::ranges::any_of(hands_, is_awaited)) return;
  const MemberId holder = best_holder(hands_);
  sweep_ = holder == 0 ? Sweep() : Sweep(hands_.at(holder).standing.checkpoint, holder);
  const auto& [member, hand] =
      *std::ranges::max_element(hands_, {}, [](const auto& entry) { return entry.second.base.line; });
  if (hand.base.line >= std::max<uint64_t>(sweep_.totals().line, 1)) sweep_ = Sweep(hand.base, member);
  course_ = Course::kDealing;
  standstill_us_ = crawled_us_ = 0;
}

bool Dealer::needs(MemberId member) const {
  return sweep_.needs(member) ||
         std::ranges::any_of(leftovers_, [&](const auto& entry) { return entry.second.first == member; });
}

SearchOutcome Dealer::outcome_so_far(std::string reason, Cause cause) const {
  const Totals& totals = sweep_.totals();
  SearchOutcome outcome;
  outcome.cause = cause;
  outcome.reason = std::move(reason);
  outcome.states = totals.states.count;
  outcome.digest = totals.states.digest;
  outcome.transitions = totals.transitions;
  for (const uint8_t point : totals.coverage) outcome.coverage.push_back(point != 0 ? 1 : 0);
  outcome.unordered = true;
  outcome.recoveries = history_.recoveries;
  outcome.workers = history_.most_members;
  return outcome;
}

void Dealer::end(SearchOutcome outcome) {
  course_ = Course::kEnded;
  outcome_ = std::move(outcome);
}

// Only a shortage of the largest member, with one value and nothing left over, shows that value too large.
bool Dealer::can_make_room(MemberId member) {
  if (portions_.deal_less(sweep_, !setup_.has_log()) || had_leftovers_) return true;
  const Hand& hand = hands_.at(member);
  if (!portions_.is_too_small(hand)) return portions_.deal_to_larger(hands_, hand.standing.room_bytes);
  // It was dealt that value since it had the checkpoint, which a larger one may have by now.
  const auto holder = hands_.find(best_holder(hands_));
  return holder != hands_.end() && holder->second.stays && !holder->second.is_benched &&
         !portions_.is_too_small(holder->second);
}

void Dealer::suffer(const Setback& setback, MemberId from) {
  if (setback.kind == Setback::kAlarm) {
    note_ = fmt::format("ends its proof, since {}", setback.what);
    return end(alarm_outcome(setback.stops));
  }
  if (setback.kind == Setback::kTooWide || (setback.kind == Setback::kNoRoom && !can_make_room(from))) {
    note_ = "goes on by levels, since one value of its progress is too much for a member";
    course_ = Course::kNeedsLevels;
    return;
  }
  if (setback.kind == Setback::kFailedCheck && ++history_.failed_checks > search::kMostFailedChecks) {
    return end(
        outcome_so_far(fmt::format("the search failed its own checks: {}", setback.what), Cause::kUnsound));
  }
  ++history_.recoveries;
  setback.kind == Setback::kLostCheckpoint ? deal_again(setback.what) : deal_afresh(setback.what);
}

void Dealer::note_milestone(const std::optional<Milestone>& milestone) {
  if (milestone && (!milestone_ || milestone->progress > milestone_->progress)) milestone_ = milestone;
}

void Dealer::take_stock(MemberId from, const Stock& stock) {
  Hand& hand = hands_.at(from);
  hand.must_forget = false;
  hand.base = stock.base;
  hand.base_line = stock.base.line;
  note_milestone(stock.milestone);
  had_leftovers_ = had_leftovers_ || !stock.stretches.empty();
  for (const Leftover& leftover : stock.stretches)
    leftovers_.emplace(leftover.values.low, std::pair(from, leftover));
}

void Dealer::take(MemberId from, const Report& report) {
  const auto found = hands_.find(from);
  if (found == hands_.end() || !is_in_epoch()) return;
  Hand& hand = found->second;
  hand.has_answered = hand.may_have_stock = has_news_ = true;
  hand.is_silent = false;
  hand.silent_us = 0;
  hand.is_idle = report.is_idle && report.grants == hand.grants;
  hand.memory_bytes = report.memory_bytes;
  if (report.standing) hand.standing = *report.standing;
  if (report.stock) take_stock(from, *report.stock);
  based_line_ = std::max(based_line_, report.base_line);
  // The scout of a stretch that is left over may be far ahead.
  if (course_ == Course::kDealing && report.milestone && report.milestone->progress <= sweep_.frontier())
    note_milestone(report.milestone);
  const auto busy_us = static_cast<double>(report.busy_us);
  const double kept = 1 / (1 + busy_us / static_cast<double>(tuning_.stretch_us));
  hand.expanded = hand.expanded * kept + static_cast<double>(report.expanded);
  hand.work = hand.work * kept + static_cast<double>(report.work);
  hand.busy_us = hand.busy_us * kept + busy_us;
  expanded_ += report.expanded;
  history_.worked_us += report.busy_us;
  if (report.setback) return suffer(*report.setback, from);
  if (course_ == Course::kTakingStock) return;
  try {
    const uint64_t before = sweep_.found();
    sweep_.take(from, report);
    found_ += sweep_.found() - before;
  } catch (const Setback& setback) {
    return suffer(setback);
  }
  if (std::max(hand.standing.checkpoint.line, hand.base_line) > sweep_.totals().line)
    deal_again("a member has a later checkpoint");
}

uint64_t Dealer::patience_us() const {
  return (is_fleet_calm_ ? kCalmBeats : kBeatsPerSuspicion) * (tuning_.suspect_after_us / kBeatsPerSuspicion)
         << stalls_;
}

// Time-outs only cause stretches to be dealt again. One step can outlast any, so each doubles the next.
void Dealer::watch(uint64_t now_us) {
  // Time in which the dealer did not run is held against nobody.
  const uint64_t real_us = now_us - std::exchange(watched_us_, now_us);
  const uint64_t passed_us = std::min(real_us, 2 * tuning_.probe_after_us);
  const auto lately_us = static_cast<double>(real_us + 2 * tuning_.stretch_us);
  states_per_second_ += (1e6 * static_cast<double>(std::exchange(expanded_, 0)) -
                         states_per_second_ * static_cast<double>(real_us)) /
                        lately_us;
  elapsed_us_ += passed_us;
  standstill_us_ += passed_us;
  const uint64_t beat_us = tuning_.suspect_after_us / kBeatsPerSuspicion;
  bool is_stalled = false;
  for (auto& [member, hand] : hands_) {
    hand.silent_us += passed_us;
    hand.is_silent = hand.silent_us > 2 * beat_us;
    if (hand.silent_us < patience_us()) continue;
    hand.may_have_stock = false;
    is_stalled = is_stalled || sweep_.needs(member);
  }
  measure_spread(passed_us);
  if (course_ == Course::kTakingStock) return;
  if (!sweep_.stretches().empty()) {
    // It must be slow for most of the time, since a healthy member seems so after its table has grown.
    Hand& first = hands_.at(sweep_.stretches().front().owner);
    crawled_us_ += is_slow(first) ? passed_us : 0;
    if (standstill_us_ >= tuning_.suspect_after_us << stalls_ && 2 * crawled_us_ > standstill_us_ &&
        are_most_idle() && !first.is_benched && !portions_.is_outsize(sweep_.stretches().front()))
      is_stalled = first.is_benched = true;
  }
  if (!is_stalled) return;
  ++stalls_;
  ++history_.recoveries;
  deal_again("a member has stalled");
}

void Dealer::advance(uint64_t now_us) {
  while (const Dealt* closed = sweep_.close_next()) {
    hands_.at(closed->owner).orders.emplace_back(Close{closed->values.low});
    portions_.learn(*closed);
  }
  const uint64_t line_before = sweep_.totals().line;
  while (const std::optional<Dealt> last = sweep_.finalise_next()) {
    Hand& hand = hands_.at(last->owner);
    hand.orders.emplace_back(Finalise{sweep_.totals()});
    hand.base_line = last->values.high;
    standstill_us_ = crawled_us_ = 0;
  }
  if (const uint64_t line = sweep_.totals().line; sweep_.feeder() != 0 && line < kEndless) {
    Hand& feeder = hands_.at(sweep_.feeder());
    const bool is_last = suspends_ && sweep_.stretches().empty() &&
                         line > std::max(safekeeping_->chosen_line(), feeder.standing.checkpoint.line) &&
                         (sweep_.has_begun() || feeder.base_line == line);
    if ((line > line_before || is_last) && feeder.standing.can_keep &&
        safekeeping_->chooses(line, is_last, now_us))
      feeder.orders.emplace_back(Save{});
  }
  if (sweep_.totals().line > furthest_line_) stalls_ = 0;
  furthest_line_ = std::max(furthest_line_, sweep_.totals().line);
  // Every state that was found is one of the proof's, so the limit would be passed in any order.
  if (sweep_.found() > setup_.config.limits.max_states)
    throw Setback{Setback::kAlarm, "it passed its limit of states"};
}

void Dealer::grant(const Portion& portion) {
  const Values values{sweep_.frontier(), portion.high};
  Hand& hand = hands_.at(portion.owner);
  const bool loads = must_load();
  if (values.low > 0 && !loads)
    hands_.at(sweep_.last_owner()).orders.emplace_back(Next{values, portion.owner});
  // Seeds add nothing once all the entries are known.
  hand.orders.emplace_back(Grant{values, loads ? std::optional(sweep_.totals().exits) : std::nullopt,
                                 sweep_.is_all_closed() ? 0 : portions_.scout_states(values),
                                 (hands_.size() - 1) * tuning_.stretch_us / kReportsPerStretchTime,
                                 is_large(), milestone_});
  ++hand.grants;
  hand.is_idle = false;
  sweep_.deal(portion.high, portion.owner);
}

// Whether the next stretch's entries are only on a disk.
bool Dealer::must_load() const {
  return !sweep_.has_begun() && sweep_.feeder() != 0 &&
         hands_.at(sweep_.feeder()).base_line != sweep_.frontier();
}

// Even to a member that is leaving.
void Dealer::grant_leftovers() {
  while (!leftovers_.empty() && leftovers_.begin()->first <= sweep_.frontier()) {
    const auto [member, leftover] = std::move(leftovers_.extract(leftovers_.begin()).mapped());
    Hand& hand = hands_.at(member);
    if (leftover.values.low == sweep_.frontier() && hand.may_have_stock && !hand.is_benched) {
      note_milestone(leftover.milestone);
      grant({member, leftover.values.high});
    } else {
      hand.orders.emplace_back(Drop{leftover.values.low});
    }
  }
}

void Dealer::deal() {
  // Whoever has the checkpoint searches one more value, even if it is leaving.
  if (const uint64_t line = sweep_.frontier(); must_load() && !suspends_)
    grant({sweep_.feeder(), portions_.values_from(line + 1) > 0 ? line + 1 : kEndless});
  if (!must_load()) grant_leftovers();
  if (suspends_) return;
  for (bool is_filled = true; is_filled; grant_leftovers()) {
    const uint64_t limit = leftovers_.empty() ? kEndless : leftovers_.begin()->first;
    for (const Portion& portion : portions_.choose(sweep_, hands_, limit)) grant(portion);
    is_filled = limit < kEndless && sweep_.frontier() == limit;
  }
  if (is_too_wide()) throw Setback{Setback::kTooWide, {}};
}

// One member searches a value, and takes no checkpoint within it. But levels start afresh, which does not pay
// in the second half.
bool Dealer::is_too_wide() const {
  return portions_.most_states() > static_cast<double>(tuning_.most_value_states) &&
         (setup_.has_log() || are_most_idle()) &&
         portions_.values_from(sweep_.totals().line) > sweep_.totals().line;
}

bool Dealer::are_most_idle() const {
  return 2 * std::ranges::count_if(hands_, [](const auto& entry) { return entry.second.is_idle; }) >=
         std::ssize(hands_);
}

bool Dealer::work(search::Links& links) {
  const uint64_t now_us = setup_.now_us();
  if (is_in_epoch() && now_us - watched_us_ >= tuning_.probe_after_us) {
    watch(now_us);
    has_news_ = true;
  }
  if (!is_in_epoch() || !std::exchange(has_news_, false)) return false;
  if (course_ == Course::kTakingStock) start_sweep();
  if (course_ == Course::kDealing) {
    try {
      advance(now_us);
      deal();
      if (sweep_.has_ended()) {
        end(outcome_so_far("", Cause::kNone));
        outcome_.verdict = Verdict::kSafe;
      }
    } catch (const Setback& setback) {
      suffer(setback);
      return true;
    }
    safekeeping_->tend(hands_, now_us);
  }
  bool sent = false;
  for (auto& [member, hand] : hands_) {
    if (hand.orders.empty()) continue;
    links.to(member, search::Lane::kControl).send(search::encode(Letter(std::exchange(hand.orders, {}))));
    sent = true;
  }
  return sent;
}

}  // namespace ringcheck::stretch

#include "cells/leader/leader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/failed_check.h"
#include "cells/tree/move_list.h"
#include "search/proof/attempt.h"

namespace ringcheck::cells {

using search::Setback;

namespace {

constexpr uint32_t kLeastPlotsForAMember = 7;
constexpr uint64_t kBytesOfAMessage = 32 << 10;  // So many cost as much again.
constexpr uint32_t kMostSurveyStates = 24'000;
constexpr uint64_t kSurveysOfALaggard = 4;
constexpr uint64_t kMemoryPerLoneEntry = 256;  // With no survey, one member may get a whole base at once.

}  // namespace

Leader::Leader(const search::MemberSetup& setup)
    : setup_(setup), pace_(setup.config.tuning), tree_(setup.model->state_words()) {}

void Leader::assign(const Assignment& assignment) {
  const auto is_new = [&](MemberId member) { return std::ranges::count(assignment_.members, member) == 0; };
  const bool has_grown = std::ranges::any_of(assignment.members, is_new);
  if (!std::ranges::is_permutation(assignment.members, assignment_.members)) shortage_.spares.clear();
  if (course_ == Course::kNeedsRoom && (assignment.last_try || has_grown)) course_ = Course::kNeedsEpoch;
  assignment_ = assignment;
  std::erase_if(silent_, is_new);
  for (auto* times : {&benched_, &slow_since_, &unanswered_us_})
    std::erase_if(*times, [&](const auto& entry) { return is_new(entry.first); });
  has_new_assignment_ = have_bases_changed_ = has_news_ = true;
  most_members_ = std::max<uint32_t>(most_members_, assignment.members.size());
}

void Leader::begin(search::Links& links) {
  links_ = &links;
  course_ = Course::kSurveying;
  hands_.clear();
  lost_.clear();
  bases_ = {};
  is_base_secure_ = false;
  surveyed_.clear();
  takeover_.reset();
  involved_.clear();
  deals_ = least_version_ = 0;
  untold_.clear();
  tree_ = Tree(setup_.model->state_words());
  first_members_ = assignment_.members.size();
  earlier_states_ = totals_.found > 0 ? states() : earlier_states_;
  saving_ = {};
  wave_ = {};
  totals_ = measured_ = {};
  lap_.reset();
  ranges_.reset();
  begun_us_ = measured_us_ = setup_.now_us();
  longest_survey_us_ = surveyed_us_ = below_line_ = line_ = audited_line_ = 0;
  has_new_assignment_ = has_news_ = true;
}

void Leader::start_afresh(const std::string& why) {
  if (!is_in_epoch()) return;
  course_ = Course::kNeedsEpoch;
  note_ = fmt::format("starts its cells afresh, at {} states: {}", states(), why);
}

void Leader::send(MemberId member, const std::string& letter, bool is_awaited) {
  Hand& hand = hands_.at(member);
  ++hand.orders;
  if (is_awaited) hand.awaited_order = hand.orders;
  links_->to(member, search::Lane::kControl).send(letter);
}

// News goes to all, so this keeps it to a small share of the leader's time, however large the group.
uint64_t Leader::news_gap_us() const {
  const uint64_t round_us = pace_.message_us * hands_.size();
  return std::max(pace_.report_us, 4 * (round_us + round_us * told_bytes_ / kBytesOfAMessage));
}

bool Leader::is_spared(MemberId member) const {
  return small_.contains(member) || has_poor_link(member) ||
         (member == setup_.config.self && hands_.size() >= kMembersOfAFreeLeader);
}

void Leader::spare_some(std::vector<MemberId>& members) const {
  const auto is_left_out = [&](MemberId member) { return is_spared(member); };
  if (!std::ranges::all_of(members, is_left_out)) std::erase_if(members, is_left_out);
}

void Leader::tell_all(News news) {
  const bool is_awaited = news.is_awaited;
  news.moves = pack(std::exchange(untold_, {}));
  told_bytes_ = news.moves.size();
  news.members = hands_.size();
  news.deals = deals_;
  news.due_bands = due_bands_;
  news.horizon = horizon_;
  news.is_held = saving_.is_held;
  const std::string letter = letter_of(std::move(news));
  for (const auto& [member, hand] : hands_) {
    if (hand.has_started()) send(member, letter, is_awaited);
  }
  told_us_ = now_us_;
}

// One that was lost and is listed again sits the epoch out.
void Leader::regroup() {
  std::map<MemberId, bool> listed;  // Whether each is leaving.
  for (const MemberId member : assignment_.members) listed[member] = is_benched(member);
  for (const MemberId member : assignment_.leaving) listed[member] = true;
  const size_t stayers = assignment_.members.size();
  const bool keeps_ranges = ranges_ && plan_lap(lap_->base, setup_.config, stayers, is_tight_).by_ranges;
  is_outgrown_ = !takeover_ && !keeps_ranges && saving_.restored_states == 0 &&
                 assignment_.leader == setup_.config.self && stayers >= 2 * first_members_ &&
                 totals_.searching_us < stayers * pace_.young_us;
  // A long proof has narrow bands, and so can end its lap and keep what it has done.
  const bool is_long = setup_.config.final_progress >= setup_.config.tuning.long_progress;
  if (is_outgrown_ && !(is_long && lap_ && level() > lap_->base.line))
    return start_afresh("its group has grown");
  std::vector<MemberId> unlisted;
  std::vector<MemberId> lost;
  for (const auto& [member, hand] : hands_) {
    const auto entry = listed.find(member);
    if (course_ == Course::kRestoring && hand.is_restoring &&
        (entry == listed.end() || (entry->second && !hand.is_leaving)))
      return start_afresh("a member has gone during a restore");
    if (entry != listed.end()) continue;
    unlisted.push_back(member);
    if (hand.has_started()) lost.push_back(member);
  }
  for (const MemberId member : unlisted) dismiss(member);
  for (const auto& [member, is_leaving] : listed) {
    if (lost_.contains(member)) continue;
    const auto [hand, is_new] = hands_.try_emplace(member);
    hand->second.is_leaving = is_leaving;
    if (!is_new) continue;
    takeover_ ? order(member, *takeover_) : order(member, Hello{distrusts_images_, spares_of(member)});
    links_->to(member, search::Lane::kControl).await(true);
  }
  if (lost.empty() || course_ == Course::kTakingStock) return;
  ++recoveries_;
  fence(std::move(lost));
}

void Leader::dismiss(MemberId member) {
  hands_.erase(member);
  bases_.forget(member);
  have_bases_changed_ = true;
  lost_.insert(member);
  links_->drop(member);
}

void Leader::fence(std::vector<MemberId> lost) {
  note_ = fmt::format("searches the cells of {} of its members again, at {} states", lost.size(), states());
  audited_line_ = 0;
  saving_.is_current = false;
  tell_all({.lost = std::move(lost)});
  course_ = Course::kFencing;
}

// Without a survey, cells are divided as they grow. Members copy pieces only once they have started.
void Leader::survey() {
  if (!lap_) choose_lap();
  const Bands& bands = lap_->bands;
  const bool is_base_at_risk = setup_.has_log() && has_heard_all() && bases_.lacks_copies(lap_->base);
  const bool is_skipped = first_members_ == 1 || ranges_ ||
                          ((is_base_at_risk || hints_.lap_us < hints_.survey_us) &&
                           lap_->base.entries.count < setup_.config.memory_bytes / kMemoryPerLoneEntry);
  std::set<uint32_t> due;
  for (uint32_t band = 0; band < bands.count; ++band) {
    if (is_skipped) surveyed_.try_emplace(band, 1);
    if (!surveyed_.contains(band)) due.insert(band);
  }
  // A band that has taken far longer than the others is given to a second member.
  for (const auto& [member, hand] : hands_) {
    if (longest_survey_us_ == 0 || now_us_ - hand.band_us < kSurveysOfALaggard * longest_survey_us_)
      due.erase(hand.band.value_or(bands.count));
  }
  const auto plots =
      static_cast<uint32_t>(first_members_ * std::max(1U, kLeastPlotsForAMember / bands.count));
  for (auto& [member, hand] : hands_) {
    if (due.empty() || hand.band || hand.is_leaving || !hand.has_obeyed()) continue;
    hand.band = due.extract(std::prev(due.end())).value();  // The last takes longest.
    hand.band_us = now_us_;
    order(member,
          SurveyOrder{*hand.band, std::min(plots * setup_.config.tuning.survey_states, kMostSurveyStates),
                      plots, *lap_});
  }
  // Even the leader's own survey is not waited for, if another has done that band.
  const auto can_take_cells = [](const auto& entry) {
    return entry.second.has_obeyed() && !entry.second.is_leaving;
  };
  if (surveyed_.size() < bands.count || std::ranges::none_of(hands_, can_take_cells)) return;
  if (surveyed_us_ == 0) surveyed_us_ = now_us_;
  if (!is_skipped) hints_.survey_us = surveyed_us_ - begun_us_;
  const bool are_all_here = std::ranges::all_of(
      hands_, [](const auto& entry) { return entry.second.has_obeyed() || entry.second.band; });
  if (!are_all_here && !ranges_ && now_us_ - surveyed_us_ < pace_.gather_us) return;
  ranges_ ? ranges_->list_unowned() : deal();
  begin_search();
}

// Each member that has answered gets a run of neighbouring leaves in each band.
void Leader::deal() {
  std::vector<MemberId> present;
  for (const auto& [member, hand] : hands_) {
    if (hand.has_obeyed() && !hand.is_leaving) present.push_back(member);
  }
  spare_some(present);
  for (const auto& [band, plots] : surveyed_) {
    uint64_t total = 1;
    for (const Plot& plot : plots) total += plot.states;
    uint64_t before = 0;
    for (const Plot& plot : plots) {
      Move move{lap_->bands.path_to(band),
                present[(plots.size() == 1 ? band : (before + plot.states / 2) * present.size() / total) %
                        present.size()],
                1};
      move.path.insert(move.path.end(), plot.path.begin(), plot.path.end());
      tree_.apply(move);
      before += plot.states;
    }
  }
}

void Leader::begin_search() {
  deals_ = 1;
  shortage_.spares.clear();
  begun_us_ = now_us_;
  saving_.since_us = std::exchange(unsaved_since_us_, {}).value_or(now_us_);
  course_ = Course::kSearching;
}

void Leader::admit_newcomers() {
  std::optional<std::string> welcome;
  for (auto& [member, hand] : hands_) {
    if (hand.has_started() || !hand.has_answered() || (hand.is_leaving && !has_last_copy(member))) continue;
    if (!welcome) {
      News news{.lost = {lost_.begin(), lost_.end()},
                .has_heirs = true,
                .is_held = saving_.is_held,
                .members = static_cast<uint32_t>(hands_.size()),
                .deals = deals_,
                .due_bands = due_bands_,
                .horizon = horizon_,
                .lap = lap_,
                .wave = wave_};
      std::vector<Move> moves;
      for (const Node leaf : tree_.leaves_of(kRoot)) {
        if (tree_.owner(leaf) != kNobody) moves.push_back(tree_.move_of(leaf));
      }
      news.moves = pack(std::move(moves));
      welcome = letter_of(std::move(news));
    }
    send(member, *welcome, true);
    hand.started_at = hand.resumed_at = hand.orders;
    have_bases_changed_ = true;
  }
}

void Leader::share_out_orphans(std::span<const MemberId> heirs) {
  std::vector<Node> orphans = tree_.leaves_of(kRoot);
  std::erase_if(orphans, [&](Node leaf) {
    return hands_.contains(tree_.owner(leaf)) || (ranges_ && tree_.owner(leaf) == kNobody);
  });
  if (ranges_) ranges_->list_unowned();
  for (size_t index = 0; index < orphans.size(); ++index) {
    Move move = tree_.move_of(orphans[index]);
    move.owner = heirs[index * std::min(heirs.size(), orphans.size()) / orphans.size()];
    move.version = std::max(move.version + 1, least_version_);
    tree_.apply(move);
    untold_.push_back(std::move(move));
  }
}

// By now each member has told of every cell that it took from the lost or gave them, and takes no more.
void Leader::find_heirs() {
  std::vector<MemberId> heirs;
  for (auto& [member, hand] : hands_) {
    if (hand.has_started()) heirs.push_back(member);
    if (lost_.contains(hand.giver)) hand.giver = 0;
  }
  std::ranges::sort(heirs, {},
                    [&](MemberId heir) { return std::pair(hands_.at(heir).report.backlog_us, heir); });
  spare_some(heirs);
  share_out_orphans(heirs);
  ++deals_;
  tell_all({.has_heirs = true});
  course_ = Course::kSearching;
}

bool Leader::has_all_obeyed() const {
  return std::ranges::all_of(
      hands_, [](const auto& entry) { return !entry.second.has_started() || entry.second.has_obeyed(); });
}

bool Leader::are_gifts_settled() const {
  uint64_t in_transit = 0;
  for (const auto& [member, hand] : hands_) in_transit += hand.report.gifts_in_transit;
  return in_transit == 0;
}

// The reports are of different moments. But if each link had then delivered all that it was given, nothing
// can have woken a member since. The leader, which may have the initial state to file, is among them:
// restore() waits for its answer, even before a survey, and all that have answered are admitted by now.
bool Leader::is_quiet() const {
  uint64_t in_transit = 0;
  for (const auto& [member, hand] : hands_) {
    if (!hand.has_started()) continue;
    if (!hand.report.is_idle) return false;
    in_transit += hand.report.in_transit;
  }
  return in_transit == 0 && has_all_obeyed();
}

void Leader::call_audit(uint32_t line, bool ends_lap) {
  AuditOrder audit{.line = line, .ends_lap = ends_lap};
  for (const auto& [member, hand] : hands_) {
    if (hand.has_started()) audit.present.push_back(member);
  }
  const std::string letter = letter_of(audit);
  for (auto& [member, hand] : hands_) {
    if (hand.has_started()) send(member, letter, true);
    hand.audited_at = hand.has_started() ? hand.orders : 0;
  }
  audited_line_ = line;
  audit_ends_lap_ = ends_lap;
}

bool Leader::has_all_statements() const {
  return audited_line_ > 0 && std::ranges::all_of(hands_, [](const auto& entry) {
           return entry.second.report.orders >= entry.second.audited_at;
         });
}

void Leader::judge_audit() {
  std::vector<Statement> statements;
  for (auto& [member, hand] : hands_) {
    if (hand.audited_at > 0)
      statements.push_back(std::exchange(hand.statement, {}).value_or(Statement{"a statement is missing"}));
  }
  const uint32_t line = std::exchange(audited_line_, 0);
  audited_us_ = now_us_;
  uint64_t territory = 0;
  for (uint32_t band = 0; band < (audit_ends_lap_ ? lap_->bands.count : line); ++band)
    territory += tree_.territory(tree_.follow(kRoot, lap_->bands.path_to(band)));
  const Statement total = audit(statements, lap_->base.entries, territory);
  const bool must_pass = std::exchange(course_, Course::kSearching) == Course::kAuditing;
  if (!total.flaw.empty()) return must_pass ? suffer({Setback::kFailedCheck, total.flaw}) : void();
  audit_ends_lap_ ? end_lap(total) : move_line(line, total.tables.count);
}

void Leader::conclude(const Base& totals) {
  if (totals.below.count > setup_.config.limits.max_states)
    return suffer({Setback::kAlarm, "it passed its limit of states"});
  outcome_ = outcome_so_far("", Cause::kNone);
  outcome_.verdict = Verdict::kSafe;
  outcome_.states = totals.below.count;
  outcome_.digest = totals.below.digest;
  outcome_.transitions = totals.transitions;
  for (const uint8_t point : totals.coverage) outcome_.coverage.push_back(point != 0 ? 1 : 0);
  course_ = Course::kEnded;
  if (states() < setup_.config.tuning.large_states) return;
  Report sums;
  for (const auto& [member, hand] : hands_) {
    sums.sent_states += hand.report.sent_states;
    sums.moved_states += hand.report.moved_states;
    sums.sent_bytes += hand.report.sent_bytes;
  }
  note_ =
      fmt::format("has searched {} states by cells, sent {} and moved {} in {} bytes, and held {} bytes",
                  outcome_.states, sums.sent_states, sums.moved_states, sums.sent_bytes, most_memory_bytes_);
}

void Leader::suffer(const Setback& setback) {
  if (setback.kind == Setback::kAlarm) {
    note_ = fmt::format("ends its cells, since {}", setback.what);
    outcome_ = search::alarm_outcome(setback.stops);
    course_ = Course::kEnded;
  } else if (setback.kind == Setback::kLostCheckpoint) {
    start_afresh(setback.what);
  } else if (++failed_checks_ > search::kMostFailedChecks) {
    outcome_ =
        outcome_so_far(fmt::format("the search failed its own checks: {}", setback.what), Cause::kUnsound);
    course_ = Course::kEnded;
  } else {
    ++recoveries_;
    distrusts_images_ = true;
    start_afresh(setback.what);
  }
}

void Leader::take(MemberId from, Report report) {
  const auto found = hands_.find(from);
  if (found == hands_.end() || !is_in_epoch()) return;
  if (report.setback && report.setback->kind == Setback::kNoRoom)
    return run_out_of_room(from, report.setback->what);
  if (report.setback) return suffer(*report.setback);
  if (!take_stock(from, report) || !is_in_epoch()) return;
  Hand& hand = found->second;
  hand.heard_us = now_us_;
  hand.called_us = 0;
  silent_.erase(from);
  unanswered_us_.erase(from);
  try {
    for (Move& move : unpack(report.moves)) {
      if (tree_.apply(move) && !lost_.contains(move.owner)) untold_.push_back(std::move(move));
    }
  } catch (const FailedCheck& error) {
    return suffer({Setback::kFailedCheck, error.what()});
  }
  for (Surveyed& surveyed : report.surveyed) {
    surveyed_[surveyed.band] = std::move(surveyed.plots);
    if (longest_survey_us_ == 0 || now_us_ - hand.band_us < kSurveysOfALaggard * longest_survey_us_)
      longest_survey_us_ = std::max(longest_survey_us_, now_us_ - hand.band_us + 1);
    hand.band.reset();
  }
  if (report.labels) take_labels(hand, *std::move(report.labels));
  if (report.settled_cut == saving_.cut) hand.is_saving = false;
  have_bases_changed_ = have_bases_changed_ || report.inventory;
  if (report.inventory) bases_.take(from, *std::exchange(report.inventory, {}));
  if (report.milestone && !ranges_) hints_.milestone = report.milestone;
  if (ranges_) ranges_->take(from, report);
  if (report.statement) hand.statement = std::move(report.statement);
  hand.report = std::move(report);
  has_news_ = true;
}

void Leader::act() {
  add_up();
  if (std::exchange(has_new_assignment_, false)) regroup();
  if (course_ == Course::kSurveying && !restore()) survey();
  if (course_ == Course::kRestoring) end_restoring();
  if (course_ == Course::kTakingStock) end_takeover();
  if (course_ == Course::kFencing && has_all_obeyed() && are_gifts_settled()) find_heirs();
  if (is_in_epoch() && has_all_statements()) judge_audit();
  if (course_ == Course::kEndingLap) finish_lap();
  if (course_ != Course::kSearching) return;
  // Every state that was found is one of the proof's, so the limit would be passed in any order.
  if (states() > setup_.config.limits.max_states)
    return suffer({Setback::kAlarm, "it passed its limit of states"});
  admit_newcomers();
  if (!keep_base() || tend_checkpoints()) return;
  sweep();
  if (ranges_) deal_ranges();
  if (!is_quiet()) return balance();
  if (has_ranges_to_deal()) return;  // All are leaving, so the line cannot move until another has started.
  call_audit(least_band(), least_band() == horizon_);
  course_ = Course::kAuditing;
}

bool Leader::work() {
  now_us_ = setup_.now_us();
  if (!is_in_epoch()) return false;
  leave_out_laggards();
  note_waiting();
  if (!untold_.empty() && course_ == Course::kSearching && now_us_ - told_us_ >= news_gap_us())
    tell_all({.is_awaited = lap_->by_ranges});
  if (!has_news_ && course_ >= Course::kSearching) return false;
  if (now_us_ - acted_us_ < pace_.message_us * hands_.size() / 32) return has_news_;
  has_news_ = false;
  acted_us_ = now_us_;
  try {
    act();
  } catch (const FailedCheck& error) {
    suffer({Setback::kFailedCheck, error.what()});
  }
  return false;
}

}  // namespace ringcheck::cells

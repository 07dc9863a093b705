// When the group saves a checkpoint (see common/image.h), and when it goes back to one.
//
// The loss of some members needs none. So one is taken about every SearchTuning::most_lost_us, against a
// power cut; when the job is set aside; and when so many leave that their images cost less to send than their
// cells would to search again. Only the last two hold the search. The one before stays until all images of
// the next are synced.
//
// After a power cut, workers may come back minutes apart. So the images of a cut that has more than the
// search has regained are kept, even while too few have turned up to be of use.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <queue>
#include <tuple>

#include "cells/leader/leader.h"
#include "search/recovery/worth.h"

namespace ringcheck::cells {
namespace {

constexpr double kGapsPerCost = 10;         // Unless that would put a checkpoint off by more than
constexpr double kMostDelay = 1.5;          // this, times SearchTuning::most_lost_us.
constexpr uint32_t kMostDoublings = 2;      // Of the gap, while some disk has no room.
constexpr double kSavesOfShortRanges = 15;  // So many times as often, since few states are live.
// A member that comes late sends the group back only for a checkpoint with so many times its states.
constexpr double kGainOfGoingBack = 1.25;
constexpr uint64_t kGapsOfHope = 4;  // Times SearchTuning::most_lost_us.

}  // namespace

std::map<uint64_t, Leader::Cut> Leader::cuts_on_offer() const {
  std::map<uint64_t, Cut> cuts;
  for (const auto& [member, hand] : hands_) {
    for (const Label& label : hand.labels) {
      Cut& cut = cuts[label.cut];
      const auto [offer, is_new] = cut.offers.try_emplace(label.author, member, label);
      if (!is_new && !hand.is_leaving) offer->second.first = member;
      if (!is_new) continue;
      cut.states += label.states + (cut.id == 0 ? label.lap.base.below.count : 0);
      cut.id = label.cut;
      cut.lap = label.lap;
      for (const Piece& piece : label.pieces) cut.pieces[piece.name] = piece.states;
      cut.searching_us += label.searching_us;
      cut.is_whole = cut.offers.size() == label.parts;
    }
  }
  return cuts;
}

Leader::Cut Leader::best_cut() const {
  Cut best;
  if (distrusts_images_) return best;
  for (auto& [id, cut] : cuts_on_offer()) {
    if (!bases_.is_whole(cut.lap.base, cut.pieces)) continue;
    if (std::tuple(cut.lap.base.line, cut.states, cut.searching_us) >
        std::tuple(best.lap.base.line, best.states, best.searching_us))
      best = std::move(cut);
  }
  return best;
}

// It lacks images, and with them would be worth going back for.
Leader::Cut Leader::hoped_cut() const {
  Cut hoped;
  if (distrusts_images_) return hoped;
  for (auto& [id, cut] : cuts_on_offer()) {
    if (cut.is_whole || id == whole_cut_ || id == saving_.cut ||
        cut.lap.base.line < bases_.furthest_whole().line)
      continue;
    const uint64_t below = cut.lap.base.below.count;
    cut.states = below + (cut.states - below) * cut.offers.begin()->second.second.parts / cut.offers.size();
    if (cut.states > hoped.states) hoped = std::move(cut);
  }
  return static_cast<double>(hoped.states) > kGainOfGoingBack * static_cast<double>(states()) ? hoped : Cut();
}

uint64_t Leader::note_hope() {
  const uint64_t hoped = hoped_cut().id;
  if (hoped != 0 && std::exchange(hoped_cut_, hoped) != hoped) hoped_us_ = now_us_;
  return hoped;
}

// A leaver that is released loses its images. But it cannot be kept for ever.
bool Leader::is_hoped_for(const Hand& hand) const {
  return now_us_ - hoped_us_ < kGapsOfHope * setup_.config.tuning.most_lost_us &&
         std::ranges::count(hand.labels, hoped_cut_, &Label::cut) > 0 && hoped_cut().id == hoped_cut_;
}

void Leader::take_labels(Hand& hand, std::vector<Label> labels) {
  hand.labels = std::move(labels);
  const bool is_late = !hand.has_started() && !hand.labels.empty() && course_ != Course::kSurveying;
  saving_.has_late_offer = saving_.has_late_offer || is_late;
  saving_.is_owed = saving_.is_owed || (hand.is_leaving && !hand.has_started() && !hand.labels.empty());
}

// False if the search is to begin with a survey. A leaver is listed for what it may hold.
bool Leader::restore() {
  if (awaits_base()) return true;
  Cut cut = best_cut();
  if (cut.lap.base.line < bases_.furthest_whole().line) cut = {};
  const bool is_due = later_cut_ != 0 && later_cut_ != cut.id;
  const uint64_t hoped = note_hope();
  const bool must_wait = std::ranges::any_of(hands_, [&](const auto& entry) {
    return !entry.second.has_answered() &&
           (is_due || (!cut.is_whole && (entry.second.is_leaving || cut.id != 0 || hoped != 0)));
  });
  if (must_wait || !hands_.at(setup_.config.self).has_answered()) return true;
  later_cut_ = 0;
  if (cut.id == 0) return false;

  std::map<MemberId, uint64_t> own_bytes;
  for (const auto& [author, offer] : cut.offers) own_bytes[offer.first] = offer.second.bytes;
  using Load = std::pair<uint64_t, MemberId>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> heirs;
  for (const auto& [member, hand] : hands_) {
    if (!hand.is_leaving && hand.has_answered()) heirs.emplace(own_bytes[member], member);
  }
  // Those that are still compiling would otherwise get nothing, and the others too much.
  const size_t stayers =
      std::ranges::count_if(hands_, [](const auto& entry) { return !entry.second.is_leaving; });
  if (heirs.size() < std::min(cut.offers.size(), stayers)) return true;

  RestoreOrder restoring{cut.id};
  for (const auto& [author, offer] : cut.offers) {
    const auto& [holder, label] = offer;
    Bequest& bequest = restoring.bequests.emplace_back(Bequest{author, holder, holder});
    if (hands_.at(holder).is_leaving) {
      const auto [bytes, heir] = heirs.top();
      heirs.pop();
      heirs.emplace(bytes + label.bytes, bequest.heir = heir);
      saving_.is_owed = true;
    }
    hands_.at(holder).is_restoring = hands_.at(bequest.heir).is_restoring = true;
  }
  const std::string letter = letter_of(restoring);
  for (const auto& [member, hand] : hands_) {
    if (hand.is_restoring) send(member, letter, true);
  }
  course_ = Course::kRestoring;
  if (cut.is_whole) whole_cut_ = cut.id;
  enter_lap(cut.lap);
  saving_.restored_states = cut.states;
  note_ = fmt::format("takes up a checkpoint of its cells, with {} states in {} images", cut.states,
                      cut.offers.size());
  return true;
}

// Each heir has now told of its leaves. The rest were in the images that are missing.
void Leader::end_restoring() {
  std::vector<MemberId> heirs;
  for (const auto& [member, hand] : hands_) {
    if (hand.is_restoring && !hand.has_obeyed()) return;
    if (hand.is_restoring && !hand.is_leaving) heirs.push_back(member);
  }
  for (uint32_t band = 0; band < lap_->bands.count; ++band) tree_.follow(kRoot, lap_->bands.path_to(band));
  share_out_orphans(heirs);
  untold_.clear();
  lost_.insert(kGone);
  measured_ = totals_;
  saving_.searching_us = totals_.searching_us;
  begin_search();
}

// Against the loss of all members at once. The search gets half of the time at least.
bool Leader::is_checkpoint_worth_it() const {
  const SearchTuning& tuning = setup_.config.tuning;
  const auto most_us =
      static_cast<double>(tuning.most_lost_us) / (has_short_ranges() ? kSavesOfShortRanges : 1);
  const auto age_us = static_cast<double>((now_us_ - saving_.since_us) >> saving_.refusals);
  const double cost_us = std::max(tuning.checkpoint_us, static_cast<double>(saving_.taken_us));
  const double losses_per_us = std::max(tuning.least_losses_per_worker_s, assignment_.losses_per_worker_s) /
                               1e6 / static_cast<double>(hands_.size());
  return (age_us >= most_us || search::checkpoint_worth_us(age_us, losses_per_us) >= cost_us) &&
         age_us >= std::min(kGapsPerCost * cost_us, std::max(kMostDelay * most_us, 2 * cost_us));
}

// All that stay share the search of a leaver's cells, but only one takes in its image. And all stand still
// until the fullest of them has saved and restored its own.
bool Leader::is_handing_over_cheaper() const {
  double leavers = 0;
  double states = 0;
  double bytes = 0;
  double most_bytes = 0;
  for (const auto& [member, hand] : hands_) {
    most_bytes = std::max(most_bytes, static_cast<double>(hand.report.memory_bytes));
    if (!hand.is_leaving || !hand.has_started()) continue;
    if (has_poor_link(member)) return false;
    ++leavers;
    states += static_cast<double>(hand.report.expanded);
    bytes += static_cast<double>(hand.report.memory_bytes);
  }
  const SearchTuning& tuning = setup_.config.tuning;
  const auto stayers = static_cast<double>(assignment_.members.size());
  // A straggler's own time says nothing of the others'.
  const double stake_us =
      states * static_cast<double>(totals_.searching_us) / static_cast<double>(totals_.expanded + 1);
  return setup_.has_log() && leavers > 0 && saving_.refusals == 0 &&
         stake_us / stayers >
             2 * tuning.checkpoint_us +
                 tuning.checkpoint_us_per_byte * (most_bytes + bytes / std::min(leavers, stayers));
}

// A leaver whose cells are not handed over is taken for lost.
void Leader::dismiss_leavers() {
  std::vector<MemberId> leavers;
  for (const auto& [member, hand] : hands_) {
    if (hand.is_leaving && hand.has_started()) leavers.push_back(member);
  }
  if (leavers.empty() || !is_base_secure_) return;
  for (const MemberId member : leavers) dismiss(member);
  fence(std::move(leavers));
}

void Leader::hold(bool is_held) {
  if (std::exchange(saving_.is_held, is_held) == is_held) return;
  tell_all({});
  saving_.is_current = false;
  for (auto& [member, hand] : hands_) hand.resumed_at = hand.orders;
}

void Leader::make_cut() {
  saving_.stage = Saving::kWriting;
  saving_.cut = search::checksum(search::encode(links_->epoch(), setup_.config.self, now_us_), 0) | 1;
  saving_.is_current = saving_.is_held;
  saving_.since_us = now_us_;
  ++wave_.cuts;
  const auto parts =
      std::ranges::count_if(hands_, [](const auto& entry) { return entry.second.has_started(); });
  const std::string letter =
      letter_of(SaveOrder{wave_, saving_.cut, static_cast<uint32_t>(parts), {best_cut().id, hoped_cut().id}});
  distrusts_images_ = false;
  for (auto& [member, hand] : hands_) {
    hand.is_saving = hand.has_started();
    if (!hand.is_saving) continue;
    hand.ordered_cut = saving_.cut;
    send(member, letter, true);
    hand.saved_at = hand.orders;
  }
}

// Once a member has saved, it sends no more that are late. So their count is right whenever it was reported.
void Leader::seal_cut() {
  uint64_t in_transit = 0;
  for (const auto& [member, hand] : hands_) {
    if (hand.is_saving && hand.report.orders < hand.saved_at) return;
    in_transit += hand.is_saving ? hand.report.late_in_transit : 0;
  }
  if (in_transit != 0) return;
  saving_.stage = Saving::kSyncing;
  saving_.taken_us = 0;
  for (const auto& [member, hand] : hands_) {
    if (!hand.is_saving) continue;
    saving_.taken_us = std::max(saving_.taken_us, hand.report.image_us);
    order(member, SealOrder{}, false);
  }
}

void Leader::settle_cut() {
  saving_.stage = Saving::kNone;
  saving_.is_owed = false;
  const Cut cut = cuts_on_offer()[saving_.cut];
  saving_.is_whole = cut.is_whole;
  const bool is_refused = std::ranges::any_of(hands_, [&](const auto& entry) {
    return entry.second.ordered_cut == saving_.cut && !cut.offers.contains(entry.first);
  });
  saving_.refusals = is_refused ? std::min(saving_.refusals + 1, kMostDoublings) : 0;
  if (!cut.is_whole) return;
  whole_cut_ = cut.id;
  saving_.searching_us = cut.searching_us;
  note_ = fmt::format("has a checkpoint of {} states in cells", cut.states);
  const std::string letter = letter_of(KeepOrder{saving_.cut, hoped_cut().id});
  for (const auto& [member, hand] : hands_) {
    if (!hand.labels.empty()) send(member, letter, false);
  }
}

// True if the search must stand still.
bool Leader::tend_checkpoints() {
  if (saving_.has_late_offer) note_hope();
  if (const Cut best = std::exchange(saving_.has_late_offer, false) ? best_cut() : Cut();
      static_cast<double>(best.states) >
      kGainOfGoingBack * static_cast<double>(std::max(states(), saving_.restored_states))) {
    later_cut_ = best.id;
    start_afresh("a member has a later checkpoint");
    return true;
  }
  if (assignment_.leader != setup_.config.self) return saving_.is_held;
  const bool sees_off = !assignment_.suspend && !has_short_ranges();  // Or else the lap soon ends.
  const bool hands_over = sees_off && is_handing_over_cheaper();
  const bool stays_held = assignment_.suspend || hands_over;
  if (saving_.stage == Saving::kWriting) seal_cut();
  const auto has_synced = [](const auto& entry) { return !entry.second.is_saving; };
  if (saving_.stage == Saving::kSyncing && std::ranges::all_of(hands_, has_synced)) settle_cut();
  const bool is_saved = saving_.stage == Saving::kNone && saving_.is_current;
  if (hands_over && is_saved && saving_.is_whole) {
    start_afresh("members hand their cells over");
  } else if (hands_over ? is_saved : sees_off) {
    dismiss_leavers();
  }
  if (course_ != Course::kSearching) return true;
  const bool has_ranges = ranges_ && ranges_->next_band() < lap_->bands.count;
  const bool can_save = setup_.has_log() && (totals_.least_band < lap_->bands.count || has_ranges);
  hold(can_save && stays_held);
  const bool is_due = saving_.is_held ? !saving_.is_current && is_quiet()
                                      : (saving_.is_owed || is_checkpoint_worth_it()) && !is_quiet();
  if (can_save && is_due && saving_.stage == Saving::kNone && audited_line_ == 0 && !totals_.has_debts)
    make_cut();
  return saving_.is_held;
}

}  // namespace ringcheck::cells

#include "cells/owner/owner.h"

#include <algorithm>
#include <array>
#include <utility>

#include "cells/owner/giving.h"

namespace ringcheck::cells {

using search::Activity;
using search::Setback;

namespace {

constexpr double kUsualStateUs = 2;
constexpr double kRecentStates = 100'000;
constexpr uint64_t kSlicesOfFiling = 4;  // Arrivals come first, but cannot keep it from all else.
constexpr uint64_t kSpillBytes = 2 << 20;
// While it is busy, a link waits so many times SearchTuning::probe_after_us for its peer's own next message.
constexpr uint64_t kBusyIntervals = 25;

}  // namespace

Owner::Owner(const search::MemberSetup& setup, search::Links& links, MemberId leader,
             search::TimeAccount& time)
    : setup_(setup),
      pace_(setup.config.tuning),
      links_(links),
      leader_(leader),
      time_(time),
      now_us_(setup.now_us()) {
  store_.arena.can_spill = store_.file.exists();
}

void Owner::charge(Activity activity) { time_.charge(activity, now_us_ = setup_.now_us()); }

bool Owner::obey() {
  if (orders_.empty() || steps_.is_midway()) return false;
  while (!orders_.empty() && std::visit([&](const auto& order) { return obey(order); }, orders_.front())) {
    orders_.pop_front();
    ++next_.orders;
  }
  charge(has_started_ ? Activity::kMoving : Activity::kForming);
  return true;
}

bool Owner::obey(const SurveyOrder& order) {
  if (!survey_) {
    survey_.emplace(steps_, setup_.model->initial_state(), Bands(setup_.config.final_progress), order.band,
                    order.states);
  }
  for (uint32_t states = 1; survey_->step(); ++states) {
    if (states >= setup_.config.tuning.slice_states || setup_.now_us() - now_us_ > pace_.slice_us)
      return false;
  }
  const Sample& sample = survey_->sample();
  // Leaves come out at about two thirds of the most that they may have.
  constexpr size_t kLeastStatesOfAPlot = 12;
  next_.surveyed.push_back(
      {order.band, sample.divide(std::max(kLeastStatesOfAPlot, sample.size() * 7 / 5 / order.plots))});
  seeds_.insert(seeds_.end(), sample.states().begin(), sample.states().end());
  seeds_tally_ += sample.tally();
  survey_.reset();
  return has_news_ = true;
}

void Owner::lose(MemberId member) {
  post_.lose(post_.peer(member));
  const Tree& tree = holdings_.tree();
  for (const Node leaf : tree.leaves_of(kRoot)) {
    if (tree.owner(leaf) == member) next_.moves.push_back(tree.move_of(leaf));
  }
}

bool Owner::obey(const News& news) {
  members_ = news.members;
  holdings_.apply(news.moves);
  for (const MemberId member : news.lost) lose(member);
  for (auto& [id, peer] : post_.peers()) {
    if (!news.has_heirs || !peer.is_lost) continue;
    to_file_.take(peer.kept);
    to_expand_.take(peer.trusted);
  }
  has_news_ = has_news_ || !has_started_ || !news.lost.empty() || news.has_heirs;
  if (std::exchange(has_started_, true)) return true;
  if (leader_ == setup_.config.self) books_.initial += holdings_.file(setup_.model->initial_state());
  // With these, all bands have work from the start.
  check_own_work(holdings_.file(std::exchange(seeds_, {})) == seeds_tally_, shard::kChangedState);
  books_.made += seeds_tally_;
  return true;
}

bool Owner::obey(const GiftOrder& order) {
  Peer& to = post_.peer(order.to);
  const uint64_t waiting_us = backlog_us();
  if (waiting_us > 2 * pace_.hungry_us) share_work(holdings_, to, backlog() * pace_.gift_us / waiting_us);
  post_.send(to, search::encode(Parcel::kNoMore));
  return has_news_ = true;
}

bool Owner::obey(const AuditOrder& order) {
  const Tree& tree = holdings_.tree();
  while (audited_ < tree.size()) {
    Cell* cell = holdings_.cell_at(audited_++);
    if (cell == nullptr) continue;
    cell->visited.for_each_slice(
        [](const shard::Slice& slice) { check_own_work(slice.table.is_intact(), kChangedFingerprint); });
    if (setup_.now_us() - now_us_ > pace_.slice_us) return false;
  }
  audited_ = 0;
  Tally tables;
  uint64_t territory = 0;
  for (const Node leaf : tree.leaves_of(kRoot)) {
    if (!holdings_.owns(leaf)) continue;
    territory += tree.territory(leaf);
    if (const Cell* cell = holdings_.cell_at(leaf)) tables += cell->visited.live();
  }
  next_.statement = books_.close(setup_.config.self, order.present, tables);
  next_.statement->territory = territory;
  next_.statement->transitions = transitions_;
  next_.statement->coverage = steps_.coverage();
  return has_news_ = true;
}

void Owner::take_parcel(Peer& from, std::string_view payload) {
  search::Reader reader(payload);
  Parcel parcel{};
  reader(parcel);
  post_.count_arrival(from);
  if (parcel == Parcel::kNoMore) {
    ++next_.answers;
    has_news_ = true;
  } else if (parcel == Parcel::kGift) {
    const std::optional<Gift> gift = search::decode<Gift>(reader.rest());
    if (!gift) throw Setback{Setback::kFailedCheck, "a gift is malformed"};
    // Others hear of it only now, so no state comes before its cell.
    next_.moves.push_back(holdings_.accept(*gift, from));
    charge(Activity::kMoving);
  } else {
    Tally sent;
    Tally got;
    reader(sent);
    shard::RecordReader(reader.rest(), steps_.words).read([&](std::span<const uint64_t> records) {
      got += holdings_.file(records);
      return true;
    });
    if (got != sent) throw Setback{Setback::kFailedCheck, "states have changed on their way"};
    from.account.in.successors += got;
    charge(Activity::kExchanging);
  }
}

bool Owner::take_parcels() {
  const uint64_t end_us = now_us_ + kSlicesOfFiling * pace_.slice_us;
  bool took = false;
  while (search::PeerLane* link = now_us_ <= end_us ? links_.ready(search::Lane::kLevels) : nullptr) {
    take_parcel(post_.peer(link->peer()), link->peek().value_or(""));
    link->pop();
    took = has_traffic_ = true;
  }
  return took;
}

// What only a loss would read goes first, and the states that wait go last.
bool Owner::make_room() {
  if (!store_.file.exists() || !store_.arena.crowded()) return false;
  store_.file.forget_refusals();
  uint64_t moved = 0;
  const auto spill = [&](auto& states, uint64_t kept_bytes) {
    if (moved < kSpillBytes) moved += states.spill(kSpillBytes - moved, kept_bytes);
  };
  // At first, whatever is still filling keeps its last block.
  for (const uint64_t kept_bytes : {shard::kSegmentBytes, size_t{0}}) {
    for (auto& [id, peer] : post_.peers()) {
      spill(peer.kept, kept_bytes);
      spill(peer.trusted, 0);
    }
    for (shard::LevelStates Cell::*states :
         std::array<shard::LevelStates Cell::*, 3>{&Cell::done, &Cell::found, &Cell::frontier}) {
      for (Node node = 0; node < holdings_.tree().size() && moved < kSpillBytes; ++node) {
        if (Cell* cell = holdings_.cell_at(node)) spill(cell->*states, cell->is_queued ? kept_bytes : 0);
      }
    }
    if (moved > 0) break;
  }
  charge(Activity::kSaving);
  return moved > 0;
}

void Owner::expand() {
  if (!steps_.is_midway()) {
    batch_cell_ = to_expand_.size() > 0 ? nullptr : &holdings_.next_cell();
    batch_ = batch_cell_ != nullptr ? holdings_.begin_batch(*batch_cell_, room_) : to_expand_.read(room_);
  }
  const Tally successors = holdings_.file_successors(steps_.successors_of(batch_), batch_cell_);
  steps_.check_successors();
  transitions_ += successors.count;
  if (steps_.is_midway()) return;
  if (batch_cell_ != nullptr) return holdings_.end_batch(*batch_cell_, batch_);
  books_.expanded_again += steps_.fingerprinter.tally(batch_);
}

bool Owner::search() {
  const bool* yields = setup_.environment.yields_memory;
  const bool was_busy = std::exchange(is_busy_, false);
  if (!steps_.is_midway() && (backlog() == 0 || post_.is_backed_up())) return false;
  if (yields != nullptr && *yields) return false;
  const uint64_t begun_us = now_us_;
  const uint64_t before = books_.expanded.count;
  do {
    if (to_file_.size() > 0 && !steps_.is_midway()) {
      books_.refiled += holdings_.file(to_file_.read(room_));
    } else {
      expand();
    }
    charge(Activity::kSearching);
  } while (backlog() > 0 && now_us_ - begun_us < pace_.slice_us &&
           books_.expanded.count - before < setup_.config.tuning.slice_states);
  const auto states = static_cast<double>(books_.expanded.count - before);
  const double kept = kRecentStates / (kRecentStates + states);
  // While it has had a backlog, whatever else it did has slowed that too.
  const uint64_t took_us =
      now_us_ - begun_us + (was_busy ? std::min(begun_us - worked_us_, pace_.rich_us) : 0);
  recent_us_ = recent_us_ * kept + static_cast<double>(took_us);
  recent_states_ = recent_states_ * kept + states;
  next_.searching_us += took_us;
  is_busy_ = backlog() > 0;
  worked_us_ = now_us_;
  return has_traffic_ = true;
}

bool Owner::work() {
  now_us_ = setup_.now_us();
  bool worked = obey();
  if (has_started_) {
    worked = make_room() || worked;
    worked = take_parcels() || worked;
    while (!steps_.is_midway() && holdings_.split_a_large_cell()) charge(Activity::kMoving);
    worked = search() || worked;
    const bool had_post = !post_.is_empty();
    worked = post_.flush(now_us_, backlog_us()) || worked;
    has_traffic_ = has_traffic_ || had_post;
    charge(backlog() > 0 ? Activity::kExchanging : Activity::kWaiting);
  }
  links_.expect_replies_within(now_us_ - worked_us_ < pace_.report_us ? UINT64_MAX : 0, kBusyIntervals);
  if (is_report_due()) report();
  return worked;
}

Activity Owner::rest() const {
  if (!has_started_) return Activity::kForming;
  return backlog() == 0 ? Activity::kWaiting : post_.is_backed_up() ? Activity::kBlocked : Activity::kHost;
}

uint64_t Owner::backlog_us() const {
  const double state_us = recent_states_ > 0 ? recent_us_ / recent_states_ : kUsualStateUs;
  return static_cast<uint64_t>(static_cast<double>(backlog()) * state_us);
}

bool Owner::is_idle() const { return backlog() == 0 && !steps_.is_midway() && post_.is_empty(); }

// The leader's time is shared by all, so the gaps grow with the group.
bool Owner::is_report_due() const {
  if (links_.to(leader_, search::Lane::kControl).blocked()) return false;
  if (has_news_ || (told_.orders == 0 && next_.orders > 0)) return true;
  const uint64_t age_us = now_us_ - told_us_;
  if (!has_traffic_ || age_us < pace_.message_us * members_ + pace_.slice_us) return false;
  const uint64_t waiting_us = backlog_us();
  return is_idle() || (waiting_us < pace_.hungry_us) != (told_.backlog_us < pace_.hungry_us) ||
         waiting_us > 2 * told_.backlog_us + pace_.rich_us ||
         age_us >= std::max(pace_.report_us, 4 * pace_.message_us * members_);
}

void Owner::report() {
  Report report = std::move(next_);
  next_ = {.orders = report.orders, .answers = report.answers, .searching_us = report.searching_us};
  report.is_idle = is_idle();
  report.backlog_us = backlog_us();
  report.found = books_.inserted.count;
  report.expanded = books_.expanded.count;
  report.progress = holdings_.expanded_progress();
  report.memory_bytes = memory_bytes() + disk_bytes();
  post_.describe(report);
  told_ = {.orders = report.orders, .backlog_us = report.backlog_us};
  told_us_ = now_us_;
  has_news_ = has_traffic_ = false;
  links_.to(leader_, search::Lane::kControl).send(search::encode(Letter(std::move(report))));
}

}  // namespace ringcheck::cells

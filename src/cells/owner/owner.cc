#include "cells/owner/owner.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cells/owner/giving.h"
#include "cells/tree/move_list.h"

namespace ringcheck::cells {

using search::Activity;
using search::Setback;

namespace {

constexpr double kUsualStateUs = 2;
constexpr double kRecentStates = 100'000;
constexpr uint64_t kSlicesOfFiling = 4;  // Arrivals come first, but cannot keep it from all else.
// While it is busy, a link waits so many times SearchTuning::probe_after_us for its peer's own next message.
constexpr uint64_t kBusyIntervals = 25;
constexpr uint64_t kSlicesPerSuspicion = 5;

}  // namespace

Owner::Owner(const search::MemberSetup& setup, search::Links& links, MemberId leader,
             search::TimeAccount& time, Shelf& shelf, Vault& vault)
    : setup_(setup),
      pace_(setup.config.tuning),
      links_(links),
      leader_(leader),
      time_(time),
      shelf_(shelf),
      now_us_(setup.now_us()),
      vault_(vault) {}

void Owner::charge(Activity activity) { time_.charge(activity, now_us_ = setup_.now_us()); }

bool Owner::obey() {
  if (orders_.empty() || steps_.is_midway()) return false;
  while (!orders_.empty() && std::visit([&](const auto& order) { return obey(order); }, orders_.front())) {
    orders_.pop_front();
    ++next_.orders;
  }
  charge(saver_.is_busy() ? Activity::kSaving : has_started() ? Activity::kMoving : Activity::kForming);
  return !std::exchange(is_stalled_, false);
}

void Owner::tell_labels() {
  next_.labels = shelf_.labels();
  has_news_ = true;
}

void Owner::tell_own_leaves() {
  const Tree& tree = holdings_.tree();
  for (const Node leaf : tree.leaves_of(kRoot)) {
    if (holdings_.owns(leaf)) untold_.push_back(tree.move_of(leaf));
  }
}

bool Owner::obey(const Hello& hello) {
  if (hello.drops_images) shelf_.keep_only({});
  if (hello.spares) porter_.shed(*hello.spares);
  tell_labels();
  return true;
}

bool Owner::obey(const Takeover& takeover) {
  const MemberId last_leader = std::exchange(leader_, takeover.leader);
  saver_.abandon();
  post_.begin_wave({takeover.term});
  next_ = {.searching_us = next_.searching_us};
  untold_.clear();
  Stock& stock = next_.stock.emplace(Stock{takeover.term, deals_});
  std::set<MemberId> involved{setup_.config.self};
  // A lap of ranges begins with no owners, and its leader takes one before any other has heard of it.
  if (has_started()) involved.insert(last_leader);
  const Tree& tree = holdings_.tree();
  for (const Node leaf : tree.leaves_of(kRoot)) {
    involved.insert(tree.owner(leaf));
    stock.most_version = std::max(stock.most_version, tree.version(leaf));
  }
  for (const auto& [id, peer] : post_.peers())
    (peer.is_lost && id != kNobody) ? stock.lost.push_back(id) : void(involved.insert(id));
  involved.erase(kNobody);
  stock.lap = lap_;
  porter_.repeat_inventory();
  stock.involved.assign(involved.begin(), involved.end());
  involved_ = std::move(involved);
  listed_ = takeover.listed;
  if (has_started()) tell_own_leaves();
  tell_labels();
  return true;
}

// Once another order waits, the search has begun without this survey.
bool Owner::obey(const SurveyOrder& order) {
  if (orders_.size() > 1) return survey_.reset(), true;
  if (!survey_) {
    lap_ = order.lap;
    survey_.emplace(*setup_.model, steps_, order.lap.bands, order.band, order.band == order.lap.horizon,
                    order.states, sample_bytes(setup_.config), order.lap.base.hints.milestone);
  }
  for (uint32_t states = 1; survey_->step(); ++states) {
    if (states >= setup_.config.tuning.slice_states || !has_time()) return false;
  }
  const Sample& sample = survey_->sample();
  // Leaves come out at about two thirds of the most that they may have.
  constexpr size_t kLeastStatesOfAPlot = 12;
  next_.surveyed.push_back(
      {order.band, sample.divide(std::max(kLeastStatesOfAPlot, sample.size() * 7 / 5 / order.plots))});
  seeds_.insert(seeds_.end(), sample.states().begin(), sample.states().end());
  seeds_tally_ += sample.tally();
  if (order.band == 0) next_.milestone = survey_->milestone();
  survey_.reset();
  return has_news_ = true;
}

void Owner::lose(const std::vector<MemberId>& members) {
  if (members.empty()) return;
  if (has_started() && !post_.keeps()) throw Setback{Setback::kLostCheckpoint, "a member was lost"};
  for (const MemberId member : members) {
    Peer& peer = post_.peer(member);
    Tally unsent;  // Its receiver would have checked these.
    for_records(peer.outlet.bytes(), steps_.words,
                [&](auto records) { unsent += holdings_.sums_of(records).total(); });
    check_own_work(unsent == peer.unsent, shard::kChangedState);
    post_.lose(peer);
  }
  const std::set<MemberId> lost(members.begin(), members.end());
  const Tree& tree = holdings_.tree();
  for (const Node leaf : tree.leaves_of(kRoot)) {
    if (lost.contains(tree.owner(leaf))) untold_.push_back(tree.move_of(leaf));
  }
}

bool Owner::obey(const News& news) {
  if (news.lap && !has_started()) {
    if (lap_.bands.low != news.lap->bands.low)
      seeds_.clear();  // A checkpoint has turned up since its surveys.
    lap_ = *news.lap;
    holdings_.begin(lap_.bands);
    porter_.begin_lap(lap_.base);
    post_.begin_wave(news.wave);
  }
  lap_.horizon = news.horizon;
  if (!scout_.is_done() &&
      lap_.bands.of(Region(holdings_.tree().path_to(range_)).least_progress()) >= news.horizon)
    scout_.abandon();
  members_ = news.members;
  is_held_ = news.is_held;
  holdings_.due_bands = news.due_bands;
  holdings_.apply(unpack(news.moves));
  lose(news.lost);
  for (auto& [id, peer] : post_.peers()) {
    if (!peer.is_lost || !(news.has_heirs || id == kNobody)) continue;
    to_file_.take(peer.kept);
    to_recount_.take(peer.vouched);
    to_expand_.take(peer.trusted);
  }
  has_news_ = has_news_ || news.is_awaited;
  deals_ = news.deals;
  // An earlier leader may have taken the initial state with it.
  if (leader_ == setup_.config.self && lap_.base.line == 0 && books_.pieces.empty()) {
    books_.initial += holdings_.file(setup_.model->initial_state());
    books_.pieces.push_back({{}, books_.initial.total()});
  }
  if (seeds_.empty()) return true;
  // With these, all bands have work from the start.
  check_own_work(holdings_.file_successors(std::exchange(seeds_, {}), nullptr).total() == seeds_tally_,
                 shard::kChangedState);
  return true;
}

bool Owner::obey(const GiftOrder& order) {
  Peer& to = post_.peer(order.to);
  const uint64_t waiting_us = backlog_us();
  if (order.is_ahead) {
    share_work(holdings_, to, {.is_ahead = true, .is_short_of_room = true});
  } else if (waiting_us > 2 * pace_.hungry_us) {
    share_work(holdings_, to, {backlog() * pace_.gift_us / waiting_us, false, space_.fill() > kShortFill});
  }
  post_.send(to, Parcel::kNoMore);
  return has_news_ = true;
}

// Others hear of it only now, as of a gift.
bool Owner::obey(const RangeOrder& order) {
  holdings_.apply({&order.move, 1});
  untold_.push_back(order.move);
  to_file_.take(post_.peer(kNobody).kept);
  if (order.aim) {
    scout_.aim(*order.aim);
    range_ = holdings_.node_at(order.move.path);
  }
  return has_news_ = true;
}

bool Owner::obey(const PieceOrder& order) {
  porter_.make_piece(order.base, lap_.base);
  return has_news_ = true;
}

bool Owner::obey(const CopyOrder& order) {
  post_.peer(order.to);  // So that a leader which takes over hears of it, even before anything is sent.
  porter_.copy(order);
  return true;
}

bool Owner::obey(const FileOrder& order) {
  porter_.file(order.piece);
  return has_news_ = true;
}

// False if it must be called again.
bool Owner::for_audited_cells(const auto& act) {
  while (next_audited_ < holdings_.tree().size()) {
    Cell* cell = holdings_.cell_at(next_audited_++);
    if (cell == nullptr || !cell->was_audited || cell->is_retired) continue;
    act(*cell);
    if (!has_time()) return false;
  }
  next_audited_ = 0;
  return true;
}

// Tables are read through when they are retired, and so only the last audit of a lap reads any.
bool Owner::obey(const AuditOrder& order) {
  if (next_audited_ == 0) {
    holdings_.settle();
    Tally tables;
    Tally ahead;
    uint64_t territory = 0;
    uint64_t retired = 0;
    for (uint32_t band = 0; band < holdings_.bands().count; ++band) {
      for (const Node leaf : holdings_.leaves_in(band)) {
        Cell* cell = holdings_.cell_at(leaf);
        if (cell != nullptr) cell->was_audited = band < order.line;
        if (cell != nullptr) (cell->was_audited ? tables : ahead) += cell->tally();
        if (cell != nullptr && cell->is_retired) retired += holdings_.tree().territory(leaf);
        territory += band < order.line || order.ends_lap ? holdings_.tree().territory(leaf) : 0;
      }
    }
    statement_ = books_.close(setup_.config.self, order.present, order.line, tables, retired,
                              order.ends_lap ? std::optional(ahead) : std::nullopt);
    statement_.territory = territory;
    statement_.coverage = effort_.coverage;
    search::add_coverage(steps_.coverage(), statement_.coverage);
  }
  const auto check_tables = [](Cell& cell) {
    cell.visited.for_each_slice(
        [](const shard::Slice& slice) { check_own_work(slice.table.is_intact(), kChangedFingerprint); });
  };
  if (order.ends_lap && !for_audited_cells(check_tables)) return false;
  next_.statement = std::move(statement_);
  return has_news_ = true;
}

bool Owner::obey(const RetireOrder& /*order*/) {
  return for_audited_cells([&](Cell& cell) { holdings_.retire(cell); });
}

// An image has no place for debts, so those are paid first.
bool Owner::obey(const SaveOrder& order) {
  if (!saver_.is_busy()) {
    is_stalled_ = has_debts() || to_file_.size() > 0;
    if (is_stalled_) return false;
    holdings_.settle();
    post_.begin_wave(order.wave);
    search::add_coverage(steps_.coverage(), effort_.coverage);
    const Label label{order.cut, order.parts, setup_.config.self, 0, 0, next_.searching_us, lap_};
    space_.trim();
    saver_.begin({label, books_, effort_}, order.kept_cuts);
    open_cut_ = order.cut;
    cut_us_ = now_us_;
  }
  while (saver_.is_busy()) {
    saver_.step();
    if (saver_.is_busy() && !has_time()) return false;
  }
  image_us_ = setup_.now_us() - cut_us_;
  return has_news_ = true;
}

bool Owner::obey(const SealOrder& /*order*/) {
  saver_.seal();
  syncing_cut_ = open_cut_;
  return true;
}

bool Owner::obey(const KeepOrder& order) {
  shelf_.keep_only({order.cut, order.hoped_cut});
  tell_labels();
  return true;
}

bool Owner::obey(const RestoreOrder& order) {
  if (!restorer_) restorer_.emplace(order, setup_, links_, shelf_, books_, holdings_, post_, vault_);
  for (Restorer::Step step{}; (step = restorer_->step()) != Restorer::Step::kDone;) {
    while (space_.make(setup_.now_us())) {
    }
    is_stalled_ = step == Restorer::Step::kWaits;
    if (is_stalled_ || !has_time()) return false;
  }
  holdings_.seal_logs(kRoot);
  effort_ = std::move(restorer_->effort);
  next_.searching_us = restorer_->searching_us;
  restorer_.reset();
  porter_.repeat_inventory();
  tell_own_leaves();
  return has_news_ = true;
}

// Images only save time, so they make way for states that overflow.
bool Owner::drop_images() {
  if (shelf_.is_empty() || !has_started() || saver_.is_busy()) return false;
  saver_.abandon();
  shelf_.keep_only({});
  tell_labels();
  return true;
}

void Owner::tend_images() {
  if (syncing_cut_ != 0 && shelf_.is_synced()) {
    next_.settled_cut = std::exchange(syncing_cut_, 0);
    tell_labels();
  }
  if (!shelf_.is_empty() && store_.file.used_bytes() > 0 && shelf_.room_bytes() == 0 && !space_.trim())
    drop_images();
}

void Owner::take_parcel(Peer& from, Wave wave, search::Reader reader) {
  Parcel parcel{};
  reader(parcel);
  post_.count_arrival(from, wave, parcel);
  if (!involved_.empty() && involved_.insert(from.id).second) {
    next_.met.push_back(from.id);
    has_news_ = true;
  }
  if (wave < post_.wave()) saver_.add_late(from.id, parcel, reader.rest());
  if (parcel == Parcel::kNoMore) {
    ++next_.answers;
    has_news_ = true;
  } else if (parcel == Parcel::kPiece) {
    porter_.take(from.id, reader.rest());
    charge(Activity::kSaving);
  } else if (parcel == Parcel::kGift) {
    // Others hear of it only now, so no state comes before its cell.
    untold_.push_back(holdings_.accept(reader.rest(), from));
    has_news_ = true;
    charge(Activity::kMoving);
  } else {
    holdings_.receive(reader.rest(), from);
    charge(Activity::kExchanging);
  }
}

bool Owner::take_parcels() {
  const uint64_t end_us = now_us_ + kSlicesOfFiling * pace_.slice_us;
  bool took = false;
  while (search::PeerLane* link = now_us_ <= end_us ? links_.ready(search::Lane::kLevels) : nullptr) {
    search::Reader reader(link->peek().value_or(""));
    Wave wave;
    reader(wave);
    if (wave > post_.wave()) break;  // Its own order is on the way.
    const MemberId from = link->peer();
    if (wave.term < post_.wave().term && !involved_.contains(from) &&
        std::ranges::count(listed_, from) == 0) {
      links_.drop(from);
      continue;
    }
    take_parcel(post_.peer(from), wave, reader);
    link->pop();
    took = has_traffic_ = true;
    store_.keep_up();
  }
  return took;
}

void Owner::expand() {
  if (!batch_.is_open()) {
    batch_us_ = 0;
    if (to_expand_.size() > 0) {
      batch_.begin(Batch::Kind::kTrusted, to_expand_, batch_states_);
    } else if (to_recount_.size() > 0) {
      batch_.begin(Batch::Kind::kVouched, to_recount_, batch_states_);
    } else {
      batch_.begin(holdings_.next_cell(), batch_states_);
    }
  }
  batch_.go_on();
  if (!batch_.is_open()) effort_.expanded += batch_.size();
}

// Orders wait for the end of a batch, and the whole group may wait for them.
void Owner::size_next_batch(uint64_t last_states) {
  const double mean_us = recent_states_ > 0 ? recent_own_us_ / recent_states_ : 0;
  const double state_us =
      std::max(mean_us, static_cast<double>(batch_us_ + 1) / static_cast<double>(last_states));
  const auto fitting = static_cast<size_t>(static_cast<double>(pace_.rich_us) / state_us);
  batch_states_ = std::clamp<size_t>(fitting, 1, std::min(2 * batch_states_, room_.size()));
}

void Owner::scout() {
  holdings_.file_successors(scout_.advance(), nullptr);
  is_scouting_ = true;
  const bool is_entered = !holdings_.tree().is_leaf(range_) || holdings_.cell_at(range_) != nullptr;
  if (is_entered && !steps_.is_midway()) scout_.give_up_if_late();
  if (std::optional<search::Milestone> milestone = scout_.take_milestone()) {
    next_.milestone = std::move(milestone);
    has_news_ = true;
  }
}

// Seeds come last, since earlier ranges hold up the line.
void Owner::take_a_step() {
  if (steps_.is_midway()) return is_scouting_ ? scout() : expand();
  is_scouting_ = false;
  if (to_file_.size() > 0) {
    books_.refiled += holdings_.file(to_file_.read(room_));
  } else if (porter_.has_filing()) {
    porter_.file_a_run();
  } else {
    backlog() > 0 ? expand() : scout();
  }
}

// Even midway, since one state can have more successors than there is memory. But orders wait for the end of
// a batch, and peers may take none of its parcels until it has obeyed one that begins a wave or tells of a
// loss.
bool Owner::waits_for_peers() const {
  const auto is_pressing = [](const Order& order) {
    const auto* news = std::get_if<News>(&order);
    return std::holds_alternative<SaveOrder>(order) || std::holds_alternative<Takeover>(order) ||
           std::holds_alternative<Hello>(order) || (news != nullptr && !news->lost.empty());
  };
  return post_.is_backed_up() && std::ranges::none_of(orders_, is_pressing);
}

bool Owner::search() {
  const bool* yields = setup_.environment.yields_memory;
  const bool was_busy = std::exchange(is_busy_, false);
  if ((!steps_.is_midway() && !has_work()) || waits_for_peers()) return false;
  if (yields != nullptr && *yields) return false;
  const uint64_t begun_us = now_us_;
  const uint64_t work_before = steps_.work;
  const uint64_t before = effort_.expanded;
  const uint64_t stepped = steps_.expanded;
  do {
    const uint64_t expanded = effort_.expanded;
    store_.keep_up();
    take_a_step();
    const uint64_t step_us = now_us_;
    charge(Activity::kSearching);
    batch_us_ += now_us_ - step_us;
    if (effort_.expanded > expanded) size_next_batch(effort_.expanded - expanded);
    (is_scouting_ ? scouting_us_ : expanding_us_) += now_us_ - step_us;
  } while (has_work() && now_us_ - begun_us < pace_.slice_us &&
           steps_.expanded - stepped < setup_.config.tuning.slice_states);
  const auto states = static_cast<double>(effort_.expanded - before);
  const double kept = kRecentStates / (kRecentStates + states);
  // While it has had a backlog, whatever else it did has slowed that too.
  const uint64_t took_us =
      now_us_ - begun_us + (was_busy ? std::min(begun_us - worked_us_, pace_.rich_us) : 0);
  scouting_us_ += is_scouting_ ? took_us - (now_us_ - begun_us) : 0;
  recent_us_ = recent_us_ * kept + static_cast<double>(took_us);
  recent_states_ = recent_states_ * kept + states;
  recent_own_us_ = recent_own_us_ * kept + static_cast<double>(now_us_ - begun_us);
  // Speeds fade with time, or a member that has begun to crawl would long seem fast.
  const auto own_us = static_cast<double>(now_us_ - begun_us);
  const double left = 1 / (1 + own_us / static_cast<double>(pace_.report_us));
  // One such slice is a pause, and only several show a speed.
  const bool is_overlong = now_us_ - begun_us > setup_.config.tuning.suspect_after_us / kSlicesPerSuspicion;
  if (std::exchange(was_overlong_, is_overlong) || !is_overlong) {
    speed_ = {speed_.us * left + own_us, speed_.work * left + static_cast<double>(steps_.work - work_before),
              speed_.states * left + states};
  }
  next_.searching_us += took_us;
  is_busy_ = has_work();
  worked_us_ = now_us_;
  return has_traffic_ = true;
}

bool Owner::work() {
  now_us_ = setup_.now_us();
  bool worked = obey();
  if (has_started() && !saver_.is_busy()) {
    tend_images();
    if (space_.make(now_us_)) {
      charge(Activity::kSaving);
      worked = true;
    }
    worked = take_parcels() || worked;
    while (!steps_.is_midway() && holdings_.split_a_large_cell()) charge(Activity::kMoving);
    worked = search() || worked;
    if (backlog() == 0 && !holdings_.is_settled()) {
      holdings_.settle();
      worked = has_traffic_ = true;
    }
    if (porter_.send()) worked = has_traffic_ = true;
    const bool had_post = !post_.is_empty();
    worked = post_.flush(now_us_, backlog_us(), holdings_.least_band()) || worked;
    has_traffic_ = has_traffic_ || had_post;
    charge(has_work() ? Activity::kExchanging : Activity::kWaiting);
  }
  links_.expect_replies_within(now_us_ - worked_us_ < pace_.report_us ? UINT64_MAX : 0, kBusyIntervals);
  if (is_report_due()) report();
  return worked;
}

Activity Owner::rest() const {
  if (!has_started()) return Activity::kForming;
  return !has_work() ? Activity::kWaiting : post_.is_backed_up() ? Activity::kBlocked : Activity::kHost;
}

uint64_t Owner::backlog_us() const {
  const double state_us = recent_states_ > 0 ? recent_us_ / recent_states_ : kUsualStateUs;
  return static_cast<uint64_t>(static_cast<double>(backlog()) * state_us);
}

bool Owner::is_idle() const { return !has_work() && !steps_.is_midway() && post_.is_empty(); }

// The leader's time is shared by all, so the gaps grow with the group.
bool Owner::is_report_due() const {
  if (links_.to(leader_, search::Lane::kControl).blocked()) return false;
  if (has_news_ || (porter_.has_news() && next_.orders > 0)) return true;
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
  report.moves = pack(std::exchange(untold_, {}));
  report.speed = speed_.us >= static_cast<double>(pace_.rich_us) ? speed_.work / speed_.us : 0;
  report.pace = report.speed > 0 ? speed_.states / speed_.us : 0;
  report.crawling_peers = links_.crawling_peers();
  report.is_idle = is_idle();
  report.least_band = has_debts() ? 0 : holdings_.least_band();
  report.has_debts = has_debts();
  report.scouting_us = scouting_us_;
  for (const Tally& band : books_.expanded.of_band) report.expanded_by_band.push_back(band.count);
  report.fill = space_.fill();
  report.copies_fill = space_.copies_fill();
  report.has_full_disk = space_.has_met_full_disk();
  report.keeps_copies = post_.keeps();
  report.pinned_bands = holdings_.bands_up_to_last(&Cell::is_pinned);
  report.retired_bands = holdings_.bands_up_to_last(&Cell::is_retired);
  report.expanding_us = expanding_us_;
  report.inventory = porter_.take_inventory();
  report.backlog_us = backlog_us();
  report.image_us = image_us_;
  report.usable_bytes = setup_.usable_bytes();
  report.ahead = holdings_.backlog_ahead();
  report.found = books_.inserted.total().count;
  report.expanded = effort_.expanded;
  report.waiting = report.ahead + holdings_.backlog();
  report.measured = batch_.measured();
  report.progress = batch_.progress();
  report.memory_bytes = memory_bytes() + disk_bytes();
  post_.describe(report);
  told_ = {.backlog_us = report.backlog_us};
  told_us_ = now_us_;
  has_news_ = has_traffic_ = false;
  links_.to(leader_, search::Lane::kControl).send(search::encode(Letter(std::move(report))));
}

}  // namespace ringcheck::cells

#include "stretch/owner/holdings.h"

#include <algorithm>
#include <utility>

#include "base/failed_check.h"

namespace ringcheck::stretch {
namespace {

constexpr int kEntryBatchesPerSlice = 8;
constexpr uint64_t kWorkPerState = 1024;  // A slice ends sooner if its states are dearer.
constexpr const char* kUnknownStretch = "an order names a stretch that its owner does not have";

}  // namespace

Holdings::Holdings(const search::MemberSetup& setup, Vault& vault, Effort& effort)
    : setup_(setup),
      vault_(vault),
      effort_(effort),
      store_(setup.shard_options()),
      steps_(setup),
      scout_(*setup.model, steps_) {}

Stock Holdings::reopen(search::Links& links) {
  links_ = &links;
  courier_ = std::make_unique<Courier>(setup_.config.self, vault_, links);
  closed_below_ = grants_ = 0;
  audits_.clear();
  reported_coverage_.clear();
  if (base_.outlet) base_.outlet->rewind();
  Stock stock{base_.totals, base_.milestone, {}};
  for (auto& [low, open] : open_) {
    open.stage = Stage::kLeftOver;
    open.has_all_entries = false;
    open.checkpoint.reset();
    open.stretch.reopen();
    open.outlet->rewind();
    stock.stretches.push_back({open.stretch.values, open.grant ? open.grant->milestone : std::nullopt});
  }
  return stock;
}

Account Holdings::Open::account() const {
  Account account = stretch.account();
  account.is_dry = account.is_dry && !has_work();
  return account;
}

void Holdings::break_off(const Open& open) {
  if (current_ == &open) steps_.abandon_batch();
  if (scout_.is_aimed_at(open.stretch.values)) scout_.stand_down();
}

// The stretch must not go on with a batch that its scout has begun.
void Holdings::forgo_seeds(Open& open) {
  if (std::exchange(open.needs_seeds, false) && scout_.is_aimed_at(open.stretch.values)) break_off(open);
}

void Holdings::drop_leftovers(const auto& is_dropped) {
  std::erase_if(open_, [&](const auto& entry) {
    const Open& open = entry.second;
    if (open.stage != Stage::kLeftOver || !is_dropped(open.stretch.values)) return false;
    break_off(open);
    return true;
  });
}

Holdings::Open& Holdings::open_at(Values values) {
  drop_leftovers([&](Values old) { return old != values && old.low < values.high && values.low < old.high; });
  Open& open = open_.try_emplace(values.low, values, steps_, store_, setup_).first->second;
  if (open.stretch.values != values) throw Setback{Setback::kFailedCheck, kUnknownStretch};
  open.stage = std::max(open.stage, Stage::kEntered);
  return open;
}

Outlet& Holdings::outlet_at(uint64_t line) {
  for (auto& [low, open] : open_) {
    if (open.stage >= Stage::kGranted && open.stretch.values.high == line) return *open.outlet;
  }
  if (!base_.outlet || base_.totals.line != line) throw Setback{Setback::kFailedCheck, kUnknownStretch};
  return *base_.outlet;
}

void Holdings::obey(const Grant& grant) {
  Open& open = open_at(grant.values);
  // One that is left over has had its seeds, or is still finding them.
  if (grant.scout_states == 0 || open.has_all_entries) {
    forgo_seeds(open);
  } else if (!open.grant) {
    open.needs_seeds = true;
  }
  effort_.stretches += open.grant ? 0 : 1;
  open.stage = Stage::kGranted;
  open.grant = grant;
  open.reported = {.low = grant.values.low};
  if (grant.values.low == 0) open.stretch.sow(setup_.model->initial_state());
  if (grant.checkpoint) open.checkpoint = Loading{{grant.values.low}, *grant.checkpoint};
  report_gap_us_ = grant.report_gap_us;
  ++grants_;
  effort_.is_large = effort_.is_large || grant.is_large;
}

void Holdings::obey(const Next& next) { outlet_at(next.values.low).connect(next); }

void Holdings::obey(const Close& close) {
  const auto found = open_.find(close.low);
  if (found == open_.end()) throw Setback{Setback::kFailedCheck, kUnknownStretch};
  Open& open = found->second;
  if (!open.account().is_dry) throw Setback{Setback::kFailedCheck, "a stretch was closed with work left"};
  audits_.push_back(open.stretch.audit());
  open.outlet->close();
  open.stage = Stage::kClosed;
  closed_below_ = open.stretch.values.high;
  was_paused_ = false;
}

void Holdings::obey(const Finalise& finalise) {
  const auto found =
      std::ranges::find(open_, Stage::kClosed, [](const auto& entry) { return entry.second.stage; });
  if (found == open_.end() || found->second.stretch.values.high != finalise.totals.line)
    throw Setback{Setback::kFailedCheck, kUnknownStretch};
  const Open& open = found->second;
  base_ = {finalise.totals, open.outlet, open.grant ? open.grant->milestone : std::nullopt};
  if (scout_.is_aimed_at(open.stretch.values)) scout_.stand_down();
  open_.erase(found);
}

void Holdings::obey(const Drop& drop) {
  drop_leftovers([&](Values old) { return old.low == drop.low; });
}

void Holdings::obey(const Save& /*save*/) {
  if (!base_.outlet) throw Setback{Setback::kFailedCheck, kUnknownStretch};
  courier_->save(base_.totals, base_.outlet);
}

bool Holdings::take_entries() {
  int batches = 0;
  const auto is_backed_up = [](const auto& entry) { return entry.second.stretch.is_backed_up(); };
  for (bool made_room = false; batches < kEntryBatchesPerSlice && !made_room; ++batches) {
    search::PeerLane* link = links_->ready(search::Lane::kLevels);
    if (link == nullptr || std::ranges::any_of(open_, is_backed_up)) break;
    made_room = store_.make_room();
    const auto entry = search::decode<std::pair<Values, ExitBatch>>(link->peek().value_or(""));
    link->pop();
    // Only the word that no more follow can come after the dealer has closed a stretch.
    const bool fits =
        entry && (entry->first.low < closed_below_ ? entry->second.records.empty()
                                                   : open_at(entry->first).stretch.enter(entry->second));
    if (!fits)
      throw Setback{Setback::kFailedCheck, "a stretch's entries are not the exits of the one before"};
    if (entry->first.low < closed_below_ || !entry->second.records.empty()) continue;
    // Seeds add nothing now, and a scout that is still far behind would hold up the whole proof.
    Open& open = open_.at(entry->first.low);
    open.has_all_entries = true;
    forgo_seeds(open);
  }
  return batches > 0;
}

void Holdings::load_checkpoint(Open& open, Loading& loading) {
  if (vault_.held().line > loading.place.line) return;  // The dealer starts again once it hears of that one.
  const auto enter = [&](const std::optional<ExitBatch>& batch) {
    if (batch && open.stretch.enter(*batch)) return;
    vault_.discard();
    throw Setback{Setback::kLostCheckpoint, "its checkpoint does not add up"};
  };
  const bool is_head = loading.place.index == 0;
  const std::optional<std::string> record = vault_.read(loading.place);
  if (!record) throw Setback{Setback::kLostCheckpoint, "its checkpoint cannot be read"};
  if (!is_head) enter(search::decode<ExitBatch>(*record));
  if (vault_.is_at_end(loading.place)) {
    enter(ExitBatch{loading.whole, {}});
    open.checkpoint.reset();
  }
}

void Holdings::scout_for(Open& open) {
  if (open.grant && !scout_.is_aimed_at(open.stretch.values))
    scout_.aim({open.grant->values, open.grant->scout_states, open.grant->milestone});
  open.stretch.sow(scout_.advance());
  open.needs_seeds = !scout_.is_done();
}

bool Holdings::settle() {
  for (auto& [low, open] : open_) {
    if (!open.stretch.settle()) continue;
    store_.make_room();
    return true;
  }
  return false;
}

// Only once nothing must be settled, so a stretch that has work has a queue.
bool Holdings::search() {
  if (!steps_.is_midway()) {
    const auto first = std::ranges::find_if(open_, [](const auto& entry) { return entry.second.has_work(); });
    if (first == open_.end()) return false;
    current_ = &first->second;
  }
  Open& open = *current_;
  if (open.checkpoint) {
    load_checkpoint(open, *open.checkpoint);
    store_.make_room();
    return true;
  }
  // Entries that overtook the grant may be midway.
  const bool scouts = open.needs_seeds && (!steps_.is_midway() || scout_.is_aimed_at(open.stretch.values));
  const uint64_t states = setup_.config.tuning.slice_states / 2 + 1;
  const uint64_t last_state = steps_.expanded + states;
  const uint64_t last_work = steps_.work + states * kWorkPerState;
  const uint64_t begun_us = setup_.now_us();
  uint64_t took_us = 0;
  // Making room ends the slice, as a disk may be slow. Nor is its time held against the member, since any
  // other would need it too.
  do {
    scouts ? scout_for(open) : open.stretch.expand();
    took_us = setup_.now_us() - begun_us;
  } while (!store_.make_room() && (scouts ? open.needs_seeds : open.stretch.has_queue()) &&
           !open.stretch.is_backed_up() && steps_.expanded < last_state && steps_.work < last_work);
  (scouts ? effort_.scouting_us : effort_.searching_us) += took_us;
  // One pause says nothing of a member's speed.
  const bool is_pause = took_us >= setup_.config.tuning.suspect_after_us / kBeatsPerSuspicion;
  if (!is_pause || std::exchange(was_paused_, true)) busy_us_ += took_us;
  return true;
}

// A batch goes once it is full or old, and sooner if its stretch has nothing else to do.
bool Holdings::pass_exits_on() {
  const uint64_t now_us = setup_.now_us();
  const uint64_t busy_gap_us = setup_.config.tuning.stretch_us / 16;
  const uint64_t dry_gap_us = std::min(report_gap_us_ / 4, busy_gap_us / 8);
  const bool idle = is_idle();
  for (auto& [low, open] : open_) {
    const uint64_t gap_us = idle ? 0 : open.has_work() ? busy_gap_us : dry_gap_us;
    if (!open.outlet->has_unsealed() || now_us - open.sealed_us < gap_us) continue;
    open.outlet->seal();
    open.sealed_us = now_us;
  }
  bool sent = base_.outlet && base_.outlet->send(*links_, setup_.config.self);
  for (auto& [low, open] : open_) sent = open.outlet->send(*links_, setup_.config.self) || sent;
  return sent;
}

bool Holdings::yields() const {
  return setup_.environment.yields_memory != nullptr && *setup_.environment.yields_memory;
}

bool Holdings::work() {
  bool worked = courier_->work();
  if (!yields()) {
    worked = take_entries() || worked;
    worked = settle() || search() || worked;
  }
  return pass_exits_on() || worked;
}

bool Holdings::is_idle() const {
  return !yields() &&
         std::ranges::none_of(open_, [](const auto& entry) { return entry.second.has_work(); }) &&
         links_->ready(search::Lane::kLevels) == nullptr;
}

bool Holdings::has_news() const {
  return !audits_.empty() ||
         std::ranges::any_of(open_, [](const auto& entry) { return entry.second.has_news(); });
}

void Holdings::report(Report& report) {
  report.base_line = base_.totals.line;
  report.grants = grants_;
  report.is_idle = is_idle();
  report.expanded = std::exchange(steps_.expanded, 0);
  report.work = std::exchange(steps_.work, 0);
  report.busy_us = std::exchange(busy_us_, 0);
  report.memory_bytes = memory_bytes();
  for (auto& [low, open] : open_) {
    if (open.has_news()) report.accounts.push_back(open.reported = open.account());
  }
  report.milestone = scout_.take_milestone();
  report.audits = std::exchange(audits_, {});
  if (!report.audits.empty() && steps_.coverage() != reported_coverage_) {
    report.coverage = reported_coverage_ = steps_.coverage();
  }
}

}  // namespace ringcheck::stretch

#include "search/tracer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr size_t kRecordsPerCall = 128;

// Stops counting once past `limit`.
uint32_t differing_bits(std::span<const uint64_t> left, std::span<const uint64_t> right, uint32_t limit) {
  uint32_t bits = 0;
  for (size_t word = 0; word < left.size() && bits <= limit; ++word) {
    bits += std::popcount(left[word] ^ right[word]);
  }
  return bits;
}

}  // namespace

Tracer::Tracer(Setting& setting, Exchange& exchange)
    : setting_(setting),
      context_(setting.context),
      exchange_(exchange),
      trail_(*context_.knowledge.ending->trail),
      expander_(context_.model->expander()) {
  choose_task();
}

void Tracer::choose_task() {
  context_.vitals.level = trail_.level;
  context_.shelf.drop_from(trail_.level);
  const std::optional<uint32_t> base = context_.shelf.last_level();
  if (trail_.level == 0 || base == trail_.level - 1) {
    return;
  }
  const Plan& plan = setting_.plan;
  if (!base && plan.logging && !(plan.tracing && plan.level == 0)) {
    setting_.paused = true;
    return;
  }
  start_search(base);
}

bool Tracer::work() {
  const bool worked = shard_ ? search() : scan();
  if (setting_.trouble ||
      !setting_.check(!exchange_.broken(), "what arrived in a level is not what was sent")) {
    return true;
  }
  const std::optional<RoundReport> all = exchange_.take_result();
  if (!all) {
    return worked;
  }
  next_encoded_ = 0;
  if (shard_) {
    close_search_round(*all);
  } else {
    close_scan_round(*all);
  }
  setting_.paused = setting_.paused || (all->orders & kPause) != 0;
  return true;
}

// The levels may fill half of what the shelf has left, so that a search between two of them has room too.
void Tracer::start_search(std::optional<uint32_t> base) {
  const uint64_t used_bytes = context_.shelf.bytes();
  shelf_room_bytes_ = std::max(used_bytes, (used_bytes + context_.config.memory_bytes / 2) / 2);
  shard_ = std::make_unique<Shard>(context_.model, setting_.plan.layout, context_.shard_options());
  shard_->set_routes(exchange_.routes(setting_.plan.owners));
  from_shelf_ = base.has_value();
  level_ = base_ = base.value_or(0);
  stride_ = 1;
  if (!from_shelf_) {
    shard_->seed();
    advance();
  }
}

bool Tracer::search() {
  const size_t unread = from_shelf_ ? context_.shelf.at(base_).size() - next_encoded_ : 0;
  const bool expands = (unread > 0 || shard_->unexpanded() > 0) && exchange_.has_credit();
  if (expands && unread > 0) {
    const std::optional<Tally> states = shard_->expand_encoded(context_.shelf.at(base_)[next_encoded_++]);
    report_.frontier += states.value_or(Tally{});
  } else if (expands) {
    shard_->expand(context_.config.tuning.slice_states);
  } else if (unread == 0 && shard_->unexpanded() == 0 && !exchange_.finished()) {
    report_.orders = context_.shelf.bytes() > shelf_room_bytes_ ? kThinShelf : 0U;
    exchange_.finish(std::exchange(report_, {}));
  }
  const bool pumped = exchange_.pump(shard_.get(), expands);
  setting_.check_memory(*shard_);
  return expands || pumped;
}

void Tracer::close_search_round(const RoundReport& all) {
  const Tally& row = context_.knowledge.ledger[level_].states;
  const bool from_log = from_shelf_ && setting_.plan.tracing && level_ == setting_.plan.level;
  if (!setting_.check(all.frontier == row || (all.frontier.count > row.count && !from_log),
                      "a level of the trace differs from its row in the ledger")) {
    return;
  }
  if ((all.orders & kThinShelf) != 0) {
    stride_ = std::min(2 * stride_, 1U << 30);
    context_.shelf.thin(base_, stride_);
  }
  const bool knows_floor = !std::exchange(from_shelf_, false);
  ++level_;
  advance();
  if (shard_ && knows_floor) {
    shard_->retire(all.min_progress);
  }
}

void Tracer::advance() {
  if (!setting_.check_memory(*shard_)) {
    return;
  }
  const LevelSummary summary = shard_->summary();
  shard_->advance();
  const bool last = level_ == trail_.level - 1;
  if (last || (level_ - base_) % stride_ == 0) {
    context_.shelf.keep(level_, *shard_, setting_.owned);
    shard_->set_memory_budget(context_.shard_options().memory_budget_bytes);
  }
  if (last) {
    shard_.reset();
  } else {
    report_ = {.frontier = summary.found, .min_progress = summary.min_progress};
  }
}

bool Tracer::scan() {
  const std::vector<std::string>& level = context_.shelf.at(trail_.level - 1);
  const size_t words = trail_.state.size();
  for (size_t scanned = 0; next_encoded_ < level.size(); ++next_encoded_) {
    if (scanned >= 4 * size_t{context_.config.tuning.slice_states}) {
      return true;
    }
    const auto states = decode_states(level[next_encoded_], words).value_or(std::vector<uint64_t>{});
    scan_states(states);
    scanned += states.size() / words;
    report_.frontier.count += states.size() / words;
  }
  if (!exchange_.finished()) {
    exchange_.finish(std::exchange(report_, {}));
  }
  return exchange_.pump(nullptr, false);
}

void Tracer::scan_states(std::span<const uint64_t> states) {
  const size_t words = trail_.state.size();
  std::optional<Predecessor>& best = report_.predecessor;
  std::vector<uint64_t> records;
  for (size_t at = 0; at < states.size(); at += words) {
    const std::span<const uint64_t> state = states.subspan(at, words);
    const uint32_t limit = best ? best->distance : reach_bits_;
    if (differing_bits(state, trail_.state, limit) <= limit) {
      records.insert(records.end(), state.begin(), state.end());
      records.push_back(0);
    }
    if (records.empty() || (records.size() < kRecordsPerCall * (words + 1) && at + words < states.size())) {
      continue;
    }
    for (const auto [index, step] : steps_to(*expander_, records, trail_.state)) {
      const auto found = std::span(records).subspan(index * (words + 1), words);
      Predecessor candidate{differing_bits(found, trail_.state, reach_bits_), {found.begin(), found.end()}};
      if (!best || candidate < *best) {
        best = std::move(candidate);
      }
    }
    records.clear();
  }
}

void Tracer::close_scan_round(const RoundReport& all) {
  if (!setting_.check(all.frontier.count >= context_.knowledge.ledger[trail_.level - 1].states.count,
                      "a level of the trace is shorter than its row in the ledger")) {
    return;
  }
  if (!all.predecessor) {
    setting_.check(reach_bits_ < 64 * trail_.state.size(), "a state of the trace has no predecessor");
    reach_bits_ *= 2;
    return;
  }
  std::vector<uint64_t> record = all.predecessor->state;
  record.push_back(0);
  const std::vector<Origin> steps = steps_to(*expander_, record, trail_.state);
  if (!setting_.check(!steps.empty(), "a predecessor has no step to the trace")) {
    return;
  }
  trail_.steps.push_back(std::ranges::min(steps, {}, &Origin::step).step);
  trail_.state = all.predecessor->state;
  --trail_.level;
  reach_bits_ = std::max(reach_bits_ - reach_bits_ / 8, all.predecessor->distance);
  choose_task();
}

}  // namespace ringcheck::search

#include "search/tracer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace ringcheck::search {
namespace {

// Changing any of these changes traces.
constexpr size_t kSeedBytes = size_t{2} << 20;
constexpr size_t kBeamBytes = size_t{16} << 20;
constexpr uint64_t kLeastStatesToTry = 1 << 16;

}  // namespace

Tracer::Tracer(Setting& setting, Exchange& exchange)
    : setting_(setting),
      context_(setting.context),
      exchange_(exchange),
      share_(*context_.share),
      trail_(*context_.knowledge.ending->trail) {}

// Nothing once a try would take more steps than searching again does.
std::optional<Tracer::Effort> Tracer::effort() const {
  constexpr auto kEfforts = std::to_array<Effort>({{16, 16},
                                                   {24, 64},
                                                   {32, 256},
                                                   {256, 64},
                                                   {48, 1024},
                                                   {64, 4096},
                                                   {2048, 256},
                                                   {96, 16384},
                                                   {32, 65536}});
  if (tries_ >= kEfforts.size()) {
    return std::nullopt;
  }
  const auto most_states = static_cast<uint32_t>(kBeamBytes / (8 * trail_.state.size()));
  const Effort effort{std::min(kEfforts[tries_].levels, trail_.level),
                      std::min(kEfforts[tries_].width, most_states)};
  const uint64_t states = context_.knowledge.ledger.states_before(trail_.level).count;
  const bool pays = uint64_t{effort.levels} * effort.width <= std::max(4 * states, kLeastStatesToTry);
  return pays ? std::optional(effort) : std::nullopt;
}

bool Tracer::work() {
  if (!exchange_.finished()) {
    if (run_beam() || (trail_.exact ? scan_whole_level() : !seeded_ && gather_seeds())) {
      return true;
    }
    exchange_.finish(std::exchange(report_, {}));
  }
  const bool pumped = exchange_.pump(nullptr, false);
  setting_.check(!exchange_.broken(), "what arrived in a level is not what was sent");
  std::optional<RoundReport> all = exchange_.take_result();
  if (!all) {
    return pumped;
  }
  setting_.paused = (all->orders & kPause) != 0;
  close_round(std::move(*all));
  return true;
}

bool Tracer::gather_seeds() {
  const Effort now = *effort();
  Seeds& seeds = report_.seeds;
  seeds.most = std::clamp<size_t>(kSeedBytes / (8 * trail_.state.size()) / now.levels, 1, now.width);
  const auto add = [&](uint32_t level, std::span<const uint64_t> state) {
    seeds.add(level, differing_bits(state, trail_.state), state);
  };
  if (next_ < share_.partitions.size()) {
    const uint32_t partition = share_.partitions[next_++];
    setting_.check(
        share_.recorder.samples.read(partition, std::max(trail_.level - now.levels, 1U), trail_.level, add),
        "a sample does not hold states");
    return true;
  }
  if (setting_.self == 0 && now.levels == trail_.level) {
    add(0, context_.model->initial_state());
  }
  return false;
}

bool Tracer::run_beam() {
  if (!beam_) {
    return false;
  }
  if (!beam_->work()) {
    if (std::optional<Hop> hop = beam_->hop(); hop && (!report_.hop || *hop < *report_.hop)) {
      report_.hop = std::move(hop);
    }
    beam_.reset();
  }
  return true;
}

// A beam of one level that has room for all its seeds finds their least predecessor.
bool Tracer::scan_whole_level() {
  const uint32_t level = trail_.level - 1;
  const std::vector<std::string>& parts = share_.whole_levels[level];
  const size_t words = trail_.state.size();
  auto states = reader_ ? reader_->next().value_or(std::span<const uint64_t>()) : std::span<const uint64_t>();
  if (states.empty()) {
    reader_.reset();
    if (next_ < parts.size()) {
      reader_.emplace(parts[next_++], words, words);
    }
    return reader_.has_value();
  }
  const auto width = static_cast<uint32_t>(states.size() / words);
  report_.frontier.count += width;
  Seeds seeds{width};
  for (; !states.empty(); states = states.subspan(words)) {
    const uint32_t distance = differing_bits(states.first(words), trail_.state);
    if (!report_.hop || distance <= report_.hop->from.distance) {
      seeds.add(level, distance, states.first(words));
    }
  }
  beam_.emplace(share_.shard.expander(), std::move(seeds), trail_.state, trail_.level, width);
  return true;
}

void Tracer::close_round(RoundReport all) {
  next_ = 0;
  if (trail_.exact) {
    const bool whole = all.frontier.count == context_.knowledge.ledger[trail_.level - 1].states.count;
    if (!setting_.check(whole, "the trace needs levels that were not kept", TroubleKind::kSearchAgain) ||
        !setting_.check(all.hop.has_value(), "a state of the trace has no predecessor")) {
      return;
    }
  } else if (seeded_ = !seeded_; seeded_) {
    if (setting_.plan.leader == context_.config.self) {
      beam_.emplace(share_.shard.expander(), std::move(all.seeds), trail_.state, trail_.level,
                    effort()->width);
    }
    return;
  }
  if (!all.hop) {
    ++tries_;
    trail_.exact = !effort();
  } else if (setting_.check(all.hop->steps.size() <= trail_.level, "a hop leads past the initial state")) {
    trail_.steps.insert(trail_.steps.end(), all.hop->steps.begin(), all.hop->steps.end());
    trail_.state = std::move(all.hop->from.state);
    context_.vitals.level = trail_.level -= all.hop->steps.size();
    tries_ = 0;
  }
}

}  // namespace ringcheck::search

#include "job/pilot.h"

#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <unordered_set>

#include "base/error.h"
#include "compiler/compile.h"
#include "compiler/narrow_first.h"
#include "compiler/profile/fullness.h"
#include "compiler/walk/dice.h"
#include "job/filling_runs.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

// For each kind of queue. It goes on for twice as long as it took that to grow last. Only a queue
// that keeps growing, by a place in so many steps, is followed past the most work.
constexpr uint64_t kLeastPilotWork = 20'000'000;
constexpr uint64_t kMostPilotWork = 200'000'000;
constexpr uint64_t kStepsPerPlace = 30;
constexpr uint32_t kMostPilotRuns = 300;
constexpr uint64_t kLeastPatience = 64;
constexpr uint32_t kLeastPilotRoom = 192;
constexpr uint32_t kDoubtfulPilotRoom = 1536;
constexpr uint32_t kFirstOldValues = 64;  // The code grows with them.
constexpr uint32_t kPilotRoomGrowth = 4;
// A search costs far more than the pilot if one of so many of its steps led to a new state.
constexpr uint64_t kStepsPerNewState = 4;

class PilotRuns {
 public:
  PilotRuns(const Model& model, uint64_t least_work)
      : model_(model),
        least_work_(least_work),
        expander_(model.expander()),
        initial_(model.initial_state().begin(), model.initial_state().end()) {}

  using Gauge = std::function<Fullness(const uint64_t*)>;

  // The most that runs can bring into one of the gauge's queues. Every other run goes on from the fullest
  // state so far.
  uint32_t fill(Gauge gauge) {
    filling_ = {std::move(gauge), initial_};
    for (uint32_t count = 0; count < kMostPilotRuns && has_work(); ++count)
      run(count % 2 == 0 ? initial_ : filling_.fullest, count == 0 ? UINT64_MAX : dice_.any_scale(1, 7));
    has_run_dry_ |= has_work();
    return filling_.most;
  }

  bool is_large() const { return !has_run_dry_ && seen_.size() * kStepsPerNewState > steps_; }
  bool met_violation() const { return met_violation_; }
  bool is_void() const { return expander_->coverage()[Points::kTooNarrow] != 0; }

 private:
  using Words = std::vector<uint64_t>;

  struct Filling {
    Gauge gauge;
    Words fullest;
    uint32_t most = 0;
    uint64_t steps = 0;
    uint64_t work = 0;
    uint64_t grew_at = 0;
  };

  bool has_work() const {
    const bool lacks_steps = filling_.steps < kStepsPerPlace * filling_.most;
    const uint64_t twice = std::max(2 * filling_.grew_at, least_work_);
    return !is_void() &&
           filling_.work < (lacks_steps ? std::max(twice, kMostPilotWork) : std::min(twice, kMostPilotWork));
  }

  // It ends a while after the queue last grew, or where each step leads back into it.
  void run(Words state, uint64_t fault_odds) {
    const uint64_t patience = kLeastPatience + filling_.steps / 2;
    passed_.clear();
    for (uint64_t idle = 0; idle < patience && has_work() && !state.empty(); ++idle, ++steps_) {
      ++filling_.steps;
      passed_.insert(hash_of_state(state));
      seen_.insert(hash_of_state(state));
      if (const uint32_t most = filling_.gauge(state.data()).most; most > filling_.most) {
        std::tie(filling_.most, filling_.fullest, filling_.grew_at) = std::tie(most, state, filling_.work);
        idle = 0;
      }
      state = fullest_after(state, dice_.one_in(fault_odds));
    }
  }

  Words fullest_after(const Words& state, bool wants_fault) {
    std::tuple<bool, uint32_t, uint64_t> best;
    Words next;
    finish_batch(*expander_, expander_->take_steps(state), [&](const Expansion& part) {
      filling_.work += part.work;
      met_violation_ |= !part.findings.empty();
      for (size_t at = 0; at < part.records.size(); at += state.size()) {
        const auto successor = part.records.subspan(at, state.size());
        const std::tuple score(spends_fault(model_, state.data(), successor.data()) == wants_fault,
                               filling_.gauge(successor.data()).sum, dice_.roll());
        if (score < best || passed_.contains(hash_of_state(successor))) continue;
        best = score;
        next.assign(successor.begin(), successor.end());
      }
    });
    return next;
  }

  static uint64_t hash_of_state(std::span<const uint64_t> state) {
    return XXH3_64bits(state.data(), state.size_bytes());
  }

  const Model& model_;
  const uint64_t least_work_;
  const std::unique_ptr<Expander> expander_;
  const Words initial_;
  walking::Dice dice_{0};
  Filling filling_;
  std::unordered_set<uint64_t> seen_;
  std::unordered_set<uint64_t> passed_;  // By this run.
  uint64_t steps_ = 0;
  bool has_run_dry_ = false;
  bool met_violation_ = false;
};

// A result warns of more receives than the default, so they are given only once a notice has waited for one.
bool lacks_receives(const DefaultBound& bound, const Bounds& raised) {
  return kind_of(bound.name) == kNoticesOfPair.name && bound.queue == Points::kNoticeQueue &&
         !bound.is_visible && std::ranges::any_of(raised, [&](const auto& other) {
           return family_of(other.first) == family_of(bound.name);
         });
}

// The elements of one declaration go together, since few runs make much use of a standby.
std::map<std::string, std::vector<DefaultBound>> gauged_bounds(const Program& written, const Bounds& raised) {
  std::map<std::string, std::vector<DefaultBound>> families;
  for (const DefaultBound& bound : default_bounds(written, with_bounds(written, raised))) {
    // Room for old values is dear to compile, so it is given only once a step has waited for it.
    if (bound.pair == kNone ? written.cpu != Cpu::kArm || raised.contains(bound.name)
                            : (bound.queue == Points::kPlacementQueue || lacks_receives(bound, raised)) &&
                                  !written.queue_pairs[bound.pair].has_pieces())
      families[family_of(bound.name)].push_back(bound);
  }
  return families;
}

uint32_t usual_pilot_room(const Program& written) { return std::max(5 * written.words / 2, kLeastPilotRoom); }

// Only deep send queues get the widths.
std::optional<Piloted> fly_with_room(const Program& written, const Bounds& raised, const QueueWidths& widths,
                                     uint32_t old_values = kFirstOldValues) {
  const auto families = gauged_bounds(written, raised);
  uint32_t ample = usual_pilot_room(written);
  for (const auto& [name, family] : families) ample = std::max(ample, kPilotRoomGrowth * family[0].value);
  Bounds room = raised;
  // Many long queues can be too wide for a state together.
  for (bool fits = false; !fits; ample /= 2) {
    for (const auto& [name, family] : families) {
      for (const DefaultBound& bound : family)
        room[bound.name] = std::min(ample, most_of(bound.name, bound.value));
    }
    if (written.cpu == Cpu::kArm && families.contains("stores")) room["stores"] = old_values;
    fits = ample < kDoubtfulPilotRoom || can_be_searched(written, room);
  }
  // A proof with marks, and the search by levels, need room for credits.
  Reductions reductions = careful(for_proof(kHasty)).without(Reduction::kEarlyCredits);
  for (EndId end = 0; end < written.ends(); ++end) {
    if (written.queue_pair_of(end).depth > widths.of(end) / kPilotRoomGrowth)
      reductions.widths.of(end) = widths.of(end);
  }
  const std::shared_ptr<const Model> model = compile(with_bounds(written, room), {reductions});
  if (model->initial_violation()) return Piloted();
  PilotRuns runs(*model, kLeastPilotWork);
  Bounds needed;
  for (const auto& [name, family] : families) {
    std::vector<uint32_t> pairs;
    for (const DefaultBound& bound : family) {
      if (bound.pair != kNone) pairs.push_back(bound.pair);
    }
    const bool gauges_notices = family[0].holds_notices();
    const uint32_t most = runs.fill([&](const uint64_t* state) {
      if (gauges_notices) return notices_in(*model, state, pairs);
      return pairs.empty() ? stores_in(*model, state) : unplaced_in(*model, state, pairs);
    });
    if (runs.is_void()) return {};
    const DefaultBound& least = *std::ranges::min_element(family, {}, &DefaultBound::value);
    const uint32_t enough = std::min(std::max(most + most / 4 + 2, kLeastRaisedBound), room[least.name]);
    // With much room, a search would never come to the wait at an endless bound.
    const bool is_much = enough > larger_value(least.name, least.value).value_or(0);
    if (is_much && is_endless(written, least.name)) return Piloted();
    if (most >= enough) {
      const uint32_t more = std::min(written.words, most_of(least.name, least.value));
      const bool has_more = least.pair == kNone && written.cpu == Cpu::kArm && more > old_values;
      return has_more ? fly_with_room(written, raised, widths, more) : Piloted();
    }
    for (const DefaultBound& bound : family) {
      if (most > std::max(bound.value, gauges_notices ? kLeastRaisedBound : 0)) needed[bound.name] = enough;
    }
  }
  return Piloted{needed, runs.is_large(), runs.met_violation()};
}

std::optional<QueueWidths> measure_within(const Program& program, Reductions reductions,
                                          const QueueWidths& widths, uint64_t least_work) {
  std::map<std::pair<std::string, uint32_t>, std::vector<EndId>> families;
  for (EndId end = 0; end < program.ends(); ++end) {
    if (reductions.widths.of(end) != 0)
      families[{family_of(program.queue_pair_of(end).name), end % 2}].push_back(end);
  }
  QueueWidths most;
  reductions.widths = widths;
  const auto model = compile(program, {reductions});
  if (model->initial_violation()) return most;
  const Model& native = model->for_runs();  // Its words come first in a state with marks.
  PilotRuns runs(*model, least_work);
  for (const auto& [name, family] : families) {
    const std::span<const EndId> ends = family;
    const uint32_t held = runs.fill([&](const uint64_t* state) { return entries_in(native, state, ends); });
    for (const EndId end : ends) most.of(end) = std::clamp<uint32_t>(held, most.of(end), UINT16_MAX);
  }
  return runs.is_void() ? std::nullopt : std::optional(most);
}

}  // namespace

Piloted fly_pilot(const Program& written, const Bounds& raised) {
  try {
    return narrow_first([&](const QueueWidths& widths) { return fly_with_room(written, raised, widths); },
                        usual_pilot_room(written));
  } catch (const InputError&) {
    return {};  // That much room passes a limit of the language.
  }
}

QueueWidths measure_queues(const Program& program, Reductions reductions, uint64_t states) {
  constexpr uint64_t kFewestStates = 500'000;
  constexpr uint64_t kWorkOfAState = 4;  // About a thousandth of what it takes to search.
  const uint64_t work = kWorkOfAState * std::clamp(states, kFewestStates, kLeastPilotWork / kWorkOfAState);
  constexpr uint32_t kTriedWidth = 128;
  try {
    return narrow_first(
        [&](const QueueWidths& widths) { return measure_within(program, reductions, widths, work); },
        kTriedWidth);
  } catch (const InputError&) {
    return {};  // A run passes a limit of the language, as the search will.
  }
}

}  // namespace ringcheck

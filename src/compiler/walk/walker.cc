#include "compiler/walk/walker.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "merge/lanes.h"

namespace ringcheck::walking {
namespace {

using namespace compiler;  // NOLINT(google-build-using-namespace)

constexpr size_t kBlockWords = 64;
constexpr size_t kSeenBuckets = 4096;
constexpr size_t kExploredBuckets = 32768;
constexpr uint64_t kVisits = 0xffff;
constexpr uint32_t kEarlyChoices = 4;
constexpr uint32_t kMostChoicesTried = 4;  // Of those of one action that are enabled.
constexpr uint64_t kWorkOfAStep = 60;
constexpr uint64_t kWorkOfACandidate = 8;

bool moves(int64_t status) { return status == kTaken || is_finding(status, true); }

}  // namespace

Walker::Walker(const NativeModel& model, uint32_t aim)
    : model_(model),
      actions_(model.table.actions),
      aim_(aim),
      lanes_(model.program, model.table),
      stepper_(model.table, model.state_words(), model.program.points.count),
      next_(model.state_words()),
      faults_(stepper_.candidates.size()),
      seen_(kSeenBuckets) {
  for (size_t action = 0; action < actions_.size(); ++action)
    faults_[action / 64] |= (is_fault(actions_[action].kind) ? uint64_t{1} : 0) << action % 64;
  std::ranges::copy(model.initial_coverage(), stepper_.coverage().begin());
}

uint32_t Walker::faults_offered(const Position& at) const {
  uint32_t count = 0;
  for (size_t word = 0; word < faults_.size(); ++word)
    count += std::popcount(at.candidates[word] & faults_[word]);
  return count;
}

bool Walker::has_hit_aim() { return std::exchange(stepper_.coverage()[aim_], 0) != 0; }

void Walker::scan(Position& at) {
  stepper_.kernel = &model_.kernel();
  at.flags = stepper_.scan(at.state.data());
  at.candidates = stepper_.candidates;
  if (aim_ == kNone) return;
  const bool is_dead_end = is_finding(at.flags, true);
  if (is_dead_end) std::ranges::fill(at.candidates, 0);
  at.flags = has_hit_aim() && !is_dead_end ? status_of(ViolationKind::kInvariant) : 0;
}

Position Walker::position_at(std::span<const uint64_t> state) {
  Position at{.state = {state.begin(), state.end()}};
  scan(at);
  return at;
}

Walk Walker::start(Position from, uint64_t seed) {
  Dice dice(seed);
  Schedule schedule(lanes_, dice);
  return branch({std::move(from), dice, std::move(schedule)}, dice.roll());
}

Walk Walker::branch(const Walk& trunk, uint64_t seed) {
  stepper_.count_work(trunk.at.state.size() + kWorkOfACandidate * lanes_.all.size());
  Walk walk{trunk.at, Dice(seed), trunk.schedule, mix(0, ++walks_)};
  ++visits(walk, walk.hash);
  return walk;
}

// A state may have 256 KiB, of which a step changes little. So its hash is a sum over blocks.
uint64_t Walker::hash_of_next(const Walk& walk) {
  uint64_t hash = walk.hash;
  for (size_t word = 0; word < next_.size(); word += kBlockWords) {
    const size_t bytes = std::min(kBlockWords, next_.size() - word) * sizeof(uint64_t);
    if (std::memcmp(&next_[word], &walk.at.state[word], bytes) == 0) continue;
    hash += mix(XXH3_64bits(&next_[word], bytes), word) - mix(XXH3_64bits(&walk.at.state[word], bytes), word);
    stepper_.count_work(bytes / 8);
  }
  return hash;
}

// The entries of earlier runs are the first to go, so they change nothing. The low bits of an entry count.
uint64_t& Walker::visits(const Walk& walk, uint64_t hash) {
  if (walk.explores) explored_.resize(kExploredBuckets);
  auto& bucket = walk.explores ? explored_[hash % kExploredBuckets] : seen_[hash % kSeenBuckets];
  const uint64_t key = (walk.explores ? hash : hash ^ walk.name) | kVisits;
  for (uint64_t& entry : bucket) {
    if ((entry | kVisits) == key) return entry;
  }
  bucket = {key - kVisits, bucket[0], bucket[1], bucket[2]};
  return bucket[0];
}

int64_t Walker::take(const Position& at, Choice choice) {
  const int64_t status = stepper_.take(choice.action, choice.choice, at.state.data(), next_.data());
  if (aim_ == kNone) return status;
  const bool hits = has_hit_aim() && is_enabled(status);
  if (is_finding(status, true)) return kAborted;
  return hits ? status_of(ViolationKind::kAssertion) : status;
}

// `status` is that of the last take().
Move Walker::arrive(Position& at, Choice choice, int64_t status) {
  const StepId step = step_id(actions_[choice.action].kind, actions_[choice.action].actor, choice.choice);
  if (status != kTaken) return {step, violation_of(status)};
  at.state.swap(next_);
  scan(at);
  return {step, at.violation()};
}

void Walker::rank(Walk& walk, bool wants_fault) {
  using enum Schedule::Taste;
  const Schedule::Taste taste = taste_ = walk.schedule.taste(walk.dice);
  uint64_t luck = walk.dice.roll() | 1U;
  ranked_.clear();
  for_each_candidate(walk.at.candidates, [&](uint32_t action) {
    const uint32_t lane = lanes_.of_action[action];
    if (lanes_.all[lane].is_fault && !wants_fault) return;
    luck *= 0x2545f4914f6cdd1d;
    const uint16_t tie = taste == kFirst ? ~action : taste == kLast ? action : luck >> 20U;
    ranked_.emplace_back(walk.schedule.score(lane, luck) * (UINT16_MAX + 1) + tie, action);
  });
  stepper_.count_work(kWorkOfAStep + kWorkOfACandidate * ranked_.size());
}

// At least 1, and at most `most`. An `any` can have millions, so it doubles and then bisects.
uint32_t Walker::count_choices(const Position& at, uint32_t action, uint32_t most) {
  const auto has = [&](uint32_t count) {
    return stepper_.has_next_choice(action, stepper_.take_keeping(action, actions_[action].choice + count - 1,
                                                                  at.state.data(), next_.data()));
  };
  uint32_t count = 1;
  while (2 * count <= most && has(2 * count)) count *= 2;
  for (uint32_t more = count / 2; more > 0; more /= 2)
    count += count + more <= most && has(count + more) ? more : 0;
  if (aim_ != kNone) has_hit_aim();  // A choice that was only tried must not count for the one that is taken.
  return count;
}

uint32_t Walker::first_choice(Walk& walk, uint32_t action) {
  using enum Schedule::Taste;
  const Schedule::Taste taste = taste_;
  if (!actions_[action].more_choices || taste == kFirst) return actions_[action].choice;
  const uint32_t count = count_choices(walk.at, action, taste == kEarly ? kEarlyChoices : kByIndex / 2);
  return actions_[action].choice + (taste == kLast ? count - 1 : walk.dice.below(count));
}

Move Walker::step(Walk& walk, bool wants_fault) {
  rank(walk, wants_fault);
  std::optional<Choice> back;  // One of the steps that lead back into the run.
  uint64_t backs = 0;
  uint64_t least = kVisits;
  const auto commit = [&](Choice choice, int64_t status, uint64_t hash) {
    walk.hash = hash;
    if (uint64_t& entry = visits(walk, hash); (entry & kVisits) < (walk.explores ? kVisits : 1)) ++entry;
    walk.schedule.took(lanes_.of_action[choice.action]);
    return arrive(walk.at, choice, status);
  };
  while (!ranked_.empty()) {
    std::iter_swap(std::ranges::max_element(ranked_), ranked_.end() - 1);
    const uint32_t action = ranked_.back().second;
    ranked_.pop_back();
    // It goes round the choices, from the one that it prefers.
    const uint32_t first = first_choice(walk, action);
    for (uint32_t choice = first, tried = 0; tried < kMostChoicesTried;) {
      const int64_t status = take(walk.at, {action, choice});
      const uint64_t hash = status == kTaken ? hash_of_next(walk) : walk.hash;
      const uint64_t times = status == kTaken ? visits(walk, hash) & kVisits : 0;
      if (moves(status) && times == 0) {
        walk.idle = 0;
        return commit({action, choice}, status, hash);
      }
      if (hash != walk.hash) {
        walk.schedule.spun(lanes_.of_action[action]);
        if (times < least) std::tie(least, backs) = std::pair(times, 0);
        if (times == least && walk.dice.one_in(++backs)) back = {action, choice};
      }
      walk.could_abort |= ends_run(status);
      tried += is_enabled(status) ? 1 : 0;
      const bool has_next = stepper_.has_next_choice(action, status);
      if (!has_next && choice < first) break;
      choice = has_next ? choice + 1 : actions_[action].choice;
      if (choice == first) break;
    }
  }
  if (!back) return {};
  ++walk.idle;
  const int64_t status = take(walk.at, *back);
  return commit(*back, status, hash_of_next(walk));
}

Move Walker::follow(Position& at, StepId step, bool loosely) {
  stepper_.kernel = &model_.kernel();
  const auto choice = static_cast<uint32_t>(step);
  ranked_.clear();
  for_each_candidate(at.candidates, [&](uint32_t index) {
    const Action& action = actions_[index];
    stepper_.count_work(1);
    if (action.kind != kind_of(step) || action.actor != actor_of(step)) return;
    if (action.choice == choice || (action.more_choices && action.choice < choice))
      ranked_.emplace(ranked_.begin(), choice, index);
    if (loosely && action.choice != choice) ranked_.emplace_back(action.choice, index);
  });
  for (const auto& [its_choice, action] : ranked_) {
    const Choice tried{action, static_cast<uint32_t>(its_choice)};
    if (const int64_t status = take(at, tried); moves(status)) return arrive(at, tried, status);
  }
  return {};
}

}  // namespace ringcheck::walking

#include "compiler/walk/schedule.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "language/families.h"

namespace ringcheck::walking {
namespace {

constexpr int64_t kSpan = 1 << 20;  // Of the priorities that are drawn.
// More arms than these on one line are those of a `when (i in ...)` over slots, and share a lane.
constexpr int64_t kMostArmsOfALine = 8;

// The line of its arm, and the arm that names its lane.
std::pair<uint32_t, uint32_t> arm_taken(const Program& program, const Action& action) {
  if (action.kind != ActionKind::kThread) return {};
  const std::vector<Instruction>& code = program.threads[action.actor].code;
  const auto& arms = code[action.pc].arms;
  const uint32_t arm = arm_of(action.choice);
  if (arms.size() < 2 || arm >= arms.size()) return {};
  const uint32_t line = code[arms[arm]].where.line;
  const auto is_on_line = [&](Pc pc) { return code[pc].where.line == line; };
  const bool shares = std::ranges::count_if(arms, is_on_line) > kMostArmsOfALine;
  return {line, shares ? 0 : arm};
}

}  // namespace

Lanes::Lanes(const Program& program, const ActionTable& table)
    : groups(program.threads.size() + program.ends() + 1) {
  using enum ActionKind;
  std::map<std::tuple<ActionKind, uint32_t, uint32_t, uint32_t>, uint32_t> numbers;
  std::map<std::string, uint32_t> families;
  for (const Action& action : table.actions) {
    const auto [line, arm] = arm_taken(program, action);
    const auto [number, is_new] = numbers.try_emplace({action.kind, action.actor, line, arm}, all.size());
    of_action.push_back(number->second);
    if (!is_new) continue;
    Lane lane{.kind = action.kind, .group = groups - 1, .line = line, .is_fault = is_fault(action.kind)};
    std::string family;
    if (is_of_thread(action.kind)) {
      lane.group = action.actor;
      family = family_of(program.threads[action.actor].name);
    } else if (!is_of_host(action.kind)) {
      lane.group = program.threads.size() + action.actor;
      family = family_of(program.queue_pair_of(action.actor).name) + (action.actor % 2 == 0 ? "<" : ">");
      lane.fails_end = lane.is_fault || is_time_out(action.kind);
      lane.is_leftover = !lane.fails_end && action.kind != kCompleteInError;
      lane.loses = action.kind == kVanish || action.kind == kLoseStale || action.kind == kDropAtomics;
    }
    lane.family = families.try_emplace(family, families.size()).first->second;
    all.push_back(lane);
  }
}

Schedule::Schedule(const Lanes& lanes, Dice& dice)
    : leftovers(dice.one_in(4) ? Leftovers::kAsUsual : Leftovers::kHeld),
      lanes_(&lanes),
      priorities_(lanes.all.size()),
      groups_(lanes.groups) {
  draw(dice);
}

void Schedule::draw(Dice& dice) {
  const bool by_family = dice.one_in(2);
  const bool has_quick_fabric = dice.below(5) < 2;
  const bool has_brisk_threads = dice.below(5) < 3;  // They hurry back to their `choose`.
  // Against a priority of its own for a lane, and for an arm.
  const uint64_t lane_odds = dice.one_of({1000, 12, 6, 3});
  const uint64_t arm_odds = dice.one_of({1000, 4, 2, 1});
  const uint32_t straggler = dice.one_in(4) ? dice.below(groups_.size()) : kNone;
  const auto level = [seed = dice.roll()](uint64_t purpose, uint64_t key) {
    return static_cast<int64_t>(mix(seed + purpose, key) % kSpan);
  };
  for (size_t index = 0; index < priorities_.size(); ++index) {
    const Lane& lane = lanes_->all[index];
    const bool is_thread = lane.kind == ActionKind::kThread;
    const uint64_t group = by_family ? lane.family : lane.group;
    const uint64_t key = group << 40U | uint64_t{lane.line} << 8U | static_cast<uint64_t>(lane.kind);
    int64_t priority = level(0, group);
    if (!is_thread && has_quick_fabric) priority = kSpan + priority / 8;
    if (is_thread && lane.line == 0 && has_brisk_threads && level(1, group) % 2 == 0)
      priority = std::max(priority, level(2, group));
    if (level(3, key) % (lane.line != 0 ? arm_odds : lane_odds) == 0)
      priority = level(4, key) * 5 / 4 - kSpan / 8;
    priority += level(5, by_family ? key : index) / 256;
    priorities_[index] = static_cast<int32_t>(priority - (lane.group == straggler ? kSpan : 0));
  }
  noise_ = dice.one_of<uint64_t>({0, 0, 0, kSpan / 128, kSpan / 4, 2 * kSpan});
  nap_ = dice.one_of({0, 8, 64, 64, 512, 512});
  using enum Taste;
  taste_ = dice.one_of({kFirst, kFirst, kEarly, kEarly, kAny, kLast});
  whim_odds_ = dice.one_of({3, 8, 64, 1 << 20});
  held_ = kNone;
}

void Schedule::change(Dice& dice) {
  if (dice.one_in(4)) {
    jolt(dice);
  } else if (steps_ == 0 || dice.one_in(2)) {
    draw(dice);
  } else if (dice.one_in(2)) {
    held_ = lanes_->all[last_].group;
  } else {
    priorities_[last_] = -static_cast<int32_t>(dice.below(kSpan));
  }
}

int64_t Schedule::score(uint32_t lane, uint64_t luck) const {
  const Lane& it = lanes_->all[lane];
  if (it.is_fault) return 64 * kSpan + static_cast<int64_t>(luck >> 48U);
  const Group& group = groups_[it.group];
  const bool jolts = steps_ < jolts_until_;
  int64_t score =
      (jolts ? 0 : priorities_[lane]) + static_cast<int64_t>((luck >> 32U) * (jolts ? kSpan : noise_) >> 32U);
  if (it.is_leftover && group.has_failed && leftovers != Leftovers::kAsUsual)
    score += (static_cast<int64_t>(leftovers) * 8 - (it.loses ? 2 : 0)) * kSpan;
  if (jolts) return score;
  if (it.kind == ActionKind::kThread && group.wakes_at > steps_) score -= 3 * kSpan;
  return it.group == held_ ? score - 4 * kSpan : score;
}

void Schedule::took(uint32_t lane) {
  const Lane& it = lanes_->all[lane];
  groups_[it.group].has_failed |= it.fails_end;
  if (it.group == held_) held_ = kNone;
  last_ = lane;
  ++steps_;
}

void Schedule::spun(uint32_t lane) {
  if (const Lane& it = lanes_->all[lane]; it.kind == ActionKind::kThread)
    groups_[it.group].wakes_at = steps_ + nap_;
}

}  // namespace ringcheck::walking

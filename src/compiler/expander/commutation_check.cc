#include "compiler/expander/commutation_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>

namespace ringcheck::compiler {
namespace {

// A step that meets a violation leads to the empty vector.
using States = std::set<std::vector<uint64_t>>;

States after(const ActionTable& table, Stepper& stepper, const States& from, uint32_t slot) {
  States to;
  std::vector<uint64_t> next(stepper.words);
  for (const std::vector<uint64_t>& state : from) {
    if (state.empty()) {
      to.insert(state);
      continue;
    }
    stepper.scan(state.data());
    stepper.for_each_candidate([&](uint32_t action) {
      if (table.actions[action].slot == slot) {
        stepper.take_all(
            action, state.data(), [&] { return next.data(); },
            [&](int64_t status, uint32_t) {
              if (!ends_run(status)) {
                to.insert(status == kTaken ? next : std::vector<uint64_t>());
              }
            });
      }
    });
  }
  return to;
}

std::string describe(const Action& action) {
  return fmt::format("(kind {}, actor {}, pc {}, choice {})", static_cast<int>(action.kind), action.actor,
                     static_cast<int>(action.pc), action.choice);
}

}  // namespace

void check_commutation(const ActionTable& table, Stepper& stepper, const uint64_t* state) {
  stepper.scan(state);
  std::map<uint32_t, States> by_slot;
  stepper.for_each_candidate([&](uint32_t action) {
    if (table.actions[action].slot != kNone) {
      by_slot[table.actions[action].slot];
    }
  });
  uint64_t enabled = 0;
  for (auto& [slot, successors] : by_slot) {
    successors = after(table, stepper, {{state, state + stepper.words}}, slot);
    if (successors.contains({})) {
      return;  // The search ends with this level.
    }
    enabled |= static_cast<uint64_t>(!successors.empty()) << slot;
  }
  for (const auto& [first, successors] : by_slot) {
    for (const std::vector<uint64_t>& successor : successors) {
      const uint64_t mask = stepper.skip_mask(first, table.skips[first], enabled, state, successor.data());
      for (const auto& [second, other_way] : by_slot) {
        if ((mask >> second & 1U) == 0) {
          continue;
        }
        const States skipped = after(table, stepper, {successor}, second);
        const States swapped = after(table, stepper, other_way, first);
        // Either can make dead, for good, all that the other would have let vanish, even by one choice only.
        const auto vanishes = [&](uint32_t slot) {
          return table.actions[table.in_slot[slot][0]].kind == ActionKind::kVanish;
        };
        States found = swapped;
        for (const std::vector<uint64_t>& each : other_way) {
          if (vanishes(first) && after(table, stepper, {each}, first).empty()) {
            found.insert(each);
          }
        }
        if (skipped.empty() ? !vanishes(second) || !swapped.contains(successor)
                            : !std::ranges::includes(found, skipped)) {
          throw std::logic_error(fmt::format("the actions {} and {} were taken to commute, but do not",
                                             describe(table.actions[table.in_slot[first][0]]),
                                             describe(table.actions[table.in_slot[second][0]])));
        }
      }
    }
  }
}

}  // namespace ringcheck::compiler

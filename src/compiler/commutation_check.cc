#include "compiler/commutation_check.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <stdexcept>

namespace ringcheck::compiler {
namespace {

// A step that meets a violation or aborts leads to the empty vector.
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
            [&](int64_t status, uint32_t) { to.insert(status == kTaken ? next : std::vector<uint64_t>()); });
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
  if ((stepper.scan(state) & kSourceAtRisk) != 0) {
    return;
  }
  std::map<uint32_t, States> enabled;
  stepper.for_each_candidate([&](uint32_t action) {
    if (table.actions[action].slot != kNone) {
      enabled[action];
    }
  });
  for (auto& [action, successors] : enabled) {
    successors = after(table, stepper, {{state, state + stepper.words}}, table.actions[action].slot);
    if (successors.contains({})) {
      return;  // The search ends with this level.
    }
  }
  for (const auto& [a, after_a] : enabled) {
    for (const auto& [b, after_b] : enabled) {
      const uint32_t slot_of_b = table.actions[b].slot;
      if (a < b && !after_a.empty() && !after_b.empty() && (table.commutes[a] >> slot_of_b & 1U) != 0 &&
          after(table, stepper, after_a, slot_of_b) !=
              after(table, stepper, after_b, table.actions[a].slot)) {
        throw std::logic_error(fmt::format("the actions {} and {} were taken to commute, but do not",
                                           describe(table.actions[a]), describe(table.actions[b])));
      }
    }
  }
}

}  // namespace ringcheck::compiler

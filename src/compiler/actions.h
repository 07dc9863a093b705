// The merged steps that a variant can have, and which of them commute.
//
// Pruning: a successor made by action a need not try an action b that is lower in a fixed order, was enabled
// in the parent, and commutes with a. No state is lost or found late: if the highest action that enters a
// state from the level before were skipped, swapping it with the action before would enter that state by a
// higher one. docs/merging.md says why only the first step of a merged step decides what it commutes with.
#pragma once

#include <span>
#include <vector>

#include "compiler/layout.h"
#include "merge/action.h"

namespace ringcheck::compiler {

inline constexpr uint32_t kSlots = 64;

struct Action {
  ActionKind kind = ActionKind::kThread;
  uint32_t actor = 0;
  Pc pc = kNone;  // Where the thread rests, for kThread.
  uint32_t choice = 0;
  bool more_choices = false;  // It also stands for each later choice.
  // Its bit in a skip mask, which actions that are never enabled together may share. With kNone it is never
  // skipped and causes no skipping.
  uint32_t slot = kNone;
  std::vector<size_t> changes;  // The components that it usually changes.
};

struct ActionTable {
  ActionTable(const Plan& plan, const Layout& layout);

  std::vector<Action> actions;
  std::vector<uint64_t>
      commutes;  // For each action, the slots whose every action commutes with its own slot's.
};

// An order on the actions, lowest first, and for each action the slots that it lets a successor skip.
struct PruningOrder {
  PruningOrder(const ActionTable& table, std::span<const Component> components,
               std::span<const uint64_t> projection);

  std::vector<uint32_t> actions;
  std::vector<uint64_t> prunes;
};

}  // namespace ringcheck::compiler

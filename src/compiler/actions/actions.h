// The merged steps that a variant can have.
#pragma once

#include <vector>

#include "compiler/layout/layout.h"
#include "merge/action.h"

namespace ringcheck::compiler {

// Only within a pull, under `srd` or `ud`: the rest of such a choice is the index of a piece or an item, and
// its step does not sort the placement queue.
inline constexpr uint32_t kByIndex = 1U << 24U;

struct Action {
  ActionKind kind = ActionKind::kThread;
  uint32_t actor = 0;
  Pc pc = kNone;  // Where the thread rests, for kThread.
  uint32_t choice = 0;
  bool more_choices = false;  // It also stands for each later choice.
};

struct ActionTable {
  ActionTable(const Plan& plan, const Layout& layout);

  std::vector<Action> actions;
};

std::vector<EndId> unreliable_ends_of_adapter(const Program& program, EndId end);

}  // namespace ringcheck::compiler

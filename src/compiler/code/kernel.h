// The native functions of one variant. Immutable, and they keep no state of their own, so threads may share
// them.
#pragma once

#include <vector>

#include "compiler/actions/actions.h"
#include "compiler/jit/native_module.h"

namespace ringcheck::compiler {

// What `scan` returns: these flags, and the Status of the invariants in the bits below them.
enum ScanFlag : uint16_t {
  kMayBeQuiet = 1 << 8,
  kDone = 1 << 9,
};

// The object file of a Kernel.
std::string write_kernel(const Plan& plan, const Layout& layout, const ActionTable& table, CodeEffort effort,
                         size_t most_instructions = kMostInstructions);

struct Kernel {
  Kernel(const ActionTable& table, std::unique_ptr<const NativeModule> code);

  std::unique_ptr<const NativeModule> module;

  // Takes a blank state to the initial one, and gives a Status.
  NativeFunction start;
  // Checks the state, and sets a bit of `other` for each action that may be enabled. Only those may be tried.
  NativeFunction scan;
  // For each action: writes to `state` what the choice in `argument` makes of `other`, and gives a Status.
  std::vector<NativeFunction> actions;
  NativeFunction shape_keys;  // See pull/shape_keys.h.
  // Like an action: tries the eager step at which the thread `argument` waits, for the sake of its note.
  NativeFunction resume;
  // Blanks the dead values of a state that has no eager step left. Gives kTaken or kSpilled.
  NativeFunction forget;
  // The messages delivered and the processes ended. In a variant with `progress`, kNothingOwed once those are
  // all.
  static constexpr int64_t kNothingOwed = -1;
  NativeFunction progress;
  NativeFunction can_be_cut;  // Whether the faults so far allow some end that a run can put off.
  NativeFunction owes_goal;  // Whether the goal `argument` is neither met nor exempt. For cycles, also any of
                             // fair_goals().
  NativeFunction check_finals;  // Gives a Status.
};

}  // namespace ringcheck::compiler

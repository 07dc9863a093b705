// Program -> Model: packs the state into bits and compiles the merged steps to native code.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "compiler/marks/trust.h"
#include "compiler/model.h"
#include "language/program.h"
#include "merge/reductions.h"

namespace ringcheck {

inline constexpr size_t kMaxStateBytes = 256 << 10;

struct CompileOptions {
  Reductions reductions;
  // Where the length is `any`: 0 at first, and one more after each false alarm. It changes no native code.
  uint32_t refinement = 0;
  std::optional<compiler::Scouted> marks;  // If marks apply and this is not given, compile() scouts for them.
};

// Throws InputError if a state of the program is wider than kMaxStateBytes, or if it has too many steps to
// analyse. Quick: it compiles nothing. Gives the words of a state.
size_t check_state_width(const Program& program);

// Those that a search would do without, and why. It throws as that does, and compiles nothing either.
std::vector<ReductionOff> reductions_off(const Program& program, Reductions reductions);

enum class CodeEffort : uint8_t { kQuickToCompile, kQuickToRun };

// An object file for this processor. It may take minutes and gigabytes. Throws InputError if it is far more.
std::string generate_code(const Program& program, Reductions reductions, CodeEffort effort);

// Stands in for generate_code() where that may take much time or memory, and may throw InputError.
using CodeSource = std::function<std::string(CodeEffort)>;

// Throws InputError as check_state_width does. The model does not refer to `program`. Thread-safe.
std::shared_ptr<const Model> compile(const Program& program, const CompileOptions& options = {},
                                     CodeSource source = {});

}  // namespace ringcheck

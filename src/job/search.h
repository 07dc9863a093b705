// One search that a plan asks for. Whoever runs it needs to know nothing else of the job. Thread-safe.
#pragma once

#include <memory>
#include <string>

#include "compiler/compile.h"
#include "report/verdict.h"
#include "search/outcome.h"

namespace ringcheck {

struct Search {
  enum class Aim : uint8_t {
    kDecide,   // A violation that it meets is the job's, so random runs may go on beside it.
    kProve,    // It can only show `safe`. Anything else is an alarm, which a later search looks into.
    kShorten,  // The job has a violation, and this looks for a shorter one.
  };

  std::shared_ptr<const Program> written;  // The job at one length, with the bounds that its text gives.
  Bounds raised;                           // The defaults that have larger values here.
  std::shared_ptr<const Program> program;  // `written` with those, or a part of that.
  uint32_t part = kNone;                   // Of independent_parts(), or else the whole.
  Engine engine = Engine::kFast;
  CompileOptions compile;
  SearchLimits limits;
  Aim aim = Aim::kDecide;
  // Only runs that sequence numbers allow count. If the fast engine ends at another, an errand searches
  // again.
  bool numbered = false;
  std::string name;  // As "MESSAGES=5 fabric.stores=8". It is empty for the variant as written.

  // Whether it needs no least depth, and so may take its states in any order.
  bool is_proof() const { return compile.reductions.is_for_proof(); }
};

}  // namespace ringcheck

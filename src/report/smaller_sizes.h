// What searches of a job's copies with smaller sizes have shown. None of it is a verdict. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/step_id.h"
#include "base/violation.h"
#include "language/smaller_sizes.h"

namespace ringcheck {

// Small steps that may have the same violation at the job's own sizes, if default bounds have this room.
struct LiftedRun {
  std::vector<StepId> path;
  std::map<std::string, uint32_t> room;
};

// Its trace has replayed, and it stands at those sizes.
struct SmallerViolation {
  Sizes sizes;
  ViolationKind kind = ViolationKind::kAssertion;
  uint64_t depth = 0;
  std::string message;
  std::vector<std::string> summary;
  std::optional<LiftedRun> lifted;
};

struct Survey {
  uint64_t states = 0;          // An estimate for the job's proof, or 0 if there is none.
  uint64_t work_per_state = 0;  // Likewise, as Expansion::work.
  std::vector<Sizes> clean;     // Whole searches at these met no violation.
  std::optional<SmallerViolation> violation;
  std::optional<SmallerViolation> near_wrap;  // Of a copy whose wide counters start there.
  std::string length;            // A parameter for many laps, which could be `any`. Or else it is empty.
  bool is_out_of_reach = false;  // The estimate is far beyond the job's limit of states.
  uint64_t runs = 0;             // Of the longest hunt at the job's own sizes that met no violation,
  std::vector<std::string> never_seen;  // and what they did not try.
  std::vector<std::string> untried;     // A sentence for each try that the job did without.
};

// As "`-D SLOTS=2 -D MESSAGES=5`".
std::string options_of_sizes(const nlohmann::json& sizes);

// The member `smaller_sizes` of a result, which may have a violation at the job's own sizes.
nlohmann::json survey_json(const Survey& survey, bool has_violation);

// The paragraphs that are worth telling while the job goes on.
std::vector<std::string> survey_news(const Survey& survey);

}  // namespace ringcheck

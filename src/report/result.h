// Writes a job's result: the JSON object of docs/results.md. These functions keep no state and are
// thread-safe.
//
// `job` and `user` are null, and `file` is the main file's name, for the caller to replace.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/time_limits.h"
#include "report/gist.h"
#include "report/result_text.h"
#include "report/verdict.h"

namespace ringcheck {

inline constexpr int kResultFormatVersion = 1;
inline constexpr const char* kMissedReason = "the search missed this violation, which is a bug in ringcheck";

struct Result {
  std::string json;   // One line.
  std::string trace;  // The trace file; empty if there is none.
  Gist gist;
};

nlohmann::json result_json(const JobVerdict& verdict, double seconds);
Result result_of(JobVerdict verdict, double seconds);

// What replaying a trace shows: its violation, and no counts. Throws ReplayError if it does not replay.
Result make_result(const Program& program, const Trace& trace);

// How far a job got before it was ended from outside.
struct Stopped {
  std::string reason;
  uint64_t states = 0;
  uint32_t depth = 0;
  double seconds = 0;
  uint32_t workers = 0;
  uint32_t recoveries = 0;
  std::vector<std::pair<uint32_t, uint64_t>> level_samples;  // Depth and width, by ascending depth.
  std::optional<FoundViolation> unreplayed;
  Cause cause = Cause::kStopped;
  bool in_proof = false;  // Its depth is then that of the searches before.
};

// The `reason` of a job that has reached that one of its limits.
std::string reason_at(Cause limit, const TimeLimits& limits);

// An `incomplete` result with all the keys, for a job that was cancelled or given up. The variant need not
// build.
Result make_result(const Variant& variant, const Stopped& stopped);
// The same in no time, with no `bounds` or `assumptions`, and with only the parameters that were set.
Result make_result_without_compiling(const Variant& variant, const Stopped& stopped);

// What is stored of a result that shows a violation while its job goes on: that, and what only a worker
// knows.
nlohmann::json early_violation(const nlohmann::json& result);

// As JobVerdict::fall_back_on(), for a stored result, and what the last gave.
void fall_back_on(nlohmann::json& result, nlohmann::json violation);

// The value of a violation's key.
nlohmann::json violation_json(const Violated& violation);

// The value of `params`: every parameter, as a number or as the name of an enum's value.
nlohmann::json params_json(const Program& program);
nlohmann::json param_json(const std::string& text);

// `text` and then the bounds, as "MESSAGES=5 fabric.stores=8".
std::string with_values_of(std::string text, const Bounds& bounds);

}  // namespace ringcheck

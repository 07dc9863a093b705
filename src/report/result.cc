#include "report/result.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/build_id.h"
#include "language/frontend.h"
#include "language/held_clocks.h"
#include "language/limits.h"
#include "language/sequences.h"
#include "language/tables/settings.h"
#include "reference/trace/trace.h"
#include "report/caveats.h"
#include "report/claims.h"
#include "report/grounds.h"
#include "report/profile.h"
#include "report/reductions.h"
#include "report/stored_result.h"
#include "shard/shard.h"

namespace ringcheck {
namespace {

using nlohmann::json;

constexpr std::array kEngineNames = {"fast", "reference", "reference-literal", "simulate", "replay"};
constexpr std::array kVerdictNames = {"safe", "violation", "incomplete"};
constexpr std::array kDoubtNames = {
    "", "not_searched_for", "undecided_hang", "default_bound", "first_cycle", "left_out_runs"};
const char* name_in(const auto& names, auto value) { return names.at(static_cast<size_t>(value)); }

// Every key, for a search that found nothing and says nothing.
json blank_result(const Variant& variant, Engine engine, double seconds) {
  json params = json::object();
  for (const auto& [name, value] : variant.defines) params[name] = param_json(value);
  json result = {{"format", kResultFormatVersion},
                 {"build", build_id()},
                 {"fabric_version", variant.fabric},
                 {"file", variant.files.empty() ? "" : variant.files[0].name},
                 {"params", params},
                 {"engine", name_in(kEngineNames, engine)},
                 {"method", engine == Engine::kSimulate ? "random" : "breadth-first"},
                 {"parts", 1},
                 {"state", "finished"},
                 {"verdict", "incomplete"},
                 {"seconds", std::round(seconds * 1000) / 1000},
                 {"workers", 1},
                 {"done_reached", false},
                 {"progress_reached", nullptr},
                 {"aborts_reached", false}};
  for (const char* key :
       {"job", "user", "reason", "cause", "digest", "fingerprint_bits", "violation", "bounds", "coverage"}) {
    result[key] = nullptr;
  }
  for (const char* key : {"states", "depth", "transitions", "recoveries", "collision_probability"})
    result[key] = 0;
  for (const char* key : {"levels", "assumptions", "caveats", "claims"}) result[key] = json::array();
  return result;
}

// The keys of `coverage`, and `waited`, that would differ if the unknown points were reached.
json unknown_keys(const json& result, const Program& program, std::vector<bool> reached,
                  std::span<const uint32_t> unknown) {
  json keys = json::array();
  if (unknown.empty()) return keys;
  for (const uint32_t point : unknown) reached[point] = true;
  const json coverage = coverage_json(program, reached, true);
  for (const auto& [key, value] : coverage.items()) {
    if (value != result.at("coverage").value(key, json())) keys.push_back(key);
  }
  if (bounds_json(program, reached) != result.at("bounds")) keys.push_back("waited");
  return keys;
}

void add_grounds(json& result, const Program& program, const std::vector<bool>& reached,
                 bool is_safe = false) {
  result["params"] = params_json(program);
  result["done_reached"] = static_cast<bool>(reached[Points::kDone]);
  if (program.has_progress) result["progress_reached"] = static_cast<bool>(reached[Points::kProgress]);
  result["aborts_reached"] = static_cast<bool>(reached[Points::kAborted]);
  result["claims"] = claims_of(program, is_safe ? &reached : nullptr);
  result["bounds"] = bounds_json(program, reached);
  result["assumptions"] = assumptions_json(program, reached);
}

json unreplayed_json(const FoundViolation& found) {
  json path = json::array();  // As strings: many readers of JSON lose bits of a 64-bit number.
  for (const StepId step : found.path) path.push_back(fmt::format("{:x}", step));
  return {{"kind", name_of(found.kind)}, {"depth", found.depth}, {"path", path}};
}

// The chance follows from the `states` that the result gives, whichever searches those are from.
void add_collisions(json& result, uint64_t further_states = 0) {
  result["collision_probability"] =
      collision_probability(result.at("states")) + collision_probability(further_states);
  result["fingerprint_bits"] = static_cast<double>(kFingerprintBits);
}

void add_counts(json& result, const JobVerdict& verdict) {
  const SearchOutcome& outcome = verdict.outcome;
  result.update({{"parts", outcome.parts},
                 {"states", outcome.states},
                 {"depth", outcome.depth},
                 {"workers", outcome.workers},
                 {"recoveries", outcome.recoveries}});
  if (verdict.reductions.is_for_proof()) result["method"] = "proof";
  if (outcome.parts > 1) result["method"] = "parts";
  if (verdict.engine == Engine::kFast)
    add_collisions(result,
                   (verdict.length ? verdict.length->fixed_states : 0) + verdict.cycle_states.value_or(0));
  if (!verdict.is_tallied) return;
  result.update({{"levels", levels_json(outcome.level_widths)}, {"transitions", outcome.transitions}});
  if (outcome.unordered) result.update({{"depth", nullptr}, {"levels", json::array()}});
  if (verdict.engine != Engine::kSimulate) result["digest"] = fmt::format("{:016x}", outcome.digest);
}

void add_violations(json& result, const JobVerdict& verdict) {
  if (verdict.outcome.violation) result["unreplayed"] = unreplayed_json(*verdict.outcome.violation);
  if (verdict.violations.empty()) return;
  result["violation"] = violation_json(verdict.violations[0]);
  // An early trace is stored without the rest of its result.
  const Violated& first = verdict.violations[0];
  const std::string with = with_values_of(
      first.length ? fmt::format("{}={}", verdict.length.value().parameter, *first.length) : "",
      first.raised);
  if (!with.empty()) result["violation"]["with"] = with;
  if (verdict.engine != Engine::kReference && verdict.engine != Engine::kLiteral) return;
  for (const Violated& violation : verdict.violations)
    result["violations"].push_back(violation_json(violation));
}

void add_unconfirmed(json& result, const JobVerdict& verdict) {
  if (verdict.unconfirmed.empty()) return;
  const auto is_unconfirmed = [&](uint32_t point) {
    return std::ranges::count(verdict.unconfirmed, point) != 0;
  };
  if (is_unconfirmed(Points::kDone)) result["done_reached"] = false;
  if (is_unconfirmed(Points::kProgress)) result["progress_reached"] = false;
  json& coverage = result["coverage"];
  coverage["unconfirmed"] = true;
  for (size_t index = 0; const Points::Goal& goal : verdict.program->points.goals) {
    json& cover = coverage["covers"][index++];
    if (is_unconfirmed(goal.point)) cover.update({{"reached", false}, {"possible", true}});
  }
}

void add_short_point(json& coverage, const Variant& variant, const ShortPoint& point) {
  json item = {{"file", variant.files.at(point.where.file).name}, {"line", point.where.line}};
  if (point.kind == ShortPoint::kCover) {
    coverage["covers"].push_back({{"name", point.name}, {"reached", point.reached}});
  } else if (point.kind == ShortPoint::kAssume) {
    item.update({{"held", point.reached}, {"cut", point.cut}});
    coverage["assumed"].push_back(item);
  } else {
    coverage["statements"] = coverage.at("statements").get<size_t>() + 1;
    item["column"] = point.where.column;
    if (!point.reached) coverage["unreached_statements"].push_back(item);
  }
}

void mark_as_possible(json& result, const std::vector<uint32_t>& covers) {
  for (const uint32_t cover : covers)
    result["coverage"]["covers"][cover].update({{"reached", false}, {"possible", true}});
}

// Each count in a record, with the bits that the other fields leave it.
json counts_in_records(const Program& program) {
  json counts;
  for (const Notation& record : program.notations) {
    for (const auto& [field, type] : record.fields) {
      if (type.sequence == kNone) continue;
      const auto tag_bits = std::bit_width(static_cast<uint64_t>(tags_of(record) - 1));
      counts[record.name + "." + field] = std::countr_zero(uint64_t{limits::kLongestLength}) - tag_bits;
    }
  }
  return counts;
}

void add_length(json& result, const JobVerdict& verdict, const LengthFacts& length) {
  result["length"] = {{"parameter", length.parameter},
                      {"from", length.from},
                      {"searched", length.searched ? json(*length.searched) : json()},
                      {"skipped", length.skipped}};
  if (json bits = counts_in_records(*verdict.program); !bits.empty()) result["length"]["bits"] = bits;
  if (!verdict.program->sequences.empty())
    result["method"] = verdict.outcome.parts > 1 ? "parts+forms" : "forms";
  for (const json phrase : length.assumptions) {
    if (std::ranges::count(result.at("assumptions"), phrase) == 0) result["assumptions"].push_back(phrase);
  }
  for (const std::string& claim : length.claims) result["claims"].push_back(claim);
  if (!verdict.is_tallied) return;
  mark_as_possible(result, length.possible_covers);
  for (const ShortPoint& point : length.short_points)
    add_short_point(result["coverage"], verdict.program->variant, point);
}

// A proof by induction has no states of its own.
void add_induction(json& result, const Induction& induction) {
  result["induction"] = induction_json(induction);
  if (!induction.is_proof()) return;
  result.update({{"method", kInductionMethod}, {"digest", nullptr}});
  add_collisions(result, induction.smaller_states);
  mark_as_possible(result, induction.possible_covers);
}

json larger_json(const LargerSearch& larger) {
  return {{"settings", larger.settings},
          {"verdict", name_in(kVerdictNames, larger.verdict)},
          {"kind", larger.kind ? json(name_of(*larger.kind)) : json()},
          {"clears", larger.clears}};
}

// Clauses to follow a reason.
std::string what_made_it_large(const JobVerdict& verdict) {
  std::string text;
  if (!verdict.raised.empty()) text += "; it needed " + with_values_of("", verdict.raised);
  if (verdict.profile && !verdict.profile->sources.empty())
    text += "; its first states come most from " + largest_sources(*verdict.profile);
  std::set<std::string> off;
  for (const ReductionOff& reduction : verdict.reductions_off) off.emplace(reduction.name);
  if (!off.empty()) text += "; all or part of it had to do without " + listed({off.begin(), off.end()});
  return text;
}

// Whether it has no verdict from a search that only an `abort` made take every step.
bool is_held_up_by_abort(const JobVerdict& verdict) {
  const Program& program = *verdict.program;
  const Cause cause = verdict.outcome.cause;
  const bool was_too_large = is_time_limit(cause) || cause == Cause::kStateLimit || cause == Cause::kNoRoom ||
                             cause == Cause::kMaybeStuck || cause == Cause::kNoProof;
  return verdict.is(Verdict::kIncomplete) && was_too_large && verdict.engine == Engine::kFast &&
         !verdict.reductions.is_off(Reduction::kEagerSteps) && !has_avoidable(program, Code::kCut) &&
         has_avoidable(program, Code::kAbort) &&
         (needs_of(program, verdict.reductions) & Preserved::kFairRuns) != 0;
}

json stopped_json(const Variant& variant, const Stopped& stopped) {
  json result = blank_result(variant, Engine::kFast, stopped.seconds);
  result.update({{"reason", stopped.reason},
                 {"cause", name_of(stopped.cause)},
                 {"states", stopped.states},
                 {"depth", stopped.depth},
                 {"workers", stopped.workers},
                 {"recoveries", stopped.recoveries},
                 {"level_samples", stopped.level_samples}});
  if (stopped.in_proof) result["method"] = "proof";
  add_collisions(result);
  if (stopped.unreplayed) result["unreplayed"] = unreplayed_json(*stopped.unreplayed);
  return result;
}

}  // namespace

json violation_json(const Violated& violation) {
  json object = {{"kind", name_of(violation.kind)},
                 {"depth", violation.depth},
                 {"minimal", violation.doubt == Violated::kNoDoubt},
                 {"message", violation.message},
                 {"file", violation.line == 0 ? json() : json(violation.file)},
                 {"line", violation.line == 0 ? json() : json(violation.line)},
                 {"summary", violation.summary}};
  if (violation.doubt != Violated::kNoDoubt) object["doubt"] = name_in(kDoubtNames, violation.doubt);
  return object;
}

std::string with_values_of(std::string text, const Bounds& bounds) {
  for (const auto& [name, value] : bounds)
    text += fmt::format("{}{}{}={}", text.empty() ? "" : " ", kSettingPrefix, name, value);
  return text;
}

std::string reason_at(Cause limit, const TimeLimits& limits) {
  if (limit == Cause::kFirstTrace) return "its first trace was all that was asked for";
  if (limit == Cause::kNotReached) return "it was not searched, since a smaller size was not proved";
  if (limit == Cause::kFinishBy) return "the clock reached its `finish_by`";
  return fmt::format("{} reached its time limit of {}", limits.spent_ms > 0 ? "its ladder" : "it",
                     duration_text(static_cast<double>(limits.max_ms) / 1000));
}

json param_json(const std::string& text) {
  int64_t number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  return error == std::errc() && stop == end ? json(number) : json(text);
}

json params_json(const Program& program) {
  json params = json::object();
  for (const auto& [name, value] : program.params) params[name] = param_json(value);
  return params;
}

json result_json(const JobVerdict& verdict, double seconds) {
  const Program& program = *verdict.program;
  if (verdict.is(Verdict::kSafe) && needs_cycle_search(verdict.job ? *verdict.job : program) &&
      !verdict.cycle_states) {
    JobVerdict unproved = verdict;
    unproved.withhold(Cause::kNoProof, "its fair cycles were not searched");
    return result_json(unproved, seconds);
  }
  const std::vector<bool> reached = verdict.reached();
  json result = blank_result(program.variant, verdict.engine, seconds);
  result["verdict"] = name_in(kVerdictNames, verdict.outcome.verdict);
  std::string reason = verdict.outcome.reason;
  if (is_time_limit(verdict.outcome.cause) && verdict.is(Verdict::kIncomplete))
    reason += what_made_it_large(verdict);
  if (is_held_up_by_abort(verdict)) {
    reason +=
        "; it took every step to tell if a run can put off an `abort`: if the real program is sure to come "
        "to it, write `fair abort`";
  }
  if (!reason.empty()) result["reason"] = reason;
  if (verdict.outcome.cause != Cause::kNone) result["cause"] = name_of(verdict.outcome.cause);
  add_counts(result, verdict);
  add_violations(result, verdict);
  add_grounds(result, program, reached, verdict.is(Verdict::kSafe));
  if (verdict.is_tallied) {
    result["coverage"] = coverage_json(program, reached, verdict.is(Verdict::kSafe));
    result["coverage"]["unknown"] = unknown_keys(result, program, reached, verdict.outcome.unknown_points);
    add_unconfirmed(result, verdict);
  }
  if (verdict.job) result["params"] = params_json(*verdict.job);
  if (!verdict.raised.empty()) result["raised"] = verdict.raised;
  if (verdict.length) add_length(result, verdict, *verdict.length);
  for (const LargerSearch& larger : verdict.larger) result["larger_bounds"].push_back(larger_json(larger));
  if (verdict.cycle_states) result["cycle_states"] = *verdict.cycle_states;
  if (verdict.survey) result["smaller_sizes"] = survey_json(*verdict.survey, !verdict.violations.empty());
  if (verdict.induction) add_induction(result, *verdict.induction);
  if (verdict.profile) result["profile"] = profile_json(*verdict.profile);
  add_reductions_off(result, verdict.reductions_off);
  result["caveats"] = caveats(result);
  return result;
}

const char* verdict_name(Verdict verdict) { return kVerdictNames.at(static_cast<size_t>(verdict)); }

Result result_of(JobVerdict verdict, double seconds) {
  std::string line = json_line(result_json(verdict, seconds));
  const uint64_t depth = verdict.violations.empty() ? 0 : verdict.violations.front().depth;
  const bool is_minimal =
      !verdict.violations.empty() && verdict.violations.front().doubt == Violated::kNoDoubt;
  const Gist gist{.verdict = verdict.outcome.verdict,
                  .states = verdict.outcome.states,
                  .violation_depth = depth,
                  .is_minimal = is_minimal,
                  .was_cut_short = is_for_want_of_means(verdict.outcome.cause)};
  return {std::move(line), std::move(verdict.trace), gist};
}

Result make_result(const Program& program, const Trace& trace) {
  json result = result_json({.program = std::make_shared<const Program>(program),
                             .outcome = {.verdict = Verdict::kViolation,
                                         .depth = static_cast<uint32_t>(trace.depth()),
                                         .workers = 1},
                             .engine = Engine::kReplay,
                             .is_tallied = false,
                             .violations = {violated_in(program, trace)}},
                            0);
  result["build"] = trace.build.empty() ? json() : json(trace.build);
  return {json_line(result),
          write_trace(trace),
          {.verdict = Verdict::kViolation, .violation_depth = trace.depth()}};
}

constexpr const char* kBeside = "beside";
constexpr std::array kKeysBesideEarlyViolation = {"smaller_sizes", "raised"};

json early_violation(const json& result) {
  json violation = result.at("violation");
  for (const char* key : kKeysBesideEarlyViolation) {
    if (result.contains(key)) violation[kBeside][key] = result.at(key);
  }
  return violation;
}

void fall_back_on(json& result, json violation) {
  if (verdict_in(result) == Verdict::kSafe)
    result.update({{"reason", kMissedReason}, {"cause", name_of(Cause::kMissed)}});
  result["verdict"] = "violation";
  for (const char* key : kKeysBesideEarlyViolation) {
    if (violation.contains(kBeside) && violation[kBeside].contains(key) && !result.contains(key))
      result[key] = violation[kBeside][key];
  }
  violation.erase(kBeside);
  result["violation"] = std::move(violation);
  result["caveats"] = caveats(result);
}

Result make_result_without_compiling(const Variant& variant, const Stopped& stopped) {
  return {.json = json_line(stopped_json(variant, stopped)),
          .gist = {.states = stopped.states, .not_reached = stopped.cause == Cause::kNotReached}};
}

Result make_result(const Variant& variant, const Stopped& stopped) {
  json result = stopped_json(variant, stopped);
  try {
    const Program program = build_program(variant);
    add_grounds(result, program, std::vector<bool>(program.points.count));
  } catch (const InputError& error) {
    result["error"] = error.what();
  }
  return {.json = json_line(result), .gist = {.states = stopped.states}};
}

}  // namespace ringcheck

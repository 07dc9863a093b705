#include "report/stored_result.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <regex>

namespace ringcheck {
namespace {

using nlohmann::json;

constexpr std::array kCauseNames = {"",
                                    "stopped",
                                    "max_states",
                                    "max_depth",
                                    "stop_point",
                                    "no_room",
                                    "bad_variant",
                                    "failed_check",
                                    "maybe_stuck",
                                    "left_out_runs",
                                    "default_bound",
                                    "no_proof",
                                    "no_trace",
                                    "rejected_trace",
                                    "missed",
                                    "max_time",
                                    "finish_by",
                                    "first_trace",
                                    "not_reached",
                                    "maybe_excused"};
static_assert(kCauseNames.size() == static_cast<size_t>(Cause::kMaybeExcused) + 1);

// Results before 0.5.0 have only a sentence.
Cause cause_in_old(const json& result) {
  static const std::array<std::pair<Cause, std::regex>, 8> kSentences = {{
      {Cause::kStateLimit, std::regex("^the search passed its limit of \\d+ states$")},
      {Cause::kDepthLimit, std::regex("^the search (passed|reached) its limit of depth \\d+$")},
      {Cause::kMaybeStuck, std::regex("^(the|a) search for progress ")},
      {Cause::kNoProof, std::regex("^no proof for every ")},
      {Cause::kDefaultBound, std::regex("^a default bound leaves it undecided: ")},
      {Cause::kBadVariant, std::regex("`any` .*has more than |^the loops around line \\d+ reach the limit ")},
      {Cause::kLeftOutRuns, std::regex("^no violation was found, but on Arm ")},
      {Cause::kMissed, std::regex("a bug in ringcheck$")},
  }};
  const json reason = result.value("reason", json());
  if (!reason.is_string()) return Cause::kNone;
  for (const auto& [cause, sentence] : kSentences) {
    if (!result.contains("level_samples") && std::regex_search(reason.get<std::string>(), sentence))
      return cause;
  }
  return Cause::kStopped;
}

Cause cause_in(const json& result) {
  const auto named = result.find("cause");
  if (named == result.end()) return cause_in_old(result);
  if (!named->is_string()) return Cause::kNone;
  const auto* name = std::ranges::find(kCauseNames, std::string_view(named->get_ref<const std::string&>()));
  return name == kCauseNames.end() ? Cause::kStopped : static_cast<Cause>(name - kCauseNames.begin());
}

std::string_view vacuity_of(const json& safe) {
  const json progress = safe.value("progress_reached", json());
  if (progress.is_boolean()) return progress == true ? "" : "no run makes progress";
  return safe.at("done_reached") == true ? "" : "no run finishes";
}

}  // namespace

std::string_view name_of(Cause cause) { return kCauseNames.at(static_cast<size_t>(cause)); }

json rung_json(const Rung& rung) {
  return {{"ladder", rung.ladder}, {"parameter", rung.parameter}, {"size", rung.size}, {"asked", rung.asked}};
}

std::optional<Verdict> verdict_in(const json& result) {
  for (const Verdict each : {Verdict::kSafe, Verdict::kViolation, Verdict::kIncomplete}) {
    if (result.value("verdict", json()) == verdict_name(each)) return each;
  }
  return std::nullopt;
}

StoredResult::StoredResult(const json& result) : verdict(verdict_in(result)), cause(cause_in(result)) {
  if (const auto place = result.find("rung"); place != result.end()) {
    rung = {place->at("ladder"), place->at("parameter"), place->at("size"), place->at("asked")};
    for (const auto& [name, value] : result.at("params").items())
      params[name] = value.is_string() ? value.get<std::string>() : value.dump();
  }
  if (verdict == Verdict::kViolation) {
    kind = result.at("violation").at("kind");
  }
  if (verdict != Verdict::kSafe) return;
  vacuity = vacuity_of(result);
  for (const json& cover : result.at("coverage").at("covers")) {
    if (!cover.at("reached")) missed_covers.push_back(cover.at("name"));
  }
}

}  // namespace ringcheck

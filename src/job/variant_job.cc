#include "job/variant_job.h"

#include <fmt/core.h>

#include <chrono>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/interruption.h"
#include "base/wire.h"
#include "job/larger_bounds.h"
#include "job/length/points.h"
#include "job/shared_reply.h"
#include "language/frontend.h"
#include "merge/parts.h"
#include "report/profile.h"
#include "search/outcome.h"

namespace ringcheck {
namespace {

struct CodeRequest {
  Variant variant;
  CodeEffort effort{};
  uint32_t part = kNone;  // Of independent_parts(), or else the whole.
  bool is_hasty = false;
};

struct CodeReply {
  std::string object;
  std::string refusal;
};

struct ReplayRequest {
  Variant variant;
  SearchOutcome outcome;
  double seconds = 0;
  bool is_hasty = false;
};

struct ProfileRequest {
  Variant variant;
};

struct SampleRequest {
  Variant variant;
  uint32_t depth = 0;
};

struct BoundsRequest {
  Variant variant;
  Bounds raised;
  LargerBounds larger;
};

using ChildRequest = std::variant<CodeRequest, ReplayRequest, ProfileRequest, SampleRequest, BoundsRequest>;

// For a job that had taken `seconds` at `start`.
double seconds_by_now(double seconds, std::chrono::steady_clock::time_point start) {
  const auto more_ms =
      std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() - start).count();
  return std::round(seconds * 1000 + static_cast<double>(more_ms)) / 1000;
}

std::string reply_to(const CodeRequest& request) {
  const Program whole = with_haste(build_program(request.variant), request.is_hasty);
  try {
    return wire::encode(CodeReply{
        .object = generate_code(request.part == kNone ? whole : independent_parts(whole).at(request.part),
                                request.effort)});
  } catch (const InputError& error) {
    return wire::encode(CodeReply{.refusal = error.what()});
  }
}

std::string reply_to(const ReplayRequest& request) {
  const auto start = std::chrono::steady_clock::now();
  Result result = make_result(with_haste(build_program(request.variant), request.is_hasty), request.outcome,
                              request.seconds);
  nlohmann::json json = parse_result(result.json);
  json["seconds"] = seconds_by_now(request.seconds, start);
  result.json = json_line(json);
  return wire::encode(result);
}

std::string reply_to(const ProfileRequest& request) {
  try {
    return json_line(profile_json(profile_states(with_haste(build_program(request.variant)))));
  } catch (const InputError&) {
    return json_line(nullptr);  // A step has passed a limit of the language.
  }
}

std::string reply_to(const SampleRequest& request) {
  return wire::encode(sample_points(build_program(request.variant), request.depth));
}

std::string reply_to(const BoundsRequest& request) {
  try {
    return json_line(search_with(request.variant, request.raised, request.larger));
  } catch (const InputError&) {
    return json_line(nullptr);
  } catch (const std::bad_alloc&) {
    return json_line(nullptr);
  }
}

// The searches of one job run the same code, so it is compiled once for all of them.
CodeSource code_from_child(const Program& program, uint32_t part, const ChildControl& control) {
  const auto code = [&](CodeEffort effort) {
    return SharedReply::to(
        "compiling the variant",
        wire::encode(ChildRequest(CodeRequest{program.variant, effort, part, program.is_hasty})));
  };
  return [quick = code(CodeEffort::kQuickToCompile), optimised = code(CodeEffort::kQuickToRun),
          control](CodeEffort effort) {
    // A search can do without optimised code, so that never waits long.
    const std::string bytes =
        effort == CodeEffort::kQuickToRun ? optimised->get({control.stop}) : quick->get(control);
    CodeReply reply = wire::decode<CodeReply>(bytes).value();
    if (!reply.refusal.empty()) throw InputError(reply.refusal);
    return std::move(reply.object);
  };
}

bool is_limit(const std::string& reason) {
  return reason.starts_with("the search passed its limit of ") ||
         reason.starts_with("the search reached its limit of ") ||
         reason.starts_with("the search needs more than ");
}

}  // namespace

std::shared_ptr<const Model> compile_job(const Program& program, const CompileOptions& options,
                                         const ChildControl& control, uint32_t part) {
  try {
    const Interruptible analysis(control.stop);
    return compile(program, options, code_from_child(program, part, control));
  } catch (const Interrupted&) {
    throw ChildFailed("analysing the variant was stopped");
  }
}

Result with_larger_bounds(Result result, const Variant& variant, const Bounds& raised,
                          const ChildControl& control) {
  const auto start = std::chrono::steady_clock::now();
  nlohmann::json json = parse_result(result.json);
  const std::vector<LargerBounds> searches = larger_bounds_to_try(json);
  if (searches.empty()) return result;
  for (const LargerBounds& larger : searches) {
    nlohmann::json found;
    try {
      const ChildRequest request = BoundsRequest{variant, raised, larger};
      found = nlohmann::json::parse(call_child("trying larger bounds", wire::encode(request), control));
    } catch (const ChildTooLarge&) {
      if (!control.alone) throw;  // It is tried again once the search has given back its memory.
      found = nullptr;            // The verdict does not rest on this search, and the caveat stays.
    } catch (const ChildFailed&) {
      if (!control.stop.stop_requested()) throw;  // A failing machine must not shape the result.
    }
    add_finding(json, larger, found);
  }
  json["seconds"] = seconds_by_now(json.at("seconds"), start);
  result.json = json_line(json);
  return result;
}

Result finish_job(const Program& program, const SearchOutcome& outcome, double seconds,
                  const ChildControl& control) {
  if (!outcome.violation) return make_result(program, outcome, seconds);
  const ChildRequest request = ReplayRequest{program.variant, outcome, seconds, program.is_hasty};
  return wire::decode<Result>(call_child("replaying it", wire::encode(request), control)).value();
}

Result unreplayed_result(const Program& program, SearchOutcome outcome, double seconds,
                         const ChildFailed& error) {
  outcome.verdict = Verdict::kIncomplete;
  outcome.reason = fmt::format("the search found a violation ({}) at depth {}, but {}",
                               name_of(outcome.violation->kind), outcome.violation->depth, error.what());
  outcome.violation.reset();
  return make_result(program, outcome, seconds);
}

nlohmann::json profile_job(const Variant& variant, const ChildControl& control) {
  const ChildRequest request = ProfileRequest{variant};
  return nlohmann::json::parse(call_child("sampling the states", wire::encode(request), control));
}

void explain_limit(Result& result, const Variant& variant, const ChildControl& control) {
  try {
    nlohmann::json json = parse_result(result.json);
    if (json.at("verdict") != "incomplete" || json.contains("length") || !is_limit(json.at("reason"))) return;
    json["profile"] = profile_job(variant, control);
    if (!json.at("profile").is_null()) result.json = json_line(json);
  } catch (const ChildTooLarge&) {
    if (!control.alone) throw;
  }
}

std::vector<uint8_t> sample_points_job(const Variant& variant, uint32_t depth, const ChildControl& control) {
  const ChildRequest request = SampleRequest{variant, depth};
  return wire::decode<std::vector<uint8_t>>(call_child("sampling runs", wire::encode(request), control))
      .value();
}

void test_children() {
  const Variant least{{{"test.ring", "fabric { } host h { mem x: 0..1; } process p on h { x = 1; }"}}};
  call_child("compiling a test variant", wire::encode(ChildRequest(CodeRequest{least})), {});
}

void serve_job_child() {
  serve_as_child([](std::string_view request) {
    return std::visit([](const auto& chosen) { return reply_to(chosen); },
                      wire::decode<ChildRequest>(request).value());
  });
}

}  // namespace ringcheck

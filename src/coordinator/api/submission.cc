#include "coordinator/api/submission.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/service_limits.h"
#include "compiler/compile.h"
#include "coordinator/api/http.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"
#include "language/excluded.h"
#include "language/frontend.h"
#include "language/tokens_text.h"
#include "net/secrets.h"
#include "report/result.h"
#include "report/weakenings.h"
#include "search/outcome.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr size_t kMaxTags = 16;
constexpr size_t kMaxTagBytes = 1024;
constexpr size_t kMaxErrorBytes = 64 << 10;
constexpr uint32_t kMaxGroupSize = 4096;

// A coordinator copies and parses them for each reader of the job. No variant can declare more than this, but
// a job that records an error could name any number.
void check_param_count(size_t count) {
  constexpr size_t kMaxParams = 100'000;
  if (count > kMaxParams)
    throw Refusal(kTooLarge,
                  fmt::format("a job may have up to {} parameters, and this has {}", kMaxParams, count));
}

std::map<std::string, std::string> read_tags(const json* tags) {
  if (tags == nullptr) return {};
  bool fit = tags->is_object() && tags->size() <= kMaxTags;
  for (const auto& tag : tags->items()) {
    fit = fit && tag.value().is_string() && tag.key().find(':') == std::string::npos &&
          tag.key().size() + tag.value().get_ref<const std::string&>().size() <= kMaxTagBytes;
  }
  if (!fit) {
    throw Refusal(kBadRequest,
                  fmt::format("`tags` must map up to {} names without a colon to strings, with {} bytes "
                              "at most for each pair",
                              kMaxTags, kMaxTagBytes));
  }
  return tags->get<std::map<std::string, std::string>>();
}

Variant read_variant(const json& object) {
  Variant variant = object.get<Variant>();
  const Fields fields(object, {"files", "defines"});
  for (const json& file : *fields.find("files")) const Fields known(file, {"name", "text"});
  return variant;
}

Fields job_fields(const json& object) {
  return {object,
          {"variant", "error", "file", "key", "max_states", "max_depth", "workers", "exhaustive", "reuse",
           "assumptions", "tags", "max_time", "finish_by", "trace", "rung"}};
}

int64_t read_ms(const Fields& fields, const char* name, int64_t most_ms) {
  const std::optional<double> seconds = fields.seconds(name);
  if (seconds && (*seconds == 0 || *seconds * 1000 > static_cast<double>(most_ms)))
    throw Refusal(kBadRequest,
                  fmt::format("`{}` must be over 0 and at most {} seconds", name, most_ms / 1000));
  return static_cast<int64_t>(std::ceil(seconds.value_or(0) * 1000));
}

TimeLimits read_time_limits(const Fields& fields) {
  constexpr int64_t kLatestMs = 100'000'000'000'000;  // A time in milliseconds is taken for a mistake.
  const json* trace = fields.find("trace");
  if (trace != nullptr && !(trace->is_string() && names_a_trace(trace->get<std::string>())))
    throw Refusal(kBadRequest, R"(`trace` must be "first", "short" or "shortest")");
  TimeLimits limits{.max_ms = read_ms(fields, "max_time", kLongestMaxTimeMs),
                    .finish_by_ms = read_ms(fields, "finish_by", kLatestMs)};
  if (trace != nullptr) limits.ask_for_trace(trace->get<std::string>());
  return limits;
}

// Its size is the parameter's value, so that no report can name a size that was not searched.
Rung read_rung(const json* object, const json& params) {
  if (object == nullptr) return {};
  const Fields fields(*object, {"ladder", "parameter", "size", "asked"});
  Rung rung{fields.text("ladder", 256).value_or(""), fields.text("parameter", 256).value_or(""),
            fields.count("size", 0, kLargestRung).value_or(0),
            fields.count("asked", 0, kLargestRung).value_or(0)};
  if (!rung || rung.size > rung.asked || params.value(rung.parameter, json()) != rung.size)
    throw Refusal(kBadRequest,
                  "a `rung` needs a `ladder`, and a `parameter` whose value is its `size`, up to `asked`");
  return rung;
}

// Its variant must have been read.
std::string file_of(const json& job) {
  return job_fields(job)
      .text("file", 4096)
      .value_or(job.at("variant").at("files").at(0).at("name").get<std::string>());
}

JobStore::NewJob check_job(const json& object, const std::string& user) {
  const Fields fields = job_fields(object);
  if (fields.find("variant") == nullptr) throw Refusal(kBadRequest, "a job needs a `variant`");
  Variant variant = read_variant(*fields.find("variant"));
  check_param_count(variant.defines.size());
  json result;
  json params;
  std::string tokens;
  const bool assumptions = fields.flag("assumptions").value_or(false);
  std::map<std::string, std::string> weakenings;
  if (const auto error = fields.text("error", kMaxErrorBytes)) {
    result = json::parse(make_result(variant, Stopped{.reason = "the variant does not compile"}).json);
    result["error"] = *error;
    params = result.at("params");
  } else {
    const Program program = build_program(variant);
    require_goal(program);
    check_state_width(program);
    params = params_json(program);
    tokens = content_hash(tokens_text(program));
    if (assumptions) weakenings = weakenings_of(program);
  }

  const SearchLimits defaults;
  const std::optional<uint64_t> max_depth = fields.count("max_depth", 1, UINT32_MAX);
  Submission job{.user = user,
                 .key = fields.text("key", 256).value_or(to_hex(net::random_bytes(12))),
                 .file = file_of(object),
                 .params = params.dump(),
                 .tags = read_tags(fields.find("tags")),
                 .max_states = fields.count("max_states", 1, UINT64_MAX).value_or(defaults.max_states),
                 .max_depth = static_cast<uint32_t>(max_depth.value_or(kUsualMaxDepth)),
                 .states_usual_depth = max_depth == kUsualMaxDepth,
                 .workers = static_cast<uint32_t>(fields.count("workers", 0, kMaxGroupSize).value_or(0)),
                 .exhaustive = fields.flag("exhaustive").value_or(false),
                 .reuse = fields.flag("reuse").value_or(true),
                 .assumptions = assumptions,
                 .weakenings = std::move(weakenings),
                 .time = read_time_limits(fields),
                 .rung = read_rung(fields.find("rung"), params)};
  return {std::move(job), std::move(variant), result.is_null() ? "" : json_line(result), tokens};
}

CheckedJobs check_jobs(const json& jobs, const std::string& user, bool is_sweep) {
  CheckedJobs checked;
  std::map<std::string, Refusal> first_excluded;  // By main file.
  for (size_t index = 0; index < jobs.size(); ++index) {
    try {
      checked.jobs.push_back(check_job(jobs[index], user));
    } catch (const Excluded& error) {
      if (!is_sweep) throw Refusal(kBadVariant, error.what(), index);
      checked.skipped.push_back(index);
      first_excluded.try_emplace(file_of(jobs[index]), kBadVariant, error.what(), index);
    } catch (const InputError& error) {
      throw Refusal(kBadVariant, error.what(), index);
    } catch (const Refusal& refusal) {
      throw Refusal(refusal.kind, refusal.what(), index);
    }
  }
  for (const JobStore::NewJob& job : checked.jobs) first_excluded.erase(job.submission.file);
  if (!first_excluded.empty()) throw Refusal(first_excluded.begin()->second);
  return checked;
}

}  // namespace

bool is_large(const CheckedJobs& checked) {
  uint64_t bytes = 0;
  for (const auto& [job, variant, result, tokens] : checked.jobs) {
    bytes += result.size() + (1 + job.weakenings.size()) * (memory_of(job) + memory_of(variant.defines));
    for (const auto& file : variant.files) bytes += file.name.size() + file.text.size();
  }
  return bytes > kSmallSubmissionBytes;
}

std::optional<std::string> named_user(const Fields& fields, const Caller& caller) {
  std::optional<std::string> user = fields.text("user", 1024);
  if (user) check_user_name(*user);
  if (user && !caller.admin() && *user != caller.user) {
    throw Refusal(kForbidden, fmt::format("this is {}'s token, and cannot act for {}", caller.user, *user));
  }
  return user;
}

std::string submitting_user(const Fields& fields, const Caller& caller) {
  std::optional<std::string> user = named_user(fields, caller);
  if (!user && caller.admin()) user = fields.text("login", 1024);
  if (user) check_user_name(*user);
  return user.value_or(caller.user);
}

CheckedJobs read_submission(const std::string& body, const Caller& caller) {
  const json object = parse_body(body, kMaxBodyBytes, kMaxBodyValues);
  const Fields fields(object, {"user", "login", "jobs", "sweep"});
  const std::string user = submitting_user(fields, caller);
  return check_jobs(fields.list("jobs", kMaxJobsInRequest), user, fields.flag("sweep").value_or(false));
}

}  // namespace ringcheck::coordinator

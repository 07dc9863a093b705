#include "coordinator/store/results.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coordinator/store/record_text.h"
#include "report/result.h"
#include "report/stored_result.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

// Null if there is no trace, or it does not replay, or not within a coordinator's limits.
json replayed_result(const Compiling& compiling, const std::optional<std::string>& text) {
  constexpr size_t kMaxReplayedBytes = 8 << 20;
  try {
    if (!text || text->size() > kMaxReplayedBytes) return nullptr;
    return json::parse(compiling.result(*text));
  } catch (const InputError&) {
    return nullptr;
  }
}

// Null unless the blob is lost, since a verdict may be late but must not change.
json stand_in(const Blobs& blobs, const Compiling& compiling, const Job& job, const std::string& unreadable) {
  if (!blobs.is_lost(unreadable)) return nullptr;
  const std::string trace = job.trace();
  json result = replayed_result(compiling, trace.empty() ? std::nullopt : blobs.try_load(trace));
  if (result.is_null() && !trace.empty() && blobs.was_unreadable(trace) && !blobs.is_lost(trace))
    return nullptr;
  const std::string reason =
      fmt::format("it ended as `{}`, but its result is damaged on all three coordinators; submit it again",
                  job.ending->verdict);
  if (result.is_null()) result = bare_result(job.submission, reason);
  result.update({{"reason", reason},
                 {"cause", name_of(Cause::kStopped)},
                 {"states", job.ending->states},
                 {"damaged", true}});
  return result;
}

json result_of(const Blobs& blobs, const Compiling& compiling, const Job& job,
               const std::optional<std::string>& stored, bool with_levels) {
  if (!stored) return stand_in(blobs, compiling, job, job.ending->result);
  json result = parse_result(*stored);
  if (!with_levels && result.contains("levels")) result["levels"] = json::array();
  // Its scheduler could not read the early trace, or was of a release that has none.
  if (job.early && verdict_in(result) != Verdict::kViolation &&
      !add_early_violation(blobs, compiling, *job.early, result))
    return stand_in(blobs, compiling, job, job.early->violation);
  return result;
}

}  // namespace

std::string without_params(std::string result) {
  RecordReader reader(result);
  if (!reader.take('{')) return result;
  for (; !reader.take('}'); reader.take(',')) {
    const bool found = reader.skip_key() == "params";
    const std::string_view value = reader.skip();
    if (found) return result.replace(value.data() - result.data(), value.size(), "{}");
  }
  return result;
}

json bare_result(const Submission& job, const std::string& reason) {
  const Variant variant{{{job.file, ""}}, {}};
  return json::parse(make_result_without_compiling(variant, {.reason = reason}).json);
}

bool add_early_violation(const Blobs& blobs, const Compiling& compiling, const EarlyTrace& early,
                         json& result) {
  const std::optional<std::string> violation = blobs.try_load(early.violation);
  const std::optional<std::string> trace = blobs.try_load(early.trace);
  const json replayed = violation ? json() : replayed_result(compiling, trace);
  if (!violation && replayed.is_null()) return false;
  const bool was_safe = verdict_in(result) == Verdict::kSafe;
  fall_back_on(result, violation ? json::parse(*violation) : replayed.at("violation"));

  const auto is_wanted = [](int, json::parse_event_t event, const json& key) {
    return event != json::parse_event_t::key || key == "build" || key == "fabric";
  };
  const json file = trace ? json::parse(*trace, is_wanted, false) : json();
  if (!file.contains("build") || file.at("build") == result.value("build", json())) return true;
  if (was_safe) {
    result["cause"] = name_of(Cause::kStopped);
    result["reason"] = fmt::format(
        "another build showed this violation, and a later search on version {} of the fabric found none; "
        "submit "
        "it again for the present build's verdict",
        result.value("fabric_version", kFirstFabric));
  }
  result.update({{"build", file.at("build")}, {"fabric_version", file.at("fabric")}});
  return true;
}

void read_results(const Blobs& blobs, const Compiling& compiling, const std::vector<Job>& jobs,
                  const std::function<void(size_t place, json stored)>& visit, bool with_levels) {
  std::vector<std::string> names;
  std::vector<size_t> places;
  for (size_t place = 0; place < jobs.size(); ++place) {
    const Job& job = jobs[place];
    if (!job.ending && !job.early) continue;
    names.push_back(job.ending ? job.ending->result : job.early->violation);
    places.push_back(place);
  }
  size_t next = 0;
  json shared;  // The last result, if the next job has it too. A cancelled sweep has one for all.
  blobs.load_each(names, [&](size_t i, const std::optional<std::string>& stored) {
    while (next < places[i]) visit(next++, nullptr);
    const Job& job = jobs[next];
    json result = std::exchange(shared, nullptr);
    if (result.is_null() || job.early) {
      result = job.ending ? result_of(blobs, compiling, job, stored, with_levels)
                          : json::parse(stored.value_or("null"));
    }
    if (stored && !job.early && i + 1 < names.size() && names[i + 1] == names[i]) shared = result;
    visit(next++, std::move(result));
  });
  while (next < jobs.size()) visit(next++, nullptr);
}

}  // namespace ringcheck::coordinator

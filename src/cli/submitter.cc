#include "cli/submitter.h"

#include <fmt/core.h>

#include "base/service_limits.h"
#include "cli/jobs.h"
#include "cli/terminal.h"
#include "report/result.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

std::span<const json> first_batch(std::span<const json> entries, size_t most) {
  size_t count = 0;
  for (size_t bytes = 0; count < std::min(entries.size(), most); ++count) {
    bytes += json_line(entries[count]).size();
    if (count > 0 && bytes > kMostEntryBytesARequest) break;
  }
  return entries.first(count);
}

json jobs_in(const json& answer, size_t count) {
  if (answer.contains("jobs") && answer.at("jobs").size() == count) return answer.at("jobs");
  ApiError error(ExitStatus::kRefused, "The answer to the submission is not the API's.");
  error.fate_unknown = true;
  throw ApiError(error);
}

}  // namespace

std::optional<RefusedEntry> Submitter::submit(std::span<const json> entries,
                                              const std::function<void(const json& job)>& saved) {
  while (!entries.empty()) {
    const std::span<const json> batch = first_batch(entries, most_entries_);
    json request = identity_json(user_);
    request["jobs"] = std::vector(batch.begin(), batch.end());
    try {
      const json jobs = jobs_in(client_.post("/jobs", request), batch.size());
      for (const json& entry : batch) doubtful_keys_.erase(entry.at("key").get<std::string>());
      std::ranges::for_each(jobs, saved);
      entries = entries.subspan(batch.size());
    } catch (const ApiError& error) {
      if (error.fate_unknown) {
        for (const json& entry : batch) doubtful_keys_.insert(entry.at("key").get<std::string>());
      }
      if (error.index) return blame(request.at("jobs").at(*error.index), error);
      if (error.code != "too_large") throw;
      if (batch.size() == 1) return blame(batch[0], error);
      most_entries_ = batch.size() / 2;
    }
  }
  return std::nullopt;
}

// Coordinators of two releases can differ on a variant, but not on whose a key is.
RefusedEntry Submitter::blame(const json& entry, const ApiError& error) {
  const std::string key = entry.at("key");
  if (error.code == "key_conflict") doubtful_keys_.erase(key);
  // This is no part of the reason, which may be saved under its hash, and so must be the same in a retry.
  if (doubtful_keys_.contains(key)) {
    print_note(fmt::format(
        "A job was refused. An earlier try got no answer, and may have saved it with the key {}.", key));
  }
  return {entry, error.code, error.what()};
}

}  // namespace ringcheck::cli

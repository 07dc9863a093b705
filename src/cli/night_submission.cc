#include "cli/night_submission.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/night_entries.h"
#include "cli/nights.h"
#include "cli/origin.h"
#include "cli/submitter.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

class NightSubmission {
 public:
  NightSubmission(Client& client, NightToSubmit night)
      : client_(client),
        night_(std::move(night)),
        filters_(NightScope{night_.manifest, owner_of_jobs(client, night_.user)}.filters(night_.night)),
        build_(client.get("/cluster").at("build")) {
    for (const json& job : list_jobs(client, filters_, UINT64_MAX).jobs) keep(job);
    std::ranges::for_each(night_.entries, [this](json& entry) { pass_over_other_builds(entry); });
  }

  Jobs submit() {
    do {
      record();
    } while (!submit_missing());
    note_namesakes(list_runs(client_, filters_));
    Jobs jobs;
    for (const json& entry : night_.entries) jobs.push_back(saved_.at(entry.at("key")));
    std::ranges::sort(jobs, {}, id_of);
    return jobs;
  }

 private:
  void keep(const json& job) { saved_[job.at("key")] = job; }

  void pass_over_other_builds(json& entry) const {
    const std::string key = entry.at("key");
    for (auto job = saved_.find(key); job != saved_.end() && job->second.value("build", build_) != build_;
         job = saved_.find(entry.at("key"))) {
      entry["key"] = fmt::format("{}/again-{}", key, id_of(job->second));
    }
  }

  // The cluster refuses a record that was made before another was saved. So a request that is held up
  // overturns no later run, unless its own run is still there to send it again.
  void record() {
    json request = identity_json(night_.user);
    request.update({{"manifest", night_.manifest}, {"night", night_.night}, {"origin", night_.origin}});
    for (const json& entry : night_.entries)
      request["keys"][entry.at("tags").at(kEntryTag).get<std::string>()] = entry.at("key");
    for (;;) {
      const std::vector<RunState> runs = list_runs(client_, filters_);
      request["after"] = runs.empty() ? 0 : runs[0].records;
      try {
        client_.post("/runs", request);
        return;
      } catch (const ApiError& error) {
        if (error.code != "overtaken") throw;
      }
    }
  }

  // False if the cluster refused an entry. An error has then taken its place, which is yet to be recorded.
  bool submit_missing() {
    Submitter submitter(client_, night_.user);
    std::map<std::string, std::string> refusals;  // By key.
    for (;;) {
      std::vector<json> missing;
      std::ranges::copy_if(night_.entries, std::back_inserter(missing), [&](const json& entry) {
        return !saved_.contains(entry.at("key")) && !refusals.contains(entry.at("key"));
      });
      const std::optional<RefusedEntry> refused =
          submitter.submit(missing, [this](const json& job) { keep(job); });
      if (!refused) break;
      if (refused->entry.contains("error"))
        throw InputError("error: the cluster refused to record a variant that does not compile");
      refusals[refused->entry.at("key")] = refused->why;
    }
    for (json& entry : night_.entries) {
      const auto refusal = refusals.find(entry.at("key"));
      if (refusal == refusals.end()) continue;
      entry = error_entry(entry.at("file"), entry.at("variant").at("defines"), entry, refusal->second);
      pass_over_other_builds(entry);
    }
    return refusals.empty();
  }

  Client& client_;
  NightToSubmit night_;
  const std::string filters_;
  const std::string build_;
  std::map<std::string, json> saved_;  // The run's jobs, by key.
};

}  // namespace

Jobs submit_night(Client& client, NightToSubmit night) {
  const std::string advice = fmt::format(
      "This run could not make sure that the night is all saved. Run the same command with --night {0} to "
      "resume. `ringcheck report {1} --night {0}` shows what the cluster has.",
      night.night, night.manifest);
  try {
    return NightSubmission(client, std::move(night)).submit();
  } catch (const ApiError& error) {
    // An earlier run may have saved all of it, and so may a request that got no answer.
    throw CommandError(error.status, fmt::format("{}\n{}", error.what(), advice));
  }
}

}  // namespace ringcheck::cli

#include "coordinator/store/records.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "base/service_limits.h"
#include "coordinator/common/encoding.h"
#include "coordinator/etcd/etcd_client.h"

namespace ringcheck {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerIdentity, name, id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TimeLimits, max_ms, finish_by_ms, first_trace)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rung, ladder, parameter, size, asked)
}  // namespace ringcheck

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Submission, job, user, key, file, text, text_bytes, defines,
                                                params, tags, max_states, max_depth, workers, exhaustive,
                                                reuse, identity, submitted_ms, night, assumptions, weakenings,
                                                weakens, meaning, build, time, rung)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedResult, job, verdict, states, result, trace, build,
                                                reused_from, finished_ms, weakened, cut_short, other_text,
                                                weakenings, searched_by, attempt, elapsed_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WorkerRevocation, name, ids, undo, at_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EarlyTrace, job, depth, violation, trace)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunRecord, id, user, run, origin, keys, at_ms, night)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cancellation, job, user)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tenure, token, coordinator, process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Revocation, user, before_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Restore, at_ms, asked_ms, gives_up)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Change, submissions, endings, cancellations, tenures,
                                                revocations, restores, early_traces, runs, revoked_workers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEntry, id, previous, change)

namespace {

constexpr int kFormatOfOldestPeer = 2;
constexpr int kNewestFormat = 3;

}  // namespace

uint64_t memory_of(const std::map<std::string, std::string>& pairs) {
  constexpr uint64_t kPairBytes = 128;
  uint64_t bytes = 0;
  for (const auto& [name, value] : pairs) bytes += kPairBytes + name.size() + value.size();
  return bytes;
}

uint64_t memory_of(const Submission& job) {
  constexpr uint64_t kJobBytes = 1600;
  return kJobBytes + 2 * (job.user.size() + job.key.size()) + job.file.size() + job.params.size() +
         2 * job.rung.ladder.size() + job.rung.parameter.size() + memory_of(job.defines) +
         memory_of(job.tags) + memory_of(job.weakenings);
}

SavedResult reused_by(JobId job, SavedResult ending) {
  ending.reused_from = std::exchange(ending.job, job);
  ending.weakened.clear();
  ending.weakenings.clear();
  ending.attempt = 0;
  ending.elapsed_ms = 0;
  return ending;
}

std::vector<std::string> blobs_named_by(const Change& change) {
  std::vector<std::string> names;
  names.reserve(change.submissions.size());
  for (const Submission& job : change.submissions) names.push_back(job.text);
  for (const EarlyTrace& early : change.early_traces)
    names.insert(names.end(), {early.violation, early.trace});
  for (const SavedResult& ending : change.endings) names.insert(names.end(), {ending.result, ending.trace});
  std::erase(names, "");
  return names;
}

std::optional<std::string> encode_entry(const LogEntry& entry) {
  nlohmann::json json = entry;
  json["format"] = entry.release == kOldestPeer ? kFormatOfOldestPeer : kNewestFormat;
  json["release"] = entry.release;
  if (entry.lost) json["lost"] = true;
  const std::string text = json.dump();
  if (text.size() > kMaxExpandedEntryBytes) return std::nullopt;
  std::string bytes = compress(text);
  if (bytes.size() > kMaxTransactionBytes) return std::nullopt;
  return bytes;
}

// An entry's keys are sorted, so all but `change` are at its end.
std::optional<EntryHead> head_of_entry(const std::string& bytes) {
  const std::string text = try_expand(bytes).value_or("");
  const size_t start = text.rfind(R"("format":)");
  if (start == std::string::npos) return std::nullopt;
  const auto head = nlohmann::json::parse('{' + text.substr(start), nullptr, false);
  if (!head.contains("id") || !head.contains("previous")) return std::nullopt;
  return EntryHead{head.at("id"), head.at("previous"), text.size()};
}

bool is_entry(const std::string& bytes, uint64_t id) {
  const std::optional<EntryHead> head = head_of_entry(bytes);
  return head && head->id == id;
}

LogEntry decode_entry(const std::string& bytes) {
  const auto json = nlohmann::json::parse(expand(bytes));
  if (json.at("format") > kNewestFormat) {
    die(fmt::format("the job log is in format {}, and this program reads up to format {}",
                    json.at("format").dump(), kNewestFormat));
  }
  const Release release = json.value("release", kOldestPeer);
  if (release > own_release()) {
    die(fmt::format("the job log is in use by ringcheck {}, and this is {}; upgrade this coordinator",
                    fmt::join(release, "."), fmt::join(own_release(), ".")));
  }
  LogEntry entry = json;
  entry.release = release;
  entry.lost = json.value("lost", false);
  return entry;
}

std::string night_of(int64_t time_ms) {
  std::tm time = fmt::localtime(static_cast<std::time_t>(time_ms / 1000));
  if (time.tm_hour < 12) --time.tm_mday;
  timegm(&time);  // Carries a day 0 into the month before.
  return fmt::format("{:%Y-%m-%d}", time);
}

}  // namespace ringcheck::coordinator

#include "coordinator/store/records.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "base/service_limits.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/zone.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/store/record_text.h"
#include "search/outcome.h"

namespace ringcheck {
RINGCHECK_RECORD(WorkerIdentity, name, id, former)
RINGCHECK_RECORD(TimeLimits, max_ms, finish_by_ms, first_trace, shortest_trace)
RINGCHECK_RECORD(Rung, ladder, parameter, size, asked)
}  // namespace ringcheck

namespace ringcheck::coordinator {

RINGCHECK_RECORD(Submission, job, user, key, file, text, text_bytes, defines, params, tags, max_states,
                 max_depth, workers, exhaustive, reuse, identity, submitted_ms, night, assumptions,
                 weakenings, weakens, meaning, build, time, rung, states_usual_depth)
RINGCHECK_RECORD(SavedResult, job, verdict, states, result, trace, build, reused_from, finished_ms, weakened,
                 cut_short, other_text, weakenings, searched_by, attempt, elapsed_ms, not_reached)
RINGCHECK_RECORD(WorkerRevocation, name, ids, undo, at_ms)
RINGCHECK_RECORD(EarlyTrace, job, depth, violation, trace)
RINGCHECK_RECORD(RunRecord, id, user, run, origin, keys, at_ms, night)
RINGCHECK_RECORD(Cancellation, job, user)
RINGCHECK_RECORD(Tenure, token, coordinator, process, list_key)
RINGCHECK_RECORD(Revocation, user, before_ms)
RINGCHECK_RECORD(Restore, at_ms, asked_ms, gives_up)
RINGCHECK_RECORD(Change, submissions, endings, cancellations, tenures, revocations, restores, early_traces,
                 runs, revoked_workers, utc_offset_s)
RINGCHECK_RECORD(LogEntry, change)

// The keys of an entry that follow `change`, in every format.
struct EntryTail {
  int format = 0;
  uint64_t id = 0;
  bool lost = false;
  uint64_t previous = 0;
  std::vector<Release::value_type> release;
};
RINGCHECK_RECORD(EntryTail, format, id, lost, previous, release)

namespace {

constexpr int kFormatOfUnnamedRelease = 2;
constexpr int kNewestFormat = 3;
constexpr std::string_view kEntryStart = R"({"change":)";

EntryTail tail_of_entry(const std::string& text) {
  const std::string object = '{' + text.substr(std::min(text.rfind(R"("format":)"), text.size()));
  EntryTail tail;
  RecordReader(object).read(tail);
  return tail;
}

}  // namespace

uint64_t memory_of(const std::map<std::string, std::string>& pairs) {
  constexpr uint64_t kPairBytes = 128;
  uint64_t bytes = 0;
  for (const auto& [name, value] : pairs) bytes += kPairBytes + name.size() + value.size();
  return bytes;
}

SharedPairs::SharedPairs(Pairs pairs) : memory_bytes_(memory_of(pairs)) {
  if (!pairs.empty()) pairs_ = std::make_shared<const Pairs>(std::move(pairs));
}

const SharedPairs::Pairs& SharedPairs::pairs() const {
  static const Pairs kNone;
  return pairs_ ? *pairs_ : kNone;
}

uint64_t memory_of(const Submission& job) {
  constexpr uint64_t kJobBytes = 1600;
  return kJobBytes + 2 * (job.user.size() + job.key.size()) + job.file.size() + job.params.size() +
         2 * job.rung.ladder.size() + job.rung.parameter.size() + job.defines.memory_bytes() +
         memory_of(job.tags) + memory_of(job.weakenings);
}

uint32_t stated_depth(const Submission& job) {
  return job.max_depth != kUsualMaxDepth || job.states_usual_depth ? job.max_depth : 0;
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
  nlohmann::json tail = {
      {"format", entry.release == kUnnamedRelease ? kFormatOfUnnamedRelease : kNewestFormat},
      {"id", entry.id},
      {"previous", entry.previous},
      {"release", entry.release}};
  if (entry.lost) tail["lost"] = true;
  RecordWriter writer{std::string(kEntryStart)};
  writer.write(entry.change);
  const std::string text = std::move(writer.text) + ',' + tail.dump().substr(1);
  if (text.size() > kMaxExpandedEntryBytes) return std::nullopt;
  std::string bytes = compress(text);
  if (bytes.size() > kMaxTransactionBytes) return std::nullopt;
  return bytes;
}

std::optional<EntryHead> head_of_entry(const std::string& bytes) {
  try {
    const std::string text = expand(bytes);
    if (!text.starts_with(kEntryStart)) return std::nullopt;
    const EntryTail tail = tail_of_entry(text);
    return EntryHead{tail.id, tail.previous, text.size()};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

bool is_entry(const std::string& bytes, uint64_t id) {
  const std::optional<EntryHead> head = head_of_entry(bytes);
  return head && head->id == id;
}

LogEntry decode_entry(const std::string& bytes) {
  const std::string text = expand(bytes);
  const EntryTail tail = tail_of_entry(text);
  if (tail.format > kNewestFormat) {
    die(fmt::format("the job log is in format {}, and this program reads up to format {}", tail.format,
                    kNewestFormat));
  }
  Release release = kUnnamedRelease;
  if (tail.release.size() == release.size()) std::ranges::copy(tail.release, release.begin());
  if (release > own_release()) {
    die(fmt::format("the job log is in use by ringcheck {}, and this is {}; upgrade this coordinator",
                    fmt::join(release, "."), fmt::join(own_release(), ".")));
  }
  LogEntry entry{.id = tail.id, .previous = tail.previous, .release = release, .lost = tail.lost};
  RecordReader(text).read(entry);
  return entry;
}

std::optional<Change> change_of_strange_entry(const std::string& bytes, uint64_t most_bytes) {
  try {
    const std::string text = expand(bytes, most_bytes);
    LogEntry entry;
    RecordReader(text).read(entry);
    return std::move(entry.change);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

std::string night_of(int64_t time_ms) {
  std::tm time = time_in_zone(time_ms);
  if (time.tm_hour < 12) --time.tm_mday;
  timegm(&time);  // Carries a day 0 into the month before.
  return fmt::format("{:%Y-%m-%d}", time);
}

}  // namespace ringcheck::coordinator

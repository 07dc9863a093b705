#include "coordinator/store/records.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Submission, job, user, key, file, text, text_bytes, defines,
                                                params, tags, max_states, max_depth, workers, exhaustive,
                                                reuse, identity, submitted_ms, night, assumptions, weakenings,
                                                weakens, meaning)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedResult, job, verdict, states, result, trace, build,
                                                reused_from, finished_ms, weakened, cut_short, other_text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EarlyTrace, job, depth, violation, trace)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cancellation, job, user)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tenure, token, coordinator, process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Revocation, user, before_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Restore, at_ms, asked_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Change, submissions, endings, cancellations, tenures,
                                                revocations, restores, early_traces)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEntry, id, previous, change)

std::string encode_entry(const LogEntry& entry) {
  nlohmann::json json = entry;
  json["format"] = kStoreFormat;
  return compress(json.dump());
}

std::optional<LogEntry> decode_entry(const std::string& bytes) {
  const auto json = nlohmann::json::parse(try_expand(bytes).value_or(""), nullptr, false);
  if (!json.contains("previous")) return std::nullopt;
  if (json.at("format") != kStoreFormat) {
    die(fmt::format("the job log is in format {}, and this program reads format {}", json.at("format").dump(),
                    kStoreFormat));
  }
  return json.get<LogEntry>();
}

std::string night_of(int64_t time_ms) {
  std::tm time = fmt::localtime(static_cast<std::time_t>(time_ms / 1000));
  if (time.tm_hour < 12) --time.tm_mday;
  timegm(&time);  // Carries a day 0 into the month before.
  return fmt::format("{:%Y-%m-%d}", time);
}

}  // namespace ringcheck::coordinator

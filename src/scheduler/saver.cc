#include "scheduler/saver.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/compression.h"
#include "base/service_limits.h"
#include "scheduler/searches.h"

namespace ringcheck {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Reach, states, depth)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WorkerIdentity, name, id, former)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fit, members, partitions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerTime, seconds, idle_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActivityTimes, us)
}  // namespace ringcheck

namespace ringcheck::fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Shortage, room_bytes, least_memory_bytes, held_bytes,
                                                last_worker)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Strike, cause, worker, why, times, serial, until_ms,
                                                needed_bytes, process, in_a_row)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Strikes, list)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    JobNote, large, admitted, group_size, peak_need, too_few, best_levels, best_traced, crashes, strikes,
    recoveries, served_ms, elapsed_ms, stage, identity, peak_bytes, cramped_bytes, shortages, troubled_ms,
    finding, found, of_part, had_cells, spent_ms, earlier_bytes, whole, attempt, searched_by, names_digests,
    fit, walk, turn_ms, searches, purpose, has_group, next_try_ms, cost, name, expected_states, held_s,
    activities, lost_work_s, news, best_states, headway_states)

namespace {

constexpr int kSavedFormat = 1;
constexpr uint32_t kWritesInFlight = 32;
constexpr uint32_t kUnsearchedInFlight = 2048;  // Such results are small, and a cancel makes thousands.
constexpr uint32_t kNotesInFlight = 4;
constexpr ptrdiff_t kAwaitedNotesInFlight = 16;
constexpr int64_t kRetryMs = 250;
constexpr int64_t kNoteGapMs = 1000;
constexpr int64_t kRosterGapMsPerWorker = 2;  // So the roster costs the store no more in a larger fleet.
constexpr int64_t kWaitsGapMs = 60'000;
constexpr size_t kSavedKept = 100'000;
constexpr ptrdiff_t kFormerIdsSaved = 4;  // The roster is one value in the store. A Hello brings them all.

size_t most_in_flight(const State& state, Record record) {
  if (record.kind == Record::kNote) return kNotesInFlight;
  if (record.kind != Record::kResult) return kWritesInFlight;
  const Gist& gist = state.jobs.at(record.job).result->gist;
  return gist.verdict == Verdict::kIncomplete && gist.states == 0 ? kUnsearchedInFlight : kWritesInFlight;
}

std::string text_of(const JobNote& note) {
  nlohmann::json json = note;
  json["format"] = kSavedFormat;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// A stage can hold the path of a very deep violation. Without it the next scheduler repeats the job's
// searches, but it still knows who had a part in them, and how often they recovered.
std::string text_that_fits(JobNote note) {
  std::string text = text_of(note);
  if (text.size() <= kMaxTransactionBytes / 2 || compress(text).size() <= kMaxTransactionBytes) return text;
  note.stage.clear();
  return text_of(lasting_part(std::move(note)));
}

}  // namespace

// Schedulers share no clock, so a saved strike has the time that is left.
JobNote Saver::read_note(const std::string& text) const {
  if (text.empty()) return {};
  try {
    const auto json = nlohmann::json::parse(text);
    if (json.at("format") != kSavedFormat) return {};
    JobNote note = json.get<JobNote>();
    for (Strike& strike : note.strikes.list) strike.until_ms += state_.now_ms;
    return note;
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

bool Saver::lately_saved(const JobSpec& job) const {
  const auto found = saved_.find(job.id);
  return found != saved_.end() && job.attempt <= found->second;
}

void Saver::load_roster(const std::string& roster) {
  if (roster.empty()) return;
  try {
    const auto json = nlohmann::json::parse(roster);
    if (json.at("format") != kSavedFormat) return;
    for (const auto& row : json.at("workers")) {
      WorkerEntry worker{.name = row.at(0), .address = row.at(1), .draining = row.at(2)};
      const auto more = row.size() > 3 ? row.at(3) : nlohmann::json::object();
      worker.lasting_id = more.value("id", "");
      worker.former_ids = more.value("former", std::vector<std::string>());
      worker.memory_limit_bytes = more.value("memory", uint64_t{0});
      worker.room_bytes = more.value("room", uint64_t{0});
      worker.usual_memory_bytes = more.value("usual", uint64_t{0});
      worker.shrunk_ms = state_.now_ms - more.value("shrunk_ms", int64_t{0});
      worker.number = more.value("number", uint64_t{0});
      worker.replaced = more.value("replaced", false);
      worker.grace_ms = more.value("grace_ms", worker.replaced ? 0 : worker.grace_ms);
      worker.last_job = more.value("last_job", JobId{0});
      worker.heard_ms = state_.now_ms - more.value("away_ms", int64_t{0});
      worker.served_ms = state_.now_ms - more.value("out_ms", int64_t{0});
      state_.workers[worker.name] = worker;
    }
  } catch (const nlohmann::json::exception& error) {
    state_.host.log(std::string("the saved list of workers is unreadable: ") + error.what());
  }
}

SchedulerStore::Done Saver::track(Record record) {
  in_flight_.insert(record);
  const JobEntry* written = state_.find(record.job);
  const uint32_t attempt = written == nullptr ? 0 : written->note.attempt;
  const size_t names = written == nullptr ? 0 : written->note.searched_by.size();
  const uint32_t recoveries = written == nullptr ? 0 : written->note.recoveries;
  return [this, alive = std::weak_ptr(alive_), record, drain_changes = state_.drain_changes, attempt, names,
          recoveries](WriteFate fate) {
    if (alive.expired()) return;
    in_flight_.erase(record);
    deposed_ |= fate == WriteFate::kDeposed;
    if (fate != WriteFate::kSaved) {
      paused_until_ms_ = state_.host.now_ms() + kRetryMs;
      state_.unsaved.insert(record);
    } else if (record.kind == Record::kRoster) {
      state_.saved_drain_changes = drain_changes;
    } else if (record.kind == Record::kResult) {
      retire(record.job);
    } else if (record.kind == Record::kEarlyTrace) {
      // The saved note may still say that this trace is to be made, and a cancel would wait for that.
      due_ms_ = 0;
    } else if (JobEntry* job = state_.find(record.job);
               record.kind == Record::kNote && job != nullptr && job->note.attempt == attempt) {
      job->saved_names = names;
      job->saved_recoveries = recoveries;
      state_.urgent |= job->unsent != nullptr;
    }
  };
}

void Saver::retire(JobId id) {
  JobEntry& job = state_.jobs.at(id);
  --state_.unsaved_results.at(job.spec->user);
  state_.forget_holders(job);
  saved_[id] = job.note.attempt;
  if (saved_.size() > kSavedKept) saved_.erase(saved_.begin());
  JobEntry ended = std::move(state_.jobs.extract(id).mapped());
  if (!ended.again) return;
  state_.add_job(*std::move(ended.again));
  state_.jobs.at(id).cancel_reason = ended.cancel_reason;
}

void Saver::write(Record record) {
  const JobEntry* job = state_.find(record.job);
  if (record.kind == Record::kRoster) {
    roster_due_ms_ = state_.now_ms + kRosterGapMsPerWorker * std::ssize(state_.workers);
    auto rows = nlohmann::json::array();
    for (const auto& [name, worker] : state_.workers) {
      // One that is present may stay so for any later job.
      nlohmann::json more = {{"id", worker.lasting_id},
                             {"memory", worker.memory_limit_bytes},
                             {"room", worker.room_bytes},
                             {"number", worker.number},
                             {"replaced", worker.replaced},
                             {"grace_ms", std::min(worker.grace_ms, state_.options.roster_expiry_ms)},
                             {"last_job", worker.present ? UINT64_MAX : worker.last_job},
                             {"away_ms", worker.present ? 0 : state_.now_ms - worker.heard_ms},
                             {"out_ms", worker.in_service() ? 0 : state_.now_ms - worker.served_ms}};
      if (state_.shrunk(worker))
        more.update({{"usual", worker.usual_memory_bytes}, {"shrunk_ms", state_.now_ms - worker.shrunk_ms}});
      if (const std::vector<std::string>& ids = worker.former_ids; !ids.empty())
        more["former"] = std::vector(ids.end() - std::min(std::ssize(ids), kFormerIdsSaved), ids.end());
      rows.push_back({name, worker.address, worker.draining, more});
    }
    const nlohmann::json json = {{"format", kSavedFormat}, {"workers", rows}};
    store_.save_roster(json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), track(record));
  } else if (record.kind == Record::kResult) {
    store_.save_result(record.job, *job->result, track(record));
  } else if (job != nullptr && record.kind == Record::kEarlyTrace) {
    store_.save_early_trace(record.job, job->early_trace, track(record));
  } else if (job != nullptr && !job->result) {
    JobNote note = job->note;
    note.elapsed_ms = state_.elapsed_ms(*job);
    for (Strike& strike : note.strikes.list) strike.until_ms -= state_.now_ms;
    store_.save_note(record.job, text_that_fits(std::move(note)), track(record));
  }
}

// How long each has waited, so that no series of schedulers makes a wait endless.
void Saver::save_waits() {
  waits_due_ms_ = state_.now_ms + kWaitsGapMs;
  const auto is_shrunk = [&](const auto& entry) { return state_.shrunk(entry.second); };
  if (state_.in_service < state_.workers.size() || std::ranges::any_of(state_.workers, is_shrunk))
    state_.unsaved.insert({Record::kRoster});
  for (const auto& [id, job] : state_.jobs) {
    if (job.note.troubled_ms > 0) state_.unsaved.insert({Record::kNote, id});
  }
}

// These have places of their own, so that they and the results cannot keep each other waiting.
void Saver::save_awaited_notes() {
  for (auto next = state_.awaited_notes.begin(); next != state_.awaited_notes.end();) {
    if (std::ranges::count(in_flight_, Record::kNote, &Record::kind) >= kAwaitedNotesInFlight) return;
    const Record record{Record::kNote, *next++};
    if (in_flight_.contains(record)) continue;
    state_.awaited_notes.erase(record.job);
    const JobEntry* job = state_.find(record.job);
    if (job == nullptr || !job->awaits_note()) continue;
    state_.unsaved.erase(record);
    write(record);
  }
}

// The store takes no early trace for a job that has ended.
bool Saver::awaits_early_trace(JobId job) const {
  const Record early{Record::kEarlyTrace, job};
  return state_.jobs.at(job).result->trace.empty() &&
         (state_.unsaved.contains(early) || in_flight_.contains(early));
}

void Saver::flush() {
  if (deposed_ || state_.now_ms < paused_until_ms_) return;
  // Somebody is waiting to hear that a drain is saved.
  if (std::exchange(state_.notes_are_urgent, false) || state_.saved_drain_changes < state_.drain_changes)
    due_ms_ = 0;
  if (state_.saved_drain_changes < state_.drain_changes) roster_due_ms_ = 0;
  const bool due = state_.now_ms >= due_ms_;
  if (state_.now_ms >= waits_due_ms_) save_waits();
  save_awaited_notes();
  for (auto next = state_.unsaved.begin(); next != state_.unsaved.end();) {
    const Record record = *next++;
    if (in_flight_.size() >= most_in_flight(state_, record)) return;
    if (in_flight_.contains(record) || (record.kind >= Record::kRoster && !due)) continue;
    if (record.kind == Record::kRoster && state_.now_ms < roster_due_ms_) continue;
    if (record.kind == Record::kResult && awaits_early_trace(record.job)) continue;
    state_.unsaved.erase(record);
    write(record);
  }
  if (due) due_ms_ = state_.now_ms + kNoteGapMs;
}

}  // namespace ringcheck::fleet

#include "scheduler/revoking.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "base/wire.h"
#include "scheduler/repair.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

// A violation stands or falls by its replay.
bool needs_lost_names(const JobEntry& job, uint64_t names_digest) {
  return names_digest != 0 && !job.result && job.note.finding.empty() &&
         std::find(job.note.names_digests.rbegin(), job.note.names_digests.rend(), names_digest) ==
             job.note.names_digests.rend();
}

}  // namespace

void expel_revoked(State& state) {
  const auto is_revoked = [&](const WorkerIdentity& worker) { return state.revoked.covers(worker); };
  for (auto entry = state.workers.begin(); entry != state.workers.end();) {
    WorkerEntry& worker = entry->second;
    if (!is_revoked(worker.identity())) {
      ++entry;
      continue;
    }
    if (worker.present) lose_worker(state, worker, Loss::kSilent, "it was revoked");
    state.unsaved.insert({Record::kRoster});
    // A drain belongs to the name, and lasts. No job awaits this machine any more.
    worker.lasting_id.clear();
    worker.former_ids.clear();
    worker.last_job = 0;
    worker.replaced = true;
    entry = worker.draining ? std::next(entry) : state.workers.erase(entry);
  }
  for (auto& [id, job] : state.jobs) {
    const auto revoked = std::ranges::find_if(job.note.searched_by, is_revoked);
    // A violation stands or falls by its replay.
    if (revoked == job.note.searched_by.end() || job.result || !job.note.finding.empty()) continue;
    state.host.log(fmt::format("job {} begins again, as {} was revoked", id, revoked->name));
    begin_again(state, job);
  }
}

void add_name(JobNote& note, const WorkerIdentity& worker) {
  if (!note.searched_by.insert(worker).second) return;
  const uint64_t before = note.names_digests.empty() ? 0 : note.names_digests.back();
  const std::string bytes = wire::encode(before, note.attempt, worker.name, worker.id);
  note.names_digests.push_back(XXH3_64bits(bytes.data(), bytes.size()) | 1);
}

uint64_t saved_names_digest(const JobEntry& job) {
  const std::vector<uint64_t>& digests = job.note.names_digests;
  const size_t unsaved = job.note.searched_by.size() - job.saved_names;
  return job.saved_names == 0 || unsaved >= digests.size() ? 0 : digests[digests.size() - 1 - unsaved];
}

bool begin_again_if_unnamed(State& state, JobEntry& job, uint64_t names_digest) {
  if (!needs_lost_names(job, names_digest)) return false;
  state.host.log(fmt::format("job {} begins again, as the names of its workers are lost", job.id()));
  begin_again(state, job);
  return true;
}

void take_logs(State& state, JobEntry& job, WorkerEntry& worker) {
  const auto is_it = [&](const WorkerIdentity& named) {
    return named.name == worker.name || named.id == worker.lasting_id;
  };
  if (job.result || std::ranges::any_of(job.note.searched_by, is_it)) return state.add_holder(job, worker);
  state.clear_logs(job, worker);
}

void clear_unnamed_logs(State& state, WorkerEntry& worker, const Hello& hello) {
  for (const auto& [id, names_digest] : hello.names_digests) {
    if (JobEntry* job = state.find(id); job != nullptr && needs_lost_names(*job, names_digest))
      state.clear_logs(*job, worker);
  }
}

bool turn_away(State& state, LinkId link, const Hello& hello) {
  const WorkerIdentity worker = identity_of(hello);
  const bool for_good = worker.has_any_of(state.revoked.ids);
  if (!hello.was_revoked && !state.revoked.covers(worker)) return false;
  state.turned_away[worker] = state.now_ms;
  const std::string reason = fmt::format(
      "it is revoked. Once its machine can be trusted, stop it, empty its folder{}, and start it again",
      state.revoked.names.contains(worker.name)
          ? fmt::format(", run `ringcheck revoke --undo {}`", worker.name)
          : "");
  state.host.send(link, Refusal{.reason = reason, .revoked = true, .for_good = for_good});
  return true;
}

std::set<WorkerIdentity> find_workers(const State& state, const std::set<std::string>& names_or_ids) {
  std::set<WorkerIdentity> found;
  const auto look_at = [&](const WorkerIdentity& worker) {
    if (names_or_ids.contains(worker.name) || names_or_ids.contains(worker.id) || !worker.former.empty())
      found.insert(worker);
  };
  for (const auto& [name, worker] : state.workers) look_at(worker.identity());
  for (const auto& [worker, heard_ms] : state.turned_away) look_at(worker);
  for (const auto& [name, heard_ms] : state.other_builds) look_at({.name = name});
  for (const auto& [id, job] : state.jobs) std::ranges::for_each(job.note.searched_by, look_at);
  return found;
}

}  // namespace ringcheck::fleet

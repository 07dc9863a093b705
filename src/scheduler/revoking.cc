#include "scheduler/revoking.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/repair.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

bool is_any_revoked(const State& state, const std::vector<std::string>& ids) {
  return std::ranges::any_of(ids, [&](const std::string& id) { return state.revoked.ids.contains(id); });
}

}  // namespace

void expel_revoked(State& state) {
  const auto is_revoked = [&](const WorkerIdentity& worker) { return state.revoked.covers(worker); };
  for (auto entry = state.workers.begin(); entry != state.workers.end();) {
    WorkerEntry& worker = entry->second;
    if (!is_revoked(worker.identity()) && !is_any_revoked(state, worker.former_ids)) {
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

bool begin_again_if_unnamed(State& state, JobEntry& job, uint32_t saved_names) {
  if (saved_names <= job.note.searched_by.size() || job.result || !job.note.finding.empty()) return false;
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

std::vector<std::string> former_ids_of(const Hello& hello) {
  std::vector<std::string> ids(hello.former_secrets.size());
  std::ranges::transform(hello.former_secrets, ids.begin(), id_of_secret);
  return ids;
}

bool turn_away(State& state, LinkId link, const Hello& hello) {
  const WorkerIdentity worker = identity_of(hello);
  const bool for_good = state.revoked.ids.contains(worker.id) || is_any_revoked(state, former_ids_of(hello));
  if (!for_good && !hello.was_revoked && !state.revoked.covers(worker)) return false;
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
    if (names_or_ids.contains(worker.name) || names_or_ids.contains(worker.id)) found.insert(worker);
  };
  for (const auto& [name, worker] : state.workers) look_at(worker.identity());
  for (const auto& [worker, heard_ms] : state.turned_away) look_at(worker);
  for (const auto& [name, heard_ms] : state.other_builds) look_at({.name = name});
  for (const auto& [id, job] : state.jobs) std::ranges::for_each(job.note.searched_by, look_at);
  return found;
}

std::vector<std::vector<std::string>> find_lineages(const State& state) {
  std::vector<std::vector<std::string>> lineages;
  for (const auto& [name, worker] : state.workers) {
    if (!worker.former_ids.empty()) lineages.emplace_back(worker.former_ids).push_back(worker.lasting_id);
  }
  return lineages;
}

}  // namespace ringcheck::fleet

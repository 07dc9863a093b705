#include "scheduler/admission.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/sizing.h"

namespace ringcheck::fleet {
namespace {

// Until then, a job's levels say little about the workers that it can use.
constexpr int64_t kYoungMs = 5000;
constexpr int64_t kTurnOverdueMs = 20'000;

// Turns an outgrown trial into a large job where it is, if its workers are free.
bool promote(Round& round, JobEntry& job) {
  const auto is_free = [&](const Seat& seat) { return std::ranges::count(round.free, seat.worker) > 0; };
  if (job.seats.empty() || !std::ranges::all_of(job.seats, is_free)) return false;
  for (const Seat& seat : job.seats) {
    std::erase(round.free, seat.worker);
    std::erase(seat.worker->trials, &job);
    seat.worker->resident = &job;
  }
  job.trial = false;
  job.changed = true;
  return true;
}

bool start_group(Round& round, JobEntry& job, uint32_t need) {
  if (!promote(round, job)) {
    if (!job.seats.empty()) round.state.requeue(job);
    if (round.free.size() < need + round.reserved) return false;
    const uint32_t holders = std::ranges::count_if(
        round.free, [&](const WorkerEntry* worker) { return worker->holds.contains(job.id()); });
    job.trial = false;
    if (round.take(job, std::max(need, holders)) == 0) return false;
  }
  if (job.admitted == 0) job.admitted = round.state.next_number();
  job.suspended = false;
  round.state.turn_ms = round.state.now_ms;
  round.groups.push_back({&job, need});
  return true;
}

void admit_in_turn(Round& round, Turns& turns) {
  double promised = 0;
  double busy = 0;
  for (const Sized& group : round.groups) {
    const double peak = round.likely_peak(*group.job, group.need);
    turns.charge(*group.job, group.need);
    promised += peak;
    busy += std::max<double>(group.most(), round.state.now_ms - group.job->formed_ms < kYoungMs ? peak : 0);
  }
  while (std::deque<JobEntry*>* queue = turns.next()) {
    JobEntry& job = *queue->front();
    queue->pop_front();
    const uint32_t need = std::max(workers_needed(job, round.usable), job.note.too_few + 1);
    promised += round.likely_peak(job, need);
    if (promised > round.usable && busy + need > round.usable) return;
    busy += round.likely_peak(job, need);
    if (start_group(round, job, need)) {
      turns.serve(round.state, job, need);
    } else {  // Its workers are claimed now, and it starts once they are free.
      turns.charge(job, need);
      round.reserved += need;
    }
  }
}

}  // namespace

void admit(Round& round, const std::vector<JobEntry*>& waiting, LastServed& served) {
  if (waiting.empty()) return;
  Turns turns(served);
  // A job that has lost its group, or was suspended, keeps its turn.
  for (const bool had_turn : {true, false}) {
    for (JobEntry* job : waiting) {
      if ((job->admitted != 0) != had_turn) continue;
      const bool fits = job->note.too_few < round.usable;
      job->waiting = fits ? "its turn among the large jobs"
                          : fmt::format("more than {} workers to be in reach", job->note.too_few);
      if (fits) turns.queue(*job);
    }
  }
  if (round.lacking == 0) admit_in_turn(round, turns);
  for (JobEntry* job : waiting) {
    if (job->trial && !job->seats.empty()) round.state.requeue(*job);
  }
}

void make_room(Round& round) {
  for (size_t i = 0; i < round.groups.size(); ++i) {
    const Sized group = round.groups[i];
    if (!stalled(*group.job)) continue;
    const uint32_t lack = group.need - std::min(group.need, group.job->size());
    while (lack > round.coming && round.groups.size() > i + 1) {
      JobEntry& youngest = *round.groups.back().job;
      round.state.host.log(fmt::format("job {} makes room for job {}", youngest.id(), group.job->id()));
      round.coming += youngest.size();
      round.state.requeue(youngest);
      round.groups.pop_back();
    }
    round.coming -= std::min(round.coming, lack);
  }
}

void give_way(Round& round, const std::vector<JobEntry*>& waiting) {
  State& state = round.state;
  if (state.now_ms - state.turn_ms < kTurnOverdueMs || round.lacking + round.coming + round.free.size() > 0)
    return;
  std::map<std::string_view, uint32_t> admitted;
  for (const Sized& group : round.groups) ++admitted[group.job->spec->user];
  const auto left_out = std::ranges::find_if(waiting, [&](const JobEntry* job) {
    return job->seats.empty() && !admitted.contains(job->spec->user) && job->spec->workers <= 1 &&
           job->note.peak_need == 1 && job->note.too_few == 0;
  });
  const auto yielder = std::ranges::max_element(round.groups, {}, [&](const Sized& group) {
    return std::pair(admitted[group.job->spec->user], group.job->admitted);
  });
  if (left_out == waiting.end() || yielder == round.groups.end() || admitted[yielder->job->spec->user] < 2)
    return;

  JobEntry& job = *yielder->job;
  state.host.log(fmt::format("job {} gives way to job {}", job.id(), (*left_out)->id()));
  while (!job.seats.empty()) state.unseat(job, *job.seats.back().worker);
  job.suspended = true;
  state.turn_ms = state.now_ms;
  round.groups.erase(yielder);
}

}  // namespace ringcheck::fleet

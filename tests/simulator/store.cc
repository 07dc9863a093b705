#include "simulator/store.h"

#include <algorithm>

#include "simulator/cluster.h"

namespace ringcheck::simulator {

bool Store::available() const { return cluster_.world.now_us() >= suspended_until_us_; }

void Store::suspend(uint64_t time_us) { suspended_until_us_ = cluster_.world.now_us() + time_us; }

void Store::submit(const JobSpec& job) {
  World& world = cluster_.world;
  if (!available()) return world.after(kSecond, [this, &job] { submit(job); });
  world.log("job {} is acknowledged", job.id);
  unfinished_[job.id] = {job};
  for (int times = world.dice.chance(20) ? 2 : 1; times > 0; --times) {
    world.after(world.dice.between(0, cluster_.scenario.store_us), [this, &job] {
      if (unfinished_.contains(job.id))
        cluster_.coordinators.back().order([&job](fleet::Scheduler& to) { to.add(job); });
    });
  }
}

void Store::revoke(const std::string& id) {
  revoked_.ids.insert(id);
  for (const auto& [job, result] : std::map(safe_)) void_if_revoked(job);
}

void Store::void_if_revoked(JobId job) {
  const auto is_revoked = [&](const WorkerIdentity& worker) { return revoked_.covers(worker); };
  if (std::ranges::none_of(safe_.at(job).searched_by, is_revoked)) return;
  cluster_.world.count("results voided");
  unfinished_[job] = {cluster_.scenario.jobs.at(job - 1).spec};
  unfinished_[job].spec.attempt = safe_.extract(job).mapped().attempt + 1;
  cluster_.judge.see_voided(job);
}

void Store::tick() {
  World& world = cluster_.world;
  if (!available()) return;
  if (!revoked_.ids.empty()) {
    cluster_.coordinators.back().order([revoked = revoked_, jobs = unfinished_](fleet::Scheduler& to) {
      to.revoke(revoked);
      for (const auto& [id, job] : jobs) to.add(job.spec);
    });
  }
  if (token_ > 0 && cluster_.coordinators.back().healthy()) {
    lease_end_us_ = world.now_us() + world.dice.between(500 * kMs, 4 * kSecond);
  } else if (world.now_us() >= lease_end_us_) {
    elect();
  }
}

void Store::elect() {
  World& world = cluster_.world;
  if (token_ > 0) cluster_.coordinators.back().follow_after(spread(world.dice, 100 * kMs, 20 * kSecond));
  StoredFleet stored{.token = ++token_, .roster = roster_, .revoked = revoked_};
  for (const auto& [id, job] : unfinished_) stored.jobs.push_back(job);
  world.log("token {} is won", token_);
  cluster_.coordinators.emplace_back(cluster_, std::move(stored));
}

void Store::write(uint32_t token, const Action& commit, const SchedulerStore::Done& done) {
  World& world = cluster_.world;
  const Scenario& scenario = cluster_.scenario;
  const bool stormy = world.now_us() < static_cast<uint64_t>(scenario.storm_us);
  const auto delay_us = [&] { return world.dice.between(0, scenario.store_us); };
  if (available() && !(stormy && world.dice.chance(scenario.unknown_write_percent))) {
    return world.after(delay_us(), [this, token, commit, done, reply_us = delay_us()] {
      const bool newest = token == token_;
      if (newest) commit();
      cluster_.world.after(reply_us,
                           [done, newest] { done(newest ? WriteFate::kSaved : WriteFate::kDeposed); });
    });
  }
  world.count("writes of unknown fate");
  world.after(delay_us(), [done] { done(WriteFate::kUnknown); });
  if (world.dice.chance(50)) {
    world.after(spread(world.dice, kMs, 4 * kSecond), [this, token, commit] {
      if (token == token_ && available()) commit();
    });
  }
}

void Store::save_result(uint32_t token, JobId job, const JobResult& result,
                        const SchedulerStore::Done& done) {
  const auto commit = [this, token, job, result] {
    if (!unfinished_.contains(job) || result.attempt < unfinished_[job].spec.attempt) return;
    unfinished_.erase(job);
    if (result.trace.empty() && has_early_trace_[job] == token && !early_traces_.contains(job))
      cluster_.world.fail(fmt::format("job {} has lost its early trace", job));
    cluster_.judge.see_saved(job, result);
    const Submission& submitted = cluster_.scenario.jobs.at(job - 1);
    if (result.json != submitted.specimen->result.json) return;
    const std::string fault = cluster_.names.fault_of(submitted.spec, submitted.searches, result);
    if (!fault.empty()) cluster_.world.fail(fault);
    if (submitted.specimen->outcome().verdict != Verdict::kSafe) return;
    safe_[job] = result;
    void_if_revoked(job);
  };
  write(token, commit, done);
}

void Store::save_early_trace(uint32_t token, JobId job, const SchedulerStore::Done& done) {
  has_early_trace_[job] = std::max(has_early_trace_[job], token);
  const auto commit = [this, job] {
    if (unfinished_.contains(job) && early_traces_.insert(job).second)
      cluster_.world.count("early traces saved");
  };
  write(token, commit, done);
}

void Store::save_note(uint32_t token, JobId job, const std::string& note, const SchedulerStore::Done& done) {
  const auto commit = [this, job, note, number = ++notes_sent_] {
    if (!unfinished_.contains(job) || number < last_notes_[job]) return;
    unfinished_[job].note = note;
    last_notes_[job] = number;
  };
  write(token, commit, done);
}

void Store::save_roster(uint32_t token, const std::string& roster, const SchedulerStore::Done& done) {
  write(token, [this, roster] { roster_ = roster; }, done);
}

}  // namespace ringcheck::simulator

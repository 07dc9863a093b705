// A scheduler with the test as its workers and its store.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "scheduler/scheduler.h"

namespace ringcheck::fleet {

class Scripted : public testing::Test, public SchedulerHost, public SchedulerStore {
 protected:
  struct Placed {
    LinkId worker = 0;
    Start start;
  };

  int64_t now_ms() override { return clock_ms; }
  void send(LinkId link, const ToWorker& message) override {
    if (std::holds_alternative<Refusal>(message)) return;
    ++reports[link].orders_seen;
    std::vector<TaskReport>& tasks = reports[link].tasks;
    reports[link].logs.clear();
    if (const auto* stop = std::get_if<Stop>(&message)) reports[link].logs = {stop->job};
    if (const auto* start = std::get_if<Start>(&message)) {
      placed.push_back({link, *start});
      tasks = {{.job = start->job->id, .identity = identity_of(*start->job), .member = start->member}};
      tasks[0].describes = start->found.has_value();
    } else if (const auto* assign = std::get_if<Assign>(&message)) {
      assignment = assign->group->assignment;
      tasks.at(0).term = assignment.term;
      tasks.at(0).group_size = 1;
      tasks.at(0).names_digest = assign->group->names_digest;
      tasks.at(0).leader = tasks.at(0).trial = tasks.at(0).guest = true;
    } else {
      tasks.clear();
    }
  }
  void close(LinkId) override {}
  void log(const std::string&) override {}
  void save_result(JobId job, const JobResult& result, Done done) override {
    saved[job] = result.json;
    last_result = result;
    confirm_result = std::move(done);
  }
  void save_early_trace(JobId job, const JobResult& result, Done done) override {
    writes.emplace_back([this, job, result, done = std::move(done)](WriteFate fate) {
      if (!saved.contains(job)) early_trace = result.trace;
      done(fate);
    });
  }
  void save_note(JobId, const std::string& text, Done done) override {
    note = text;
    writes.push_back(std::move(done));
  }
  void save_roster(const std::string&, Done) override {}

  void add_workers(const std::vector<uint64_t>& gibibytes) {
    for (const uint64_t size : gibibytes) {
      const LinkId link = reports.size() + 1;
      reports[link] = {};
      sizes[link] = size << 30;
      say_hello(link);
    }
  }
  void say_hello(LinkId link) {
    reports[link].orders_seen = 0;
    scheduler->receive(link, hello_of(link));
  }
  Hello hello_of(LinkId link) {
    const std::string name = std::to_string(link);
    return {link, name, name, sizes[link], 0, {}, reports[link], true, 0, "secret " + name};
  }
  void change_scheduler() {
    scheduler.emplace(StoredFleet{.token = ++token, .jobs = {{*placed.back().start.job, note}}}, *this,
                      *this);
    for (const auto& [link, size] : sizes) say_hello(link);
  }
  void run_for(int64_t ms) {
    for (const int64_t end_ms = clock_ms + ms; clock_ms < end_ms; clock_ms += 100) {
      for (auto& [link, report] : reports) {
        for (TaskReport& each : report.tasks) each.spent_ms += each.term != 0 ? percent_of_core(link) : 0;
      }
      for (const auto& [link, report] : std::map(reports)) scheduler->receive(link, report);
      for (const Done& done : std::exchange(writes, {})) done(WriteFate::kSaved);
      scheduler->tick();
    }
  }
  void submit(TimeLimits time = {}, uint32_t workers = 0) {
    scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = workers, .time = time});
    run_for(300);
  }
  TaskReport& task() { return reports[placed.back().worker].tasks.at(0); }
  void find_violation() { find_violation(placed.back().worker); }
  void find_violation(LinkId link) {
    for (TaskReport& each : reports[link].tasks) each.searched = true;
    scheduler->receive(link, Searched{job, task().identity, *violation, "a violation was found"});
    run_for(100);
  }
  void reach(const MemberStatus& status) {
    task().compiled = true;
    task().status = status;
    run_for(100);
  }
  void go_on(JobResult next = {}) {
    next.next_stage.resize(placed.back().start.job->stage.size() + 1);
    scheduler->receive(placed.back().worker, Finished{job, task().identity, std::move(next)});
    run_for(300);
  }
  void fail(Failed::Cause cause, JobResult result = {}) {
    if (cause == Failed::kSickWorker) reports[placed.back().worker].sickness = "it broke";
    task().failure = Failed{cause, "it broke", std::move(result)};
    run_for(300);
  }
  void finish() {
    const Placed last = placed.back();
    scheduler->receive(last.worker, Finished{job, identity_of(*last.start.job), {"done", ""}});
    run_for(300);
  }
  WorkerStatus worker(LinkId link) const { return scheduler->status().workers.at(link - 1); }

  const std::optional<SearchOutcome> violation = std::optional(
      SearchOutcome{.verdict = Verdict::kViolation, .violation = FoundViolation{.depth = 2, .path = {4, 5}}});
  int64_t clock_ms = 1'000'000;
  JobId job = 0;
  std::map<LinkId, Report> reports;
  std::function<int64_t(LinkId)> percent_of_core = [](LinkId) { return 100; };
  std::deque<Placed> placed;
  Assignment assignment;  // The latest.
  std::map<JobId, std::string> saved;
  std::map<LinkId, uint64_t> sizes;
  JobResult last_result;
  Done confirm_result;
  std::string note;
  std::string early_trace;
  std::vector<Done> writes;
  uint32_t token = 1;
  std::optional<Scheduler> scheduler{std::in_place, StoredFleet{.token = 1}, *this, *this};
};

}  // namespace ringcheck::fleet

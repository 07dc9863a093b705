#include "scheduler/model_fleet.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "search/plan/sizing.h"

namespace ringcheck::fleet {
namespace {

constexpr double kSavedStatesPerSecond = 1.5e7;  // To or from one worker's disk.
constexpr double kSavedBytesPerState = 12;
constexpr double kPeerCostS = 100e-6;      // For each level.
constexpr double kRingPeerCostS = 2.7e-3;  // As measured, times the square root of the group.

// The states of a wide job grow as the fifth power of the depth, until half are searched.
double share_of_levels(const ModelFleet::Search& search) {
  const double done = search.states / search.job.states;
  return search.job.is_wide ? std::pow(std::min(done / (1 - done), 32.0), 0.2) / 2 : std::sqrt(done);
}

// Levels widen over the first tenth of a search's states, and narrow over the last. If they widen to the end,
// it is as the fifth power of the depth.
double width_of(const ModelFleet::Search& search) {
  const double done = search.states / search.job.states;
  const double mean = search.job.states / search.job.levels;
  if (search.job.ring) return mean * std::clamp(search.states / mean / 20, 0.02, 1.0);
  if (search.job.is_wide) {
    const double shape = done * std::max(1 - done, 0.03) / std::max(share_of_levels(search), 0.01);
    return 5 * mean * std::max(shape, 1e-5);
  }
  if (search.job.widens) return 6 * mean * std::max(std::pow(done, 5.0 / 6), 0.002);
  return 1.2 * mean * std::clamp(std::sqrt(10 * std::min(done, 1 - done)), 0.02, 1.0);
}

double live_states(const ModelFleet::Search& search) {
  const ModelJob& job = search.job;
  if (job.widens) return job.live_share * search.states;
  return std::min(search.states * std::max(job.live_share, 1.0), job.live_share * job.states);
}

// A state of a waypoint takes as long to move as two entries of a table.
double moved_states(const ModelFleet::Search& search) {
  return live_states(search) + (search.job.ring ? search.states / 32 * 2 : 0);
}

double peers_of(double members) { return members <= 32 ? members - 1 : 2 * std::sqrt(members); }

// A level costs its work, more as more of it crosses the network, and a batch and a barrier for each peer.
// Work doubles by the time that a group holds four times its memory.
double rate_of(const ModelFleet::Search& search, double drag) {
  const auto members = static_cast<double>(search.active);
  const double width = width_of(search);
  const double fill = live_states(search) / members / ModelFleet::kStatesPerWorker;
  const double work_s = width / members / search.job.states_per_second * (1 + 0.07 * std::log2(members)) *
                        std::sqrt(std::max(fill, 1.0));
  const double peers_s =
      search.job.ring ? kRingPeerCostS * std::sqrt(members) : 2e-3 + kPeerCostS * peers_of(members);
  return width / (work_s * std::pow(members, drag) + (members > 1 ? peers_s : 0));
}

double weight_of(const ModelFleet::Task& task) {
  return task.group == nullptr ? 0 : task.group->trial ? 16 : task.guest ? 4 : 1;
}

}  // namespace

ModelFleet::ModelFleet(size_t workers, uint64_t disk_bytes) : disk_bytes(disk_bytes) {
  for (size_t i = 0; i < workers; ++i) add_node();
  start_scheduler();
  run_for(0.2);
}

void ModelFleet::add_node(double size) {
  nodes.emplace_back().size = size;
  restart(nodes.size() - 1);
}

JobId ModelFleet::submit(const ModelJob& job) {
  const JobSpec spec{.id = searches.size() + 1,
                     .user = job.user,
                     .variant = {{{"model.ring", ""}}, {}},
                     .workers = job.workers,
                     .time = {.max_ms = job.max_ms},
                     .weakens = job.weakens};
  searches[spec.id] = {.job = job, .spec = spec, .identity = identity_of(spec), .submitted_ms = now_ms_};
  if (job.expected_states > 0) {
    searches[spec.id].note = fmt::format(R"({{"format":1,"identity":"{}","expected_states":{:.0f}}})",
                                         identity_of(spec), job.expected_states);
  }
  if (scheduler) scheduler->add(spec);
  return spec.id;
}

void ModelFleet::run_for(double seconds) {
  run_until([] { return false; }, seconds);
}

bool ModelFleet::run_until(const std::function<bool()>& done, double limit_s) {
  const int64_t end_ms = now_ms_ + static_cast<int64_t>(limit_s * 1000);
  while (!done() && now_ms_ < end_ms) step();
  return done();
}

bool ModelFleet::finish(double limit_s) {
  const auto saved = [](const auto& entry) { return entry.second.result.has_value(); };
  return run_until([&] { return std::ranges::all_of(searches, saved); }, limit_s);
}

void ModelFleet::reset_link(size_t node) {
  const LinkId link = nodes[node].link;
  close(link);
  if (scheduler && nodes[node].audible) scheduler->closed(link);
}

void ModelFleet::kill(size_t node) {
  reset_link(node);
  nodes[node].alive = false;
  nodes[node].tasks.clear();
  nodes[node].results.clear();
}

void ModelFleet::stop(size_t node) {
  scheduler->receive(nodes[node].link, Goodbye{});
  kill(node);
}

void ModelFleet::give_notice(size_t node) {
  nodes[node].stopping = true;
  scheduler->receive(nodes[node].link, Goodbye{});
}

void ModelFleet::restart(size_t node) {
  kill(node);
  nodes[node].alive = true;
  nodes[node].id = ++last_id_;
  processes_[last_id_] = node;
}

void ModelFleet::stop_scheduler() {
  scheduler.reset();
  for (const Node& node : nodes) close(node.link);
}

void ModelFleet::start_scheduler() {
  stop_scheduler();
  StoredFleet stored{.token = ++token_, .roster = roster_};
  for (const auto& [id, search] : searches) {
    if (!search.result) stored.jobs.push_back({search.spec, search.note});
  }
  scheduler.emplace(
      std::move(stored), static_cast<SchedulerStore&>(*this), static_cast<SchedulerHost&>(*this),
      SchedulerOptions{.moved_bytes_per_ms = static_cast<uint64_t>(16 * moved_states_per_second / 1000)});
}

std::vector<size_t> ModelFleet::group_of(JobId job) const {
  std::vector<size_t> group;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i].tasks.contains(job)) group.push_back(i);
  }
  return group;
}

void ModelFleet::timed(const std::function<void()>& call) {
  const auto start = std::chrono::steady_clock::now();
  call();
  const double took_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  scheduler_cpu_s += took_s;
  longest_turn_s = std::max(longest_turn_s, took_s);
}

void ModelFleet::step() {
  now_ms_ += kStepMs;
  for (const auto& complete : std::exchange(writes_, {})) complete();
  for (Node& node : nodes) {
    for (; node.audible && !node.paused && !node.inbox.empty(); node.inbox.pop_front())
      obey(node, node.inbox.front());
    for (auto& [id, run] : node.tasks) run.spent_ms += node.paused ? 0 : kStepMs / std::ssize(node.tasks);
  }
  std::map<JobId, std::pair<std::shared_ptr<const Group>, size_t>> leaders;
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (const auto& [id, run] : nodes[i].tasks) {
      if (run.group == nullptr || run.describes || run.group->assignment.leader != run.member) continue;
      auto& [group, leader] = leaders[id];
      if (group == nullptr || group->assignment.term < run.group->assignment.term) {
        group = run.group;
        leader = i;
      }
    }
  }
  for (const auto& [id, leader] : leaders) advance(id, *leader.first, leader.second);
  if (!scheduler) return;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i].link == 0 && std::exchange(nodes[i].stopping, false)) kill(i);
    speak(i);
  }
  timed([&] { scheduler->tick(); });
}

void ModelFleet::obey(Node& node, const ToWorker& order) {
  ++node.orders_seen;
  node.reported_ms = -kBeatMs;
  if (const auto* start = std::get_if<Start>(&order)) {
    ModelJob& job = searches.at(start->job->id).job;
    job.deadlocked = job.lopsided = false;
    Task& task =
        node.tasks[start->job->id] = {.member = start->member, .describes = start->found.has_value()};
    if (start->found) searches.at(start->job->id).ending = "incomplete: " + start->found->reason;
    task.compiled_ms = now_ms_ + static_cast<int64_t>(static_cast<double>(compile_ms) / node.speed);
    if (start->recruit) task.optimised_ms = task.compiled_ms += 5 * (task.compiled_ms - now_ms_);
  } else if (const auto* assign = std::get_if<Assign>(&order)) {
    Task& task = node.tasks.at(assign->job);
    task.group = assign->group;
    task.guest = assign->guest;
    if (task.describes) node.results.insert(assign->job);
    if (task.optimised_ms == 0 && !task.group->trial)
      task.optimised_ms = std::max(now_ms_, task.compiled_ms) + 10 * compile_ms;  // Beside the search.
  } else if (const auto* stop = std::get_if<Stop>(&order)) {
    node.tasks.erase(stop->job);
  } else if (const auto* forget = std::get_if<Forget>(&order)) {
    node.tasks.erase(forget->job);
    node.logs.erase(forget->job);
    node.results.erase(forget->job);
  }
}

// A planned change costs the move. A lost member costs a rewind, to the start if too few logs are left.
void ModelFleet::regroup(Search& search, const Group& group, const std::map<MemberId, size_t>& members) {
  const Assignment before = std::exchange(search.assignment, group.assignment);
  if (before.members == group.assignment.members && before.suspend == group.assignment.suspend &&
      group.assignment.leaving.empty() && search.status.term != 0) {
    search.status.term = group.assignment.term;
    return;
  }
  const JobId id = search.spec.id;
  const auto kept = [&](const auto& member) { return members.contains(member.first); };
  const auto logged =
      std::ranges::count_if(members, [&](const auto& m) { return nodes[m.second].logs.contains(id); });
  if (logged == 0 || logged + 2 < static_cast<int64_t>(search.active)) {
    search.states = search.saved = search.unsaved_s = 0;
    search.status = {};
    search.pause_s = 0.1;
    search.active = 0;
  } else if (!std::ranges::all_of(search.members, kept)) {
    ++search.rewinds;
    search.states = search.saved;
    search.unsaved_s = 0;
    const bool loads = !logs_every_level || std::ranges::none_of(search.members, kept);
    search.pause_s +=
        (logs_every_level ? 2 : 0.2) +
        (loads ? live_states(search) / static_cast<double>(search.active) / kSavedStatesPerSecond : 0);
  }
  const size_t size = group.assignment.members.size();
  if (group.assignment.suspend && !search.job.unsavable) {
    search.saved = search.states;
    search.status.redo_s = search.unsaved_s = 0;
    search.pause_s += 0.1 + live_states(search) / static_cast<double>(size) / kSavedStatesPerSecond;
  }
  const auto stays = [&](const auto& member) {
    return std::ranges::count(group.assignment.members, member.first) > 0;
  };
  const auto in_place = [&](const auto& member) {
    return std::ranges::any_of(members,
                               [&](const auto& now) { return now.second == member.second && stays(now); });
  };
  if (search.active > 0 &&
      (size != search.active || (!logs_every_level && !std::ranges::all_of(search.members, in_place)))) {
    const auto [few, many] = std::minmax(size, search.active);
    ++search.moves;
    search.pause_s += 0.05 + moved_states(search) / static_cast<double>(many) *
                                 std::max(1.0, static_cast<double>(many - few) / static_cast<double>(few)) /
                                 moved_states_per_second;
  }
  search.members = members;
  for (const MemberId member : group.assignment.leaving) search.members.erase(member);
  for (const auto& [member, node] : members) nodes[node].logs.insert(id);
  search.active = size;
  search.regrouped_ms = now_ms_;
  search.peak_members = std::max(search.peak_members, size);
  search.status.term = group.assignment.term;
  search.status.released.clear();
  search.status.slow.clear();
  search.status.phase = MemberPhase::kForming;
}

// At the intervals of Young and Daly.
void ModelFleet::checkpoint(Search& search, const Assignment& assignment) {
  if (logs_every_level) return;
  search.unsaved_s += kStepMs / 1000.0;
  const auto members = static_cast<double>(search.active);
  const double cost_s =
      0.05 + std::min(live_states(search), search.states - search.saved) / members / moved_states_per_second;
  const double losses_per_s = members * (1e-6 + assignment.losses_per_worker_s);
  if (members < 2 || search.unsaved_s * search.unsaved_s * losses_per_s < 2 * cost_s) return;
  search.saved = search.states;
  search.unsaved_s = 0;
  search.pause_s += cost_s / 2;  // The rest is done while members wait for each other.
}

// A group goes at the pace of its slowest member, until after a second it evens out the work. From then on a
// slow member only answers late, and is reported.
double ModelFleet::pace_of(Search& search) {
  double slowest = 1;
  double sum = 0;
  for (const auto& [member, node] : search.members) {
    slowest = std::min(slowest, nodes[node].speed);
    sum += nodes[node].speed;
  }
  if (slowest == 1 || search.active == 1 || now_ms_ - search.regrouped_ms < 1000) return slowest;
  search.status.slow.clear();
  for (const auto& [member, node] : search.members) {
    if (nodes[node].speed < 0.3) search.status.slow.push_back(member);
  }
  const double level_s = width_of(search) / rate_of(search, drag);
  return sum / static_cast<double>(search.active) * level_s / (level_s + 0.03);
}

// In states.
double ModelFleet::room_for(JobId job, const Node& node) const {
  double room = overflow * kStatesPerWorker * node.size;
  for (const auto& [id, task] : node.tasks) {
    if (shares_room && id != job)
      room -= live_states(searches.at(id)) / std::max<double>(searches.at(id).active, 1);
  }
  return room;
}

// Checkpoints, and what has overflowed.
uint64_t ModelFleet::disk_used(const Node& node) const {
  double states = 0;
  for (const JobId id : node.logs) {
    const Search& search = searches.at(id);
    const double held = live_states(search) / static_cast<double>(std::max<size_t>(search.active, 1));
    states += logs_every_level           ? 3 * held
              : !node.tasks.contains(id) ? held
                                         : std::max(held - kStatesPerWorker, 0.0);
  }
  return static_cast<uint64_t>(kSavedBytesPerState * states);
}

// Each member searches at its own pace, so all that is lost is the scheduler's doing.
void ModelFleet::deal(Search& search, const Group& group, size_t leader) {
  const ModelJob& job = search.job;
  MemberStatus& status = search.status;
  if (std::exchange(status.term, group.assignment.term) < group.assignment.term) {
    if (group.assignment.leaving.size() > search.assignment.leaving.size()) search.regrouped_ms = now_ms_;
    search.assignment = group.assignment;
    search.active = group.assignment.members.size();
    search.peak_members = std::max(search.peak_members, search.active);
    ++search.moves;
  }
  double cores = 0;
  std::map<MemberId, double> cores_of;
  for (const Peer& peer : group.peers) {
    Node& node = nodes[processes_.at(peer.worker)];
    const auto run = node.tasks.find(search.spec.id);
    if (run == node.tasks.end() || run->second.group == nullptr || now_ms_ < run->second.compiled_ms)
      continue;
    node.logs.insert(search.spec.id);
    double weights = 0;
    for (const auto& [other, task] : node.tasks) weights += weight_of(task);
    if (std::ranges::count(group.assignment.leaving, peer.member) > 0) continue;
    cores += cores_of[peer.member] =
        node.speed * weight_of(run->second) / weights / (now_ms_ < run->second.optimised_ms ? 2 : 1);
  }
  if (job.bytes_per_state > 0) cores = search_cells(search, cores_of);
  search.spread.add({kStepMs, cores * kStepMs, std::min(cores, job.most_cores) * kStepMs}, 10'000);
  cores = std::min(cores, job.most_cores);
  const double messages_left = job.messages * (1 - search.states / job.states);
  const double gained = std::min(job.states - search.states, cores * job.states_per_second * kStepMs / 1000);
  search.states += gained;
  search.searched += gained;
  status.by = job.by_cells ? SearchBy::kCells : SearchBy::kRuns;
  status.phase = search.states < job.states ? MemberPhase::kSearching : MemberPhase::kFinished;
  status.states = static_cast<uint64_t>(search.states);
  status.level = status.closed_levels = static_cast<uint32_t>(job.messages - messages_left);
  status.width = static_cast<uint64_t>(std::min(search.states, job.states / job.messages));
  status.ahead_s = messages_left * static_cast<double>(status.width) / job.states_per_second;
  status.useful_members = static_cast<uint32_t>(
      std::max({1.0, std::min(messages_left / 3, status.ahead_s), std::min(messages_left, cores)}));
  status.useful_members = std::min(status.useful_members, search.spread.most_members());
  if (job.bytes_per_state > 0) describe_cells(search);
  status.released = static_cast<double>(now_ms_ - search.regrouped_ms) < 1000 * job.linger_s
                        ? std::vector<MemberId>()
                        : group.assignment.leaving;
  if (status.phase == MemberPhase::kFinished) nodes[leader].results.insert(search.spec.id);
}

void ModelFleet::advance(JobId id, const Group& group, size_t leader) {
  Search& search = searches.at(id);
  if (search.job.messages > 0) return deal(search, group, leader);
  std::map<MemberId, size_t> members;
  double share = 1;
  for (const Peer& peer : group.peers) {
    const size_t index = processes_.at(peer.worker);
    if (!nodes[index].alive || nodes[index].paused) blocked_since_ms_.try_emplace(id, now_ms_);
    const auto run = nodes[index].tasks.find(id);
    if (run == nodes[index].tasks.end() || run->second.member != peer.member) return;
    if (run->second.group == nullptr || now_ms_ < run->second.compiled_ms || nodes[index].paused) return;
    members[peer.member] = index;
    double weights = 0;
    for (const auto& [other, task] : nodes[index].tasks) weights += weight_of(task);
    share = std::min(share, weight_of(run->second) / weights / (now_ms_ < run->second.optimised_ms ? 2 : 1));
  }
  const auto inside = [&](size_t node) { return nodes[node].tasks.contains(id); };
  if (search.job.deadlocked ||
      std::ranges::any_of(cuts, [&](const auto& cut) { return inside(cut.first) && inside(cut.second); })) {
    blocked_since_ms_.try_emplace(id, now_ms_);
    return;
  }
  blocked_since_ms_.erase(id);
  if (group.assignment.term > search.status.term) regroup(search, group, members);

  MemberStatus& status = search.status;
  const double paused_s = std::min(search.pause_s, kStepMs / 1000.0);
  search.pause_s -= paused_s;
  if (search.pause_s > 0) return;
  double room = 0;
  for (const auto& [member, node] : search.members) room += room_for(id, nodes[node]);
  const bool full = search.job.lopsided || live_states(search) > room;
  if (!full) status.released = group.assignment.leaving;
  if (group.assignment.suspend) {
    status.phase = MemberPhase::kSuspended;
    return;
  }
  share *= pace_of(search);
  checkpoint(search, group.assignment);
  const double gained = full ? 0 : share * rate_of(search, drag) * (kStepMs / 1000.0 - paused_s);
  const double before = std::exchange(search.states, std::min(search.job.states, search.states + gained));
  search.searched += search.states - before;
  if (logs_every_level) search.saved = search.states;
  if (search.job.poison && search.states >= 1e5) {
    search.states = 0;
    crashes_restart ? restart(leader) : kill(leader);
    nodes[leader].crashed_in = {id};
    return;
  }
  status.phase = full ? MemberPhase::kNeedsRoom : MemberPhase::kSearching;
  status.states = static_cast<uint64_t>(search.states);
  status.closed_levels = static_cast<uint32_t>(search.job.levels * share_of_levels(search));
  status.level = status.closed_levels;
  status.memory_bytes = static_cast<uint64_t>(16 * live_states(search)) / search.active;
  status.states_per_second = share * rate_of(search, drag);
  status.width = static_cast<uint64_t>(width_of(search));
  status.group_memory_bytes = static_cast<uint64_t>(16 * live_states(search));
  status.redo_s = search.unsaved_s;
  status.is_long = search.job.is_long;
  status.level_work_s = width_of(search) / search.job.states_per_second;
  if (search.job.ring) {  // The guess is low while the ring fills, and for long if its levels keep growing.
    status.ahead_s = (search.job.states - search.states) / search.job.states_per_second *
                     std::min(1.0, search.states / 3e7) *
                     (id % 3 == 0 ? 0.3 + 0.7 * search.states / search.job.states : 1);
    status.disk_bytes = static_cast<uint64_t>(search.states) / search.active;
  }
  if (search.job.is_wide && search.states > 0.3 * search.job.states)
    status.ahead_s = (search.job.states - search.states) / search.job.states_per_second;
  status.needed_members = static_cast<uint32_t>(1 + live_states(search) / ((1 + overflow) / 2) /
                                                        kStatesPerWorker / nodes[leader].size / 0.65);
  status.useful_members = std::max(status.needed_members, search::useful_members(status.level_work_s, 512));
  if (search.states == search.job.states) {
    status.phase = MemberPhase::kFinished;
    nodes[leader].results.insert(id);
  }
}

Report ModelFleet::report_of(size_t index) {
  const Node& node = nodes[index];
  Report report{.orders_seen = node.orders_seen,
                .disk_bytes = disk_used(node),
                .core_share = node.tasks.empty() ? 0 : node.speed,
                .disk_failing = node.disk_failing};
  for (const auto& [id, run] : node.tasks) {
    const Search& search = searches.at(id);
    const bool compiled = now_ms_ >= run.compiled_ms;
    if (run.group == nullptr) {
      report.tasks.push_back(
          {.job = id, .identity = search.identity, .member = run.member, .compiled = compiled});
      continue;
    }
    const Group& group = *run.group;
    TaskReport told{.job = id,
                    .identity = search.identity,
                    .member = run.member,
                    .term = group.assignment.term,
                    .group_size = static_cast<uint32_t>(group.peers.size()),
                    .leader = group.assignment.leader == run.member,
                    .trial = group.trial,
                    .guest = run.guest,
                    .spent_ms = run.spent_ms,
                    .compiled = compiled};
    if (told.leader && node.logs.contains(id)) told.status = search.status;
    if (told.leader)
      told.activities[Activity::kSearching] =
          static_cast<uint64_t>(1e6 * search.searched / search.job.states_per_second);
    if (blocked_since_ms_.contains(id)) told.idle_ms = now_ms_ - blocked_since_ms_[id];
    told.outgrown = told.trial &&
                    (static_cast<double>(told.status.states) >= std::min(1e6, search.job.states_per_second) ||
                     (search.job.lead_in_s > 0 && run.spent_ms > 1000));
    if (blocked_since_ms_.contains(id) && now_ms_ - blocked_since_ms_[id] >= 5000) {
      for (const Peer& peer : group.peers) {
        const size_t other = processes_.at(peer.worker);
        if (!nodes[other].alive || nodes[other].paused || cuts.contains({index, other}) ||
            cuts.contains({other, index})) {
          told.status.suspects.push_back(peer.member);
        }
      }
    }
    report.tasks.push_back(std::move(told));
  }
  for (const JobId id : node.logs) {
    if (!node.tasks.contains(id)) report.logs.push_back(id);
  }
  return report;
}

void ModelFleet::speak(size_t index) {
  Node& node = nodes[index];
  if (!node.alive || !node.audible || node.paused) return;
  const bool leads = std::ranges::any_of(node.tasks, [](const auto& run) {
    return run.second.group == nullptr || run.second.group->assignment.leader == run.second.member;
  });
  if (node.link == 0) {
    const auto scaled = [&](uint64_t bytes) {
      return static_cast<uint64_t>(node.size * static_cast<double>(bytes));
    };
    node.link = ++last_id_;
    node.orders_seen = 0;
    links_[node.link] = index;
    scheduler->receive(
        node.link,
        Hello{node.id, name_of(index), name_of(index) + ":1", scaled(uint64_t{3} << 30), scaled(disk_bytes),
              std::exchange(node.crashed_in, {}), report_of(index), true,
              static_cast<uint64_t>(node.most_size * (3U << 30)), "", node.domain, "", node.is_spot});
  } else if (now_ms_ - node.reported_ms >= (leads ? 250 : 1000)) {
    const std::vector<uint8_t> bytes = encode(FromWorker(report_of(index)));
    timed([&] { scheduler->receive(node.link, decode_from_worker(bytes)); });
    node.reported_ms = now_ms_;
  }
  for (const JobId id : node.results) {
    scheduler->receive(node.link, Finished{id, searches.at(id).identity, {searches.at(id).ending, ""}});
  }
}

void ModelFleet::send(LinkId link, const ToWorker& message) {
  ++orders;
  if (links_.contains(link)) nodes[links_[link]].inbox.push_back(message);
}

void ModelFleet::close(LinkId link) {
  if (const auto entry = links_.extract(link)) {
    nodes[entry.mapped()].link = 0;
    nodes[entry.mapped()].inbox.clear();
  }
}

void ModelFleet::log(const std::string& line) {
  if (std::getenv("RINGCHECK_TEST_LOG") != nullptr) fmt::print("{:8} ms  {}\n", now_ms_, line);
}

void ModelFleet::write(std::function<void()> effect, Done done) {
  writes_.emplace_back([this, token = token_, effect = std::move(effect), done = std::move(done)] {
    const WriteFate outcome = token == token_ ? fate : WriteFate::kDeposed;
    if (outcome == WriteFate::kSaved) effect();
    done(outcome);
  });
}

void ModelFleet::save_result(JobId job, const JobResult& result, Done done) {
  const auto effect = [this, job, json = result.json] {
    Search& search = searches.at(job);
    if (search.result) return;
    search.result = json;
    search.saved_ms = now_ms_;
  };
  write(effect, std::move(done));
}

void ModelFleet::save_early_trace(JobId /*job*/, const JobResult& /*result*/, Done done) {
  write([] {}, std::move(done));
}

void ModelFleet::save_note(JobId job, const std::string& note, Done done) {
  write([this, job, note] { searches.at(job).note = note; }, std::move(done));
}

void ModelFleet::save_roster(const std::string& roster, Done done) {
  write([this, roster] { roster_ = roster; }, std::move(done));
}

}  // namespace ringcheck::fleet

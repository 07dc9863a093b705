#include "simulator/judge.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cells/common/messages.h"
#include "language/length/length.h"
#include "report/result.h"
#include "search/links/frame.h"
#include "search/log/piece.h"

namespace ringcheck::simulator {
namespace {

constexpr uint32_t kLastLevels = 4;
constexpr std::array kSignsOfAFlip = {"changed in memory", "that the state has no room for"};
constexpr std::array kFaultsOfMembers = {"a member was lost", "another member has led"};

bool mentions(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

bool is_finding_of(const Specimen& specimen, const std::string& finding) {
  return std::ranges::any_of(specimen.searches, [&](const Search& search) {
    const std::optional<FoundViolation>& right = search.outcome.violation;
    // Until a hunt has shrunk its lowest failing seed, it knows neither the kind nor the depth.
    if (search.limits.work_of_runs != 0 && right && finding == "random runs found a violation") return true;
    return search.limits.traces && right && mentions(finding, name_of(right->kind)) &&
           finding.ends_with(fmt::format(" depth {}", right->depth));
  });
}

bool is_report_of_busy_cells(std::string_view payload) {
  const std::optional<cells::Letter> letter = search::decode<cells::Letter>(payload);
  const auto* report = letter ? std::get_if<cells::Report>(&*letter) : nullptr;
  return report != nullptr && report->found > 0 && !report->is_idle;
}

bool leaves_out(const Assignment& now, const Assignment& before) {
  std::set<MemberId> listed(now.members.begin(), now.members.end());
  listed.insert(now.leaving.begin(), now.leaving.end());
  return !std::ranges::all_of(before.members, [&](MemberId member) { return listed.contains(member); });
}

}  // namespace

void Judge::see(Node node, const fleet::Assign& assign) {
  const Assignment& now = assign.group->assignment;
  if (now.term <= assignments_[assign.job].term || saved_.contains(assign.job)) return;
  const Assignment before = std::exchange(assignments_[assign.job], now);
  Roster& roster = rosters[assign.job] = {};
  for (const fleet::Peer& peer : assign.group->peers) {
    roster.insert(peer.member == now.leader ? roster.begin() : roster.end(), node_of(peer));
  }
  world_.log("job {} has term {}.{} on {}, {} leaving", assign.job, now.term >> 32, now.term & UINT32_MAX,
             roster, now.leaving.size());
  set_aside_.erase(assign.job);
  if (tried_again_.contains(assign.job) && now.members.size() > before.members.size())
    world_.count("groups grown after a second try began");
  if (before.term == 0) return on_moment(Moment::kStart, node, assign.job);
  const bool lost = leaves_out(now, before);
  if (!lost && now.members.size() > before.members.size()) world_.count("groups grown");
  if (!now.leaving.empty()) world_.count("groups with members leaving");
  if (now.members.size() > scenario_.worker.tuning.direct_members) world_.count("groups with two hops");
  on_moment(lost ? Moment::kRecovery : Moment::kRegrouping, node, assign.job);
}

void Judge::see(Node node, const fleet::Report& report) {
  for (const fleet::TaskReport& run : report.tasks) {
    const MemberStatus& status = run.status;
    world_.log("  worker {} reports job {}{}: term {}.{}, phase {}, level {} of {}, {} bytes, {} suspects",
               node, run.job, run.leader ? " as leader" : "", run.term >> 32, run.term & UINT32_MAX,
               static_cast<int>(status.phase), status.level, status.closed_levels, status.memory_bytes,
               status.suspects.size());
    if (status.failed_checks > flipped_[run.job])
      fail_unless_lenient(fmt::format("job {} failed a check of its own", run.job));
    if (!status.finding.empty() && !is_finding_of(specimen_of(run.job), status.finding))
      world_.fail(fmt::format("a wrong answer: job {} reports that {}", run.job, status.finding));
    if (status.phase == MemberPhase::kSearching && !ended_searches_.contains({run.job, run.identity})) {
      if (status.by == SearchBy::kCells && run.leader) see_line(run);
      reached_[run.job] = std::max(reached_[run.job], status.level);
    }
    if (status.phase == MemberPhase::kSuspended) set_aside_.insert(run.job);
    if (status.phase == MemberPhase::kTracing) on_moment(Moment::kTraceWalk, node, run.job);
    if (status.phase == MemberPhase::kNeedsRoom) on_moment(Moment::kNoRoom, node, run.job);
    const Search& last = specimen_of(run.job).searches.back();
    if (status.phase == MemberPhase::kSearching &&
        status.level + kLastLevels >= (status.is_unordered() ? last.final_progress : last.outcome.depth)) {
      on_moment(Moment::kLastLevels, node, run.job);
    }
  }
}

// However its group changes, a proof goes back only after a fault or a shortage.
void Judge::see_line(const fleet::TaskReport& run) {
  if (faults_ || scenario_.memory != Memory::kRoomy || run.term != assignments_[run.job].term) return;
  if (run.status.level < reached_[run.job] && flipped_[run.job] == 0) {
    fail_unless_lenient(fmt::format("job {} went back from progress {} to {} with no fault", run.job,
                                    reached_[run.job], run.status.level));
  }
}

void Judge::see_outcome(Node node, JobId job) {
  if (rosters.contains(job) && std::ranges::count(rosters.at(job), node) == 0)
    world_.count("outcomes from outside the group");
}

void Judge::see_frame(Node from, JobId job, std::string_view frame) {
  const search::FrameHeader header = search::header_of(frame);
  if (header.kind == search::FrameKind::kCredit) world_.count("credits sent by themselves");
  if (header.kind == search::FrameKind::kFragment) world_.count("fragments of long payloads");
  if (header.lane == search::Lane::kLoans)
    return world_.count(frame.size() > sizeof header + 8 ? "loans of states" : "other words about loans");
  if (header.kind != search::FrameKind::kData || header.lane == search::Lane::kLevels) return;
  if (header.lane == search::Lane::kControl) {
    const bool is_of_cells = world_.options.cells && is_report_of_busy_cells(frame.substr(sizeof header));
    return on_moment(is_of_cells ? Moment::kCells : Moment::kSurvey, from, job);
  }
  // The last fragment of a long payload is taken for one of copying.
  const bool moved =
      static_cast<search::PieceMessage>(frame.at(sizeof header)) == search::PieceMessage::kMoved;
  world_.count(moved ? "pieces moved" : "messages of copying");
  on_moment(moved ? Moment::kMove : Moment::kCopy, from, job);
}

// A line about a job tells of a new epoch, or says why a member gave one up. Most reasons need a fault or a
// shortage to explain them.
void Judge::see_worker_log(Node node, const std::string& line) {
  world_.log("worker {}: {}", node, line);
  if (!line.starts_with("job ") || mentions(line, " spent, in ms: ")) return;
  const JobId job = std::strtoul(&line[line.find(' ')], nullptr, 10);
  if (const char* event = explained_event_of_cells(line)) return world_.count(event);
  if (const char* event = explained_setback_of_cells(job, line)) return world_.count(event);
  const bool small_disks = scenario_.worker.disk_bytes < (1 << 30);
  // What a full disk refuses goes to the overflow, which that fault spares, or else to a little memory.
  const bool may_lack_waypoints = disk_faults_ || small_disks || (full_disks_ && !scenario_.overflows);
  if (mentions(line, " begins an epoch on ")) {
    see_plan(line);
  } else if (mentions(line, " has a checkpoint of ")) {
    world_.count("checkpoints taken");
  } else if (mentions(line, "a peer has left the epoch")) {
    world_.count("epochs deserted");
  } else if (mentions(line, "out of memory") && scenario_.memory != Memory::kRoomy) {
    world_.count("epochs out of memory");
    note_shortage(job);
  } else if (mentions(line, "a piece of the log is missing or damaged") && disk_faults_) {
    world_.count("damaged logs found");
  } else if (mentions(line, "cannot write its checkpoint") && (small_disks || full_disks_ || disk_faults_)) {
    world_.count("checkpoints that did not fit");
    short_of_room_.insert(job);  // It begins again if it was being set aside.
  } else if (mentions(line, "as states have overflowed") && scenario_.overflows &&
             scenario_.memory != Memory::kRoomy) {
    world_.count("checkpoints that overflow spoilt");
  } else if (mentions(line, "the trace needs a level that was not kept") && may_lack_waypoints) {
    world_.count("waypoints made again");
  } else if (std::ranges::any_of(kSignsOfAFlip, [&](auto sign) { return mentions(line, sign); }) &&
             ++flips_found_[{node, line.substr(0, line.find_first_of(":,"))}] <= flipped_[job]) {
    world_.count("flipped bits found");
  } else {
    fail_unless_lenient("a rewind that no fault explains: " + line);
  }
}

const char* Judge::explained_event_of_cells(const std::string& line) const {
  if (mentions(line, " ends its cells, since ")) return "alarms of cells";
  if (mentions(line, " has mostly waited for ")) return "waits of cells";
  if (mentions(line, " states by cells, ")) return "large proofs by cells";
  if (line.ends_with("its group has grown")) return "young cells begun again";
  if (line.ends_with(" under a new leader")) return "cells taken over";
  if (line.ends_with(" left a deal half told")) return "cells begun again by a new leader";
  if (mentions(line, " searches the cells of ")) return "cells inherited";
  if (line.ends_with(" states in cells")) return "checkpoints of cells";
  if (mentions(line, " takes up a checkpoint of its cells")) return "cells restored";
  if (line.ends_with("members hand their cells over")) return "cells handed over";
  if (line.ends_with("a later base has turned up")) return "later checkpoints taken up";
  if (faults_ && line.ends_with("a piece of its base is lost")) return "bases lost";
  if (line.ends_with("a member has gone during a restore")) return "restores of cells begun again";
  if (scenario_.memory != Memory::kRoomy && line.ends_with(" a member's cells outgrew its memory") &&
      !mentions(line, " goes on by levels"))
    return "cells out of memory";
  return nullptr;
}

const char* Judge::explained_setback_of_cells(JobId job, const std::string& line) {
  const bool is_roomy = scenario_.memory == Memory::kRoomy;
  const auto is_cause = [&](std::string_view cause) { return line.ends_with(cause); };
  if (is_cause("a member has a later checkpoint")) return "later checkpoints taken up";
  if (faults_ && std::ranges::any_of(kFaultsOfMembers, is_cause)) return "cells begun again";
  if (disk_faults_ && is_cause("its checkpoint cannot be read")) return "damaged checkpoints of cells";
  if (mentions(line, " goes on by levels") && !is_roomy) {
    short_of_room_.insert(job);
    return "proofs that went on by levels";
  }
  return nullptr;
}

// With no fault, a job goes back only if its own states, checkpoint or waypoints did not fit.
void Judge::see_plan(const std::string& line) {
  world_.count("epochs planned");
  const auto number_after = [&](std::string_view words) {
    return std::strtoul(&line[line.find(words) + words.size()], nullptr, 10);
  };
  const JobId job = number_after("job ");
  const uint64_t partitions = std::strtoul(&line[line.find(" of ", line.find("moving ")) + 4], nullptr, 10);
  const uint64_t before = std::exchange(partitions_[job], partitions);
  if (partitions < before && tried_again_.contains(job)) coarsened_.insert(job);
  if (partitions > before) coarsened_.erase(job);
  if (line.ends_with("out of memory")) note_shortage(job);
  if (faults_ || short_of_room_.contains(job) || mentions(line, "was not kept")) reached_[job] = 0;
  if (reached_[job] > 0) world_.count("epochs planned before any fault");
  if (number_after("from level ") < reached_[job])
    fail_unless_lenient("levels are repeated with no fault: " + line);
}

void Judge::note_flip(Node node, JobId job) {
  world_.log("a bit of job {} flips on worker {}", job, node);
  ++flipped_[job];
}

void Judge::note_shortage(JobId job) {
  if (scenario_.memory == Memory::kRoomy)
    fail_unless_lenient(fmt::format("job {} is out of room on a roomy fleet", job));
  short_of_room_.insert(job);
}

void Judge::see_second_try(JobId job) {
  tried_again_.insert(job);
  if (!rosters.contains(job)) return;
  const Roster& own = rosters.at(job);
  for (const auto& [other, roster] : rosters) {
    if (set_aside_.contains(other) && std::ranges::find_first_of(own, roster) != own.end())
      world_.count("second tries beside another job's logs");
  }
  on_moment(Moment::kSecondTry, own.front(), job);
}

void Judge::see_scheduler_log(const std::string& line) {
  world_.log("scheduler: {}", line);
  if (mentions(line, "could not reach each other")) world_.count("members evicted");
  const JobId job = std::strtoul(&line[line.find(' ')], nullptr, 10);
  if (mentions(line, " is out of room")) note_shortage(job);
  if (mentions(line, "tries once more")) see_second_try(job);
  if (mentions(line, " begins again, as ")) world_.count("jobs begun again");
  if (mentions(line, "is set aside")) world_.count("jobs set aside");
  // No level here takes minutes.
  if (mentions(line, "stood still") || mentions(line, "has not finished its level in time"))
    fail_unless_lenient("the scheduler had to break a deadlock: " + line);
}

// A result is a function of the outcome, apart from its statistics, so a right one need not be made again.
JobResult Judge::describe(Node node, JobId job, size_t stage, const SearchOutcome& outcome) {
  const Specimen& specimen = specimen_of(job);
  world_.log("worker {} has the outcome of job {}", node, job);
  if (is_time_limit(outcome.cause)) {
    world_.count("jobs explained when their time was up");
    return {make_result_without_compiling(specimen.spec.variant, {.reason = outcome.reason}).json};
  }
  if (outcome.cause == Cause::kNoRoom)
    return {make_result_without_compiling(specimen.spec.variant, {.reason = outcome.reason}).json};
  if (const std::string wrong = difference(specimen.search_at(stage).outcome, outcome); !wrong.empty()) {
    world_.fail(fmt::format("a wrong answer: job {} has {}", job, wrong));
  }
  if (outcome.unordered && outcome.verdict == Verdict::kSafe) world_.count("proofs by cells");
  if (const auto& plan = specimen.search_at(stage).plan; plan && plan->name() == "survey")
    world_.count("surveys");
  if (specimen.search_at(stage).limits.work_of_runs != 0) {
    world_.count(outcome.violation ? "hunts that met a violation" : "clean hunts");
    if (outcome.recoveries > 0) world_.count("hunts after a recovery");
    if (outcome.workers > 1) world_.count("hunts on several workers");
  }
  if (coarsened_.erase(job) > 0) world_.count("outcomes of a second try with fewer partitions");
  if (outcome.recoveries > 0) world_.count("outcomes after a recovery");
  if (!specimen.search_at(stage).limits.traces)
    world_.count(has_any_length(specimen.program) ? "searches of forms" : "searches of parts");
  on_moment(Moment::kResult, node, job);
  if (stage + 1 == scenario_.jobs.at(job - 1).searches) return specimen.result;
  world_.count("searches with another to follow");
  JobSpec ended = scenario_.jobs.at(job - 1).spec;
  ended.stage.resize(stage);
  ended_searches_.emplace(job, fleet::identity_of(ended));
  reached_[job] = 0;
  JobResult next = outcome.violation && specimen.search_at(stage).hunts
                       ? describe_early(job, stage, *outcome.violation)
                       : JobResult();
  next.next_stage.resize(stage + 1);
  return next;
}

JobResult Judge::describe_early(JobId job, size_t stage, const FoundViolation& found) {
  const Specimen& specimen = specimen_of(job);
  Result result = result_of(specimen.search_at(stage).plan.value().early(found, Errands()).value(), 0);
  const std::optional<FoundViolation>& right = specimen.outcome().violation;
  if (result.trace.empty() || !right || found.depth < right->depth)
    world_.fail(fmt::format("a wrong answer: job {} has the early result {}", job, result.json));
  traced_.insert(job);
  return {std::move(result.json), std::move(result.trace)};
}

// Only if the job can have reached it.
Cause Judge::limit_that_ended(JobId job, const JobResult& result) const {
  const Submission& submitted = scenario_.jobs.at(job - 1);
  const TimeLimits& time = submitted.spec.time;
  const auto now_ms = static_cast<int64_t>(world_.now_us() / kMs);
  for (const auto& [limit, is_reached] :
       {std::pair(Cause::kMaxTime, time.max_ms > 0 && now_ms - submitted.at_us / kMs >= time.max_ms),
        std::pair(Cause::kFinishBy, time.finish_by_ms > 0 && now_ms >= time.finish_by_ms),
        std::pair(Cause::kFirstTrace, time.first_trace && traced_.contains(job))}) {
    if (is_reached && mentions(result.json, reason_at(limit, time))) return limit;
  }
  return Cause::kNone;
}

void Judge::see_saved(JobId job, const JobResult& result) {
  world_.log("the result of job {} is saved", job);
  saved_.insert(job);
  rosters.erase(job);
  const JobResult& right = specimen_of(job).result;
  const Cause limit = limit_that_ended(job, result);
  if (mentions(result.json, "had been found") && (limit == Cause::kNone || !traced_.contains(job))) {
    world_.fail(fmt::format("job {} has a violation without its trace: {}", job,
                            result.json.substr(result.json.find("\"reason\""), 200)));
  } else if (result.json == right.json && result.trace == right.trace) {
    world_.count(right.trace.empty() ? "right results without a trace" : "right results with a trace");
  } else if (limit != Cause::kNone) {
    world_.count(limit == Cause::kFirstTrace ? "jobs ended by their first trace" : "jobs out of time");
  } else if (mentions(result.json, kCancelReason) && cancelled_.contains(job)) {
    world_.count("jobs cancelled");
  } else if (mentions(result.json, "It does not fit") && scenario_.memory == Memory::kCramped) {
    world_.count("jobs too big for a cramped fleet");
  } else {
    const size_t reason = result.json.find("\"reason\"");
    world_.fail(fmt::format("job {} has an avoidable result: {}", job, result.json.substr(reason, 160)));
  }
}

bool Judge::some_job_lacks_room() const {
  return std::ranges::any_of(short_of_room_, [&](JobId job) { return !saved_.contains(job); });
}

std::string Judge::unsaved() const {
  std::vector<JobId> jobs;
  for (const Submission& job : scenario_.jobs) {
    if (!saved_.contains(job.spec.id)) jobs.push_back(job.spec.id);
  }
  return fmt::format("{}", jobs);
}

void Judge::fail_unless_lenient(const std::string& why) {
  if (!world_.options.answers_only) world_.fail(why);
}

}  // namespace ringcheck::simulator

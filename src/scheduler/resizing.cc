#include "scheduler/resizing.h"

#include <fmt/core.h>

#include <algorithm>

namespace ringcheck::fleet {
namespace {

constexpr int64_t kLongCompileMs = 10'000;
constexpr int64_t kSlowMs = 120'000;
// A move stops the search while memory crosses the network, so a fuller group waits longer between moves.
constexpr int64_t kBytesPerMsOfGap = 80'000;
// A level can take hours. A job that keeps others waiting for its end this long goes back to its checkpoint.
constexpr int64_t kLongestLeavingMs = 120'000;

uint32_t short_of(const JobEntry& job, uint32_t workers) { return workers - std::min(workers, job.size()); }

// Whether a job that is gathering its holders counts on this one.
bool is_awaited(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.holds, [&](JobId id) {
    const JobEntry& job = state.jobs.at(id);
    return !job.result && (job.inherited || job.holders.at(worker.name).running);
  });
}

class Resizer {
 public:
  Resizer(State& state, const std::vector<Share>& shares) : state_(state) {
    for (const Share& share : shares) {
      if (share.need > 0 && !share.job->suspending) {
        running_.push_back(share);
      } else {
        set_aside(*share.job);
      }
    }
    for (auto& [name, worker] : state.workers) {
      if (worker.resident == nullptr && state.ready(worker) && !is_awaited(state, worker))
        free_.push_back(&worker);
    }
    std::ranges::sort(free_, {}, [&](const WorkerEntry* worker) {
      return std::tuple(!swift(*worker), !worker->holds.empty(), ~worker->memory_limit_bytes,
                        std::string_view(worker->name));
    });
  }

  void run() {
    for (const Share& share : running_) meet_need(share);
    std::ranges::sort(running_, {},
                      [](const Share& s) { return std::pair(1.0 * s.job->size() / s.target, s.job->id()); });
    for (const Share& share : running_) grow(share);
    std::for_each(running_.rbegin(), running_.rend(), [&](const Share& share) { shrink(share); });
    for (const Share& share : running_) {
      replace_slow(share);
      let_go(share);
    }
  }

 private:
  // Whether adding this free worker to a group would speed it up.
  bool swift(const WorkerEntry& worker) const {
    return state_.now_ms >= worker.slow_until_ms && worker.guests.empty();
  }

  bool may_move(const JobEntry& job, int64_t gaps) const {
    const auto move_ms = static_cast<int64_t>(job.progress.memory_bytes / kBytesPerMsOfGap);
    return job.is_in(MemberPhase::kSearching) && job.progress.term == job.term &&
           state_.now_ms - job.assigned_ms >= gaps * (state_.options.resize_gap_ms + move_ms);
  }

  // Gives the job up to `count` free workers that suit.
  void take(JobEntry& job, uint32_t count, const std::function<bool(const WorkerEntry&)>& suits) {
    std::erase_if(free_, [&](WorkerEntry* worker) {
      if (count == 0 || state_.excludes(job, *worker) || !suits(*worker)) return false;
      state_.settle(job, *worker);
      --count;
      return true;
    });
  }

  uint32_t spare() const { return free_.size() - std::min<size_t>(free_.size(), lacking_); }

  // A job that has nowhere else to go stays on draining workers.
  void set_aside(JobEntry& job) {
    if (job.members.empty() || (!job.suspending && (state_.in_service == 0 || state_.regrouping()))) return;
    if (!std::exchange(job.suspending, true)) {
      state_.host.log(fmt::format("job {} is set aside", job.id()));
      job.changed = true;
    } else if (job.is_in(MemberPhase::kSuspended) || job.is_in(MemberPhase::kNeedsRoom) || overdue(job)) {
      return state_.remove_members(job);
    }
    coming_ +=
        std::ranges::count_if(job.members, [](const auto& m) { return !m.guest && !m.worker->draining; });
  }

  bool overdue(const JobEntry& job) const {
    return !job.changed && state_.now_ms - job.assigned_ms > kLongestLeavingMs;
  }

  // Workers that are free are kept for a job until it can have all that it lacks, and so make one move.
  void meet_need(const Share& share) {
    JobEntry& job = *share.job;
    // A group without room makes no plan, and so releases nobody: those that were to leave must stay and
    // help.
    const bool full = job.is_in(MemberPhase::kNeedsRoom);
    for (MemberEntry& member : job.members) {
      if (!member.leaving || member.guest || member.worker->draining) continue;
      if (full) {
        member.leaving = false;
        job.changed = true;
      } else {
        ++coming_;
      }
    }
    const uint32_t lack = short_of(job, share.need);
    if (lack == 0) return;
    if (lack <= spare() || (job.changed && job.size() > 0)) {
      // It is cheapest to go on where its states are, even if that is on more workers than it needs.
      take(job, job.spec->workers > 0 ? lack : spare(), [&](const WorkerEntry& worker) {
        return worker.holds.contains(job.id()) || job.member_on(worker) != nullptr;
      });
      take(job, std::min(spare(), short_of(job, share.need)), [](const WorkerEntry&) { return true; });
    }
    lacking_ += short_of(job, share.need);
  }

  // A group grows by half or more, and by less only if it is changing anyway or has long been left alone.
  void grow(const Share& share) {
    JobEntry& job = *share.job;
    const uint32_t size = job.size();
    if (size < share.need || size >= share.target) return;
    const auto is_swift = [&](const WorkerEntry& worker) { return swift(worker); };
    const uint32_t swift_workers =
        std::ranges::count_if(free_, is_swift, [](auto* worker) -> auto& { return *worker; });
    const uint32_t step = std::min({share.target - size, spare(), swift_workers});
    if (job.changed || (2 * step >= size && may_move(job, 1)) || (10 * step >= size && may_move(job, 4))) {
      take(job, step, is_swift);
    }
    if (2 * share.target >= 3 * job.size() + 2) wished_ += share.target - job.size();
  }

  // A group above its target shrinks at once if another lacks what it needs, and in time if another is far
  // below its target.
  void shrink(const Share& share) {
    JobEntry& job = *share.job;
    const size_t supply = free_.size() + coming_;
    const bool needed = lacking_ > supply && !job.is_in(MemberPhase::kNeedsRoom);
    if (!needed && !(lacking_ + wished_ > supply && may_move(job, 2))) return;
    uint32_t size = job.size();
    for (auto member = job.members.rbegin(); member != job.members.rend() && size > share.target; ++member) {
      if (!member->stays() || member->id == job.leader) continue;
      member->leaving = job.changed = true;
      --size;
      ++coming_;
    }
  }

  void replace_slow(const Share& share) {
    JobEntry& job = *share.job;
    for (const MemberId id : may_move(job, 1) ? job.progress.slow : std::vector<MemberId>()) {
      if (job.member(id) == nullptr || !job.member(id)->stays()) continue;
      job.member(id)->worker->slow_until_ms = state_.now_ms + kSlowMs;
      take(job, std::min(spare(), 1U), [&](const WorkerEntry& worker) { return swift(worker); });
      if (job.size() > share.need) job.member(id)->leaving = job.changed = true;
    }
  }

  // Guests and members on draining workers leave once the rest can do without them.
  void let_go(const Share& share) {
    JobEntry& job = *share.job;
    const uint32_t size = job.size();
    // A guest that is still compiling has nothing to hand over, and may be short of memory where it is.
    const auto compiles = [](const auto& member) {
      return member.guest && !member.leaving && !member.report.compiled;
    };
    while (size >= share.need && state_.now_ms - job.formed_ms > kLongCompileMs &&
           std::ranges::any_of(job.members, compiles)) {
      WorkerEntry& worker = *std::ranges::find_if(job.members, compiles)->worker;
      state_.remove_member(job, worker);
      state_.remove_holder(job, worker);
    }
    for (MemberEntry& member : job.members) {
      const bool spared = member.worker->draining
                              ? size >= std::max(job.progress.needed_members, job.note.too_few + 1)
                              : member.guest && size >= share.need;
      if (spared && !std::exchange(member.leaving, true)) job.changed = true;
    }
    const auto blocks = [](const MemberEntry& member) { return member.leaving && !member.guest; };
    if (lacking_ > free_.size() && overdue(job) && std::ranges::any_of(job.members, blocks)) {
      state_.host.log(fmt::format("job {} has not finished its level in time to give up workers", job.id()));
      state_.remove_members(job);
    }
  }

  State& state_;
  std::vector<Share> running_;
  std::vector<WorkerEntry*> free_;  // The best are first.
  uint32_t coming_ = 0;             // Workers that are leaving their groups.
  uint32_t lacking_ = 0;            // Workers that jobs need and have not got.
  uint32_t wished_ = 0;             // Workers that groups far below their target could use.
};

}  // namespace

void resize(State& state, const std::vector<Share>& shares) { Resizer(state, shares).run(); }

}  // namespace ringcheck::fleet

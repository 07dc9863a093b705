#include "scheduler/resizing.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/drains.h"
#include "scheduler/trials.h"
#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr double kPayback = 1.5;      // A move for speed must save this many times what it costs.
constexpr uint32_t kLeastGrowth = 8;  // It adds an eighth, unless that is more than the job can use.
constexpr double kShortLevelS = 0.1;
// A proof takes a while to show up a slow link, and then searches that member's share again. So even a small
// one shuns it for a minute.
constexpr uint32_t kLeastHeldUp = 48;
constexpr int64_t kLongCompileMs = 10'000;
// A level can take hours. A job that keeps others waiting for its end this long goes back to its checkpoint.
constexpr int64_t kLongestLeavingMs = 120'000;
constexpr int64_t kLongLeavingMs = 10'000;
// For so long at most a job goes without the members of a proof by cells: as a guest, or far below its share.
constexpr int64_t kPatienceOfAGuestMs = 45'000;
constexpr int64_t kPatienceOfAGroupMs = 100'000;
constexpr int64_t kMeasuringMs =
    10'000;  // Before that, a proof may be too young to know how many it can use.

// Stable. It finds each key once, in the order that the items had.
template <typename Item>
void sort_by_key(std::vector<Item>& items, const auto& key_of) {
  std::vector<std::pair<decltype(key_of(items.front())), size_t>> keys;
  keys.reserve(items.size());
  for (const Item& item : items) keys.emplace_back(key_of(item), keys.size());
  if (std::ranges::is_sorted(keys)) return;
  std::ranges::sort(keys);
  const std::vector<Item> before = items;
  std::ranges::transform(keys, items.begin(), [&](const auto& key) { return before[key.second]; });
}

uint32_t short_of(const JobEntry& job, uint32_t workers) {
  return workers - std::min<uint32_t>(workers, job.size() + job.recruits.size());
}

// The job's workers that were told to leave some time ago, and are still in a long level or run.
uint32_t lingering_in(const State& state, const JobEntry& job) {
  if (job.progress.phase != MemberPhase::kSearching) return 0;
  return std::ranges::count_if(job.members, [&](const MemberEntry& member) {
    return member.leaving && !member.guest && !member.drains() &&
           state.now_ms - member.stayed_ms > kLongLeavingMs;
  });
}

// The most work that a member's leaving can lose.
int64_t stake_ms(const JobEntry& job) {
  if (!job.goes_by_cells()) return 0;
  return static_cast<int64_t>(1000 * work_done_s(job)) / std::max(job.size(), 1U);
}

// Whether a job that is gathering its holders counts on this one.
bool is_counted_on(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.holds, [&](JobId id) {
    const JobEntry& job = state.jobs.at(id);
    return !job.result && (job.phase == Phase::kGathering || job.holders.at(worker.name).running);
  });
}

// A job is expected to go on for at least as long again as it has run. Moves that follow each other closely,
// or add little, are better made as one.
bool growth_pays(const State& state, const Allotment& share, uint32_t more) {
  const JobEntry& job = *share.job;
  const bool is_little = kLeastGrowth * more < job.size();
  if (job.progress.is_unordered())
    return state.now_ms - job.assigned_ms >= state.move_ms(job, job.size()) / (is_little ? 1 : kLeastGrowth);
  if (!job.is_steady() || (is_little && more < short_of(job, share.most))) return false;
  const uint32_t size = std::max(job.size(), 1U);
  const double ahead_ms = std::max(work_ahead_s(job) * 1000, static_cast<double>(job.note.served_ms));
  const double saved_ms = ahead_ms / size * more / (size + more);
  const double price_ms = kPayback * static_cast<double>(state.move_ms(job, size + more));
  return saved_ms >= price_ms && static_cast<double>(state.now_ms - job.assigned_ms) >= 2 * price_ms;
}

// Of the members that stay.
std::map<std::string_view, uint32_t> domain_sizes(const JobEntry& job) {
  std::map<std::string_view, uint32_t> sizes;
  for (const MemberEntry& member : job.members) {
    if (member.stays()) ++sizes[member.worker->domain];
  }
  return sizes;
}

// The newest members of the largest domain leave first, and never the leader. Gives how many do.
uint32_t release_down_to(JobEntry& job, uint32_t size) {
  std::map<std::string_view, uint32_t> sizes;
  if (const MemberEntry* leader = job.member(job.leader); leader != nullptr && leader->stays())
    ++sizes[leader->worker->domain];
  std::multimap<uint32_t, MemberEntry*> by_turn;
  for (MemberEntry& member : job.members) {
    if (member.stays() && member.id != job.leader) by_turn.emplace(sizes[member.worker->domain]++, &member);
  }
  const uint32_t count = std::min<size_t>(job.size() - std::min(job.size(), size), by_turn.size());
  for (auto entry = std::prev(by_turn.end(), count); entry != by_turn.end(); ++entry) {
    entry->second->leaving = true;
    job.mark_changed();
  }
  return count;
}

class Resizer {
 public:
  Resizer(State& state, const std::vector<Allotment>& shares) : state_(state) {
    for (const Allotment& share : shares) {
      JobEntry& job = *share.job;
      if (share.need == 0) job.lacking_ms.reset();
      if (job.phase == Phase::kBorrowing && !share.borrows) state.enter(job, Phase::kOutgrown);
      if (job.phase == Phase::kConcluding) {
        if (share.need == 0) state.keep_only_leader(job);
      } else if (job.phase == Phase::kSuspending || (share.need == 0 && !share.borrows)) {
        set_aside(job);
      } else if (share.need > 0) {
        running_.push_back(share);
      } else {
        if (job.members.empty()) add_guests(state, job, job.need());
        if (!job.members.empty()) state.enter(job, Phase::kBorrowing);
      }
    }
    for (auto& [name, worker] : state.workers) {
      if (worker.resident == nullptr && worker.recruit.job == nullptr && state.ready(worker) &&
          !is_counted_on(state, worker)) {
        free_.push_back(&worker);
      }
    }
    // Domains take turns, so that a group gets several.
    std::map<std::string_view, uint32_t> sizes;
    const auto by_lot = [&](const WorkerEntry* worker) { return state.lot_of(*worker); };
    sort_by_key(free_, by_lot);
    sort_by_key(free_, [&](const WorkerEntry* worker) {
      return std::tuple(!swift(*worker), !worker->holds.empty(), ~worker->memory_limit_bytes,
                        sizes[worker->domain]++);
    });
  }

  void run() {
    for (const Allotment& share : running_) spread(*share.job);
    for (size_t place = 0; place < running_.size(); ++place) {
      meet_need(running_[place]);
      make_way(place);
    }
    sort_by_key(running_,
                [](const Allotment& s) { return std::pair(1.0 * s.job->size() / s.target, s.job->id()); });
    for (const Allotment& share : running_) grow(share);
    sort_by_key(running_, [&](const Allotment& s) {
      return std::tuple(stake_ms(*s.job), state_.move_ms(*s.job, s.target), s.job->id());
    });
    for (const Allotment& share : running_) {
      share.job->goes_by_cells() ? shrink_cells(share) : shrink(share);
      stand_in(share);
      refill_reserve(share);
      replace_slow(share);
      enlist(*share.job);
      let_go(share);
    }
  }

 private:
  bool is_stopped(const JobEntry& job) const {
    return job.change == GroupChange::kLoss || stopped_.contains(job.id());
  }

  // Its search has stopped or has hardly begun, so more members cost it no further move.
  bool is_forming(const JobEntry& job) const {
    return is_stopped(job) || job.progress.phase == MemberPhase::kNeedsRoom || job.members.empty();
  }

  // Whether adding this free worker to a group would speed it up.
  bool swift(const WorkerEntry& worker) const { return !state_.slow(worker) && worker.guests.empty(); }

  // Gives the job up to `count` free workers that suit.
  void take(JobEntry& job, uint32_t count, const auto& suits) {
    if (count == 0) return;
    std::erase_if(free_, [&](WorkerEntry* worker) {
      if (count == 0 || !state_.suits(job, *worker) || !suits(*worker)) return false;
      // In no order, nobody waits for a member that compiles.
      const bool joins_now = is_forming(job) || job.progress.is_unordered() || has_part(job, *worker);
      joins_now ? state_.settle(job, *worker) : state_.recruit(job, *worker);
      --count;
      return true;
    });
  }

  void take_swift(JobEntry& job, uint32_t count) {
    take(job, count, [&](const WorkerEntry& worker) { return swift(worker); });
  }

  static bool has_part(JobEntry& job, const WorkerEntry& worker) {
    return worker.holds.contains(job.id()) || job.member_on(worker) != nullptr;
  }

  uint32_t spare() const { return free_.size() - std::min<size_t>(free_.size(), lacking_); }

  uint32_t unreserved() const { return spare() - std::min(spare(), state_.reserve()); }

  uint32_t spare_and_swift(uint32_t most = 1) const {
    most = std::min(most, unreserved());
    uint32_t count = 0;
    for (auto worker = free_.begin(); count < most && worker != free_.end(); ++worker)
      count += swift(**worker) ? 1 : 0;
    return count;
  }

  // A job that has nowhere else to go stays on draining workers.
  void set_aside(JobEntry& job) {
    const bool suspending = job.phase == Phase::kSuspending;
    if (job.members.empty() || (!suspending && (job.usable == 0 || state_.regrouping()))) return;
    if (!suspending) {
      state_.enter(job, Phase::kSuspending);
      state_.host.log(fmt::format("job {} is set aside at {} states", job.id(), job.progress.states));
      state_.dismiss_recruits(job);
      job.mark_changed();
    } else if (job.is_in(MemberPhase::kSuspended) && job.progress.redo_s > 0 && job.note.admitted != 1) {
      // It goes to the head of the line instead, and from there cannot be spared again.
      state_.host.log(fmt::format("job {} goes on, as its disks have no room for it", job.id()));
      job.note.admitted = 1;
      state_.enter(job, job.has_own_workers() ? Phase::kRunning : Phase::kOutgrown);
      job.mark_changed();
      state_.urgent = true;
      return;
    } else if (job.is_in(MemberPhase::kSuspended) || job.is_in(MemberPhase::kNeedsRoom) || overdue(job)) {
      return state_.remove_members(job);
    }
    coming_ +=
        std::ranges::count_if(job.members, [](const auto& m) { return !m.guest && !m.worker->drains(); });
  }

  bool overdue(const JobEntry& job) const {
    return !job.changed() && state_.now_ms - job.assigned_ms > kLongestLeavingMs;
  }

  // A long job whose group is all in one domain trades up to half of it for free workers in others.
  void spread(JobEntry& job) {
    if (!job.progress.is_long || !job.is_steady() || free_.empty()) return;
    const auto sizes = domain_sizes(job);
    if (sizes.size() != 1) return;
    const auto is_outside = [&, domain = sizes.begin()->first](const WorkerEntry& worker) {
      return worker.domain != domain && swift(worker) && state_.suits(job, worker);
    };
    const uint32_t size = job.size();
    if (size < 2 || std::ranges::none_of(free_, [&](auto* worker) { return is_outside(*worker); })) return;
    stopped_.insert(job.id());
    take(job, size / 2, is_outside);
    release_down_to(job, size);
  }

  // Workers that are free are kept for a job until it can have all that it lacks, and so make one move.
  void meet_need(const Allotment& share) {
    JobEntry& job = *share.job;
    coming_ += std::ranges::count_if(
        job.members, [](const auto& m) { return m.leaving && !m.guest && !m.worker->drains(); });
    lingering_ += lingering_in(state_, job);
    const uint32_t lack = short_of(job, share.need);
    if (lack == 0) return job.lacking_ms.reset();
    job.lacking_ms = job.lacking_ms.value_or(state_.now_ms);
    has_waited_ |= state_.now_ms - *job.lacking_ms > kLongestLeavingMs;
    if (lack <= spare() || (is_stopped(job) && job.size() > 0)) {
      if (!job.runs()) stopped_.insert(job.id());
      // It is cheapest to go on where its states are, even if that is on more workers than it needs.
      take(job, job.spec->workers > 0 ? lack : spare(), [&](const auto& w) { return has_part(job, w); });
      // A borrowed core is better than a slow one.
      const bool borrows = !job.members.empty() && !job.runs() && job.note.served_ms < kShortMs;
      take(job, std::min(spare(), short_of(job, share.need)),
           [&](const WorkerEntry& worker) { return !borrows || !state_.slow(worker); });
    }
    lacking_ += short_of(job, share.need);
    if (share.need == 1 && !job.members.empty() && !job.runs() && !job.is_in(MemberPhase::kNeedsRoom))
      guests_waits_ms_.push_back(state_.now_ms - *job.lacking_ms);
  }

  // A guest gets most of its host's core. So it waits for a worker of its own as long as that would cost.
  uint32_t lacking_for(const JobEntry& giver) const {
    const int64_t patience_ms = std::min(stake_ms(giver), kPatienceOfAGuestMs);
    const auto may_wait = [&](int64_t waited_ms) { return waited_ms < patience_ms; };
    return lacking_ - std::ranges::count_if(guests_waits_ms_, may_wait);
  }

  // Shares are counts. A job that needs particular workers gets them from the jobs behind it, the last first.
  void make_way(size_t place) {
    JobEntry& job = *running_[place].job;
    if (job.usable == state_.in_service) return;
    const auto suits = [&](const WorkerEntry* worker) {
      return worker->in_service() && state_.suits(job, *worker);
    };
    const auto held_by = [&](const JobEntry& other) {
      return std::ranges::count_if(other.members,
                                   [&](const auto& member) { return !member.guest && suits(member.worker); });
    };
    int64_t lack = int64_t{short_of(job, running_[place].need)} - std::ranges::count_if(free_, suits);
    for (const auto& [id, other] : state_.jobs)
      lack -= other.phase == Phase::kSuspending ? held_by(other) : 0;
    for (size_t last = running_.size() - 1; last > place && lack > 0; --last) {
      JobEntry& other = *running_[last].job;
      if (held_by(other) == 0) continue;
      lack -= held_by(other);
      set_aside(other);
      if (other.phase == Phase::kSuspending) running_.erase(running_.begin() + static_cast<ptrdiff_t>(last));
    }
  }

  void grow(const Allotment& share) {
    JobEntry& job = *share.job;
    if (short_of(job, share.need) > 0) return;
    // A member that was found slow once or twice may only have been unlucky. It costs little to drop it from
    // a new group, and much to add it later.
    const auto may_be_swift = [&](const WorkerEntry& worker) {
      return swift(worker) || (worker.guests.empty() && worker.times_slow <= 2);
    };
    if (is_stopped(job) && job.peak_workers <= 1)
      take(job, std::min(short_of(job, share.target), unreserved()), may_be_swift);
    const uint32_t step = spare_and_swift(short_of(job, share.target));
    const bool recruiting = !job.recruits.empty() && job.recruited_ms == state_.now_ms;
    if (is_forming(job) || recruiting || growth_pays(state_, share, step)) take_swift(job, step);
    const std::optional<int64_t> owed_ms = std::exchange(job.owed_ms, {});
    usable_ += short_of(job, share.target);
    if (2 * short_of(job, share.target) <= job.size() + 1) return;
    wished_ += short_of(job, share.target);
    const uint32_t due = std::min(share.target, equal_share());
    if (2 * job.size() >= due) return;
    owed_ += short_of(job, due);
    job.owed_ms = owed_ms.value_or(state_.now_ms);
    longest_owed_ms_ = std::max(longest_owed_ms_, state_.now_ms - *job.owed_ms);
  }

  uint32_t equal_share() const { return state_.in_service / running_.size(); }

  // It gives up what others need, and what it cannot use. Beyond that it only mends a split that is unjust
  // both by the targets and by equal shares, once the other job has waited as long as the leavers' work would
  // take.
  void shrink_cells(const Allotment& share) {
    JobEntry& job = *share.job;
    const uint32_t supply = free_.size() + coming_;
    const auto give = [&](uint32_t wanted, uint32_t least) {
      if (wanted <= supply) return;
      coming_ += release_down_to(job, std::max(least, job.size() - std::min(wanted - supply, job.size())));
    };
    const uint32_t due = std::max(share.target, equal_share());
    const int64_t patience_ms = std::min(stake_ms(job), kPatienceOfAGroupMs);
    if (owed_ > 0 && job.is_steady() && longest_owed_ms_ >= patience_ms &&
        state_.now_ms - job.assigned_ms >= patience_ms / 2) {
      give(lacking_ + owed_, due);
    } else if (const uint32_t useful = std::max(job.progress.useful_members, share.need);
               2 * job.size() / 3 > useful && job.is_steady() &&
               state_.now_ms - job.assigned_ms >= kMeasuringMs) {
      give(lacking_ + usable_, useful);
    } else if (!job.is_in(MemberPhase::kNeedsRoom)) {
      give(lacking_for(job), share.need);
    }
  }

  // A group above its target shrinks at once if another lacks what it needs, and when that is cheap if
  // both are far from their targets, which waver.
  void shrink(const Allotment& share) {
    JobEntry& job = *share.job;
    const size_t supply = free_.size() + coming_;
    const bool needed = lacking_ > supply && !job.is_in(MemberPhase::kNeedsRoom);
    const uint32_t size = job.size();
    const bool wished = lacking_ + wished_ > supply && size > share.target + share.target / 4;
    if (!needed && !(wished && job.is_steady() && state_.may_shrink(job))) return;
    if (size + job.recruits.size() > share.target) {
      coming_ += job.recruits.size();
      state_.dismiss_recruits(job);
    }
    coming_ += release_down_to(job, share.target);
  }

  // No job waits for leavers that linger while a quicker group has more than it needs.
  void stand_in(const Allotment& share) {
    JobEntry& job = *share.job;
    const uint32_t soon = free_.size() + coming_ - lingering_;
    if (lacking_ <= soon || job.size() <= share.need || !job.is_steady() || lingering_in(state_, job) > 0)
      return;
    coming_ +=
        release_down_to(job, job.size() - std::min({lacking_ - soon, lingering_, job.size() - share.need}));
  }

  // Hunts give up members at little cost, so half comes from them. The rest waits for a job to end.
  void refill_reserve(const Allotment& share) {
    JobEntry& job = *share.job;
    const uint32_t supply = free_.size() + coming_;
    const uint32_t wanted = lacking_ + (state_.reserve() + 1) / 2;
    if (supply >= wanted || job.progress.by != SearchBy::kRuns || !job.is_steady() ||
        job.size() <= share.target)
      return;
    coming_ += release_down_to(job, job.size() - std::min(wanted - supply, job.size() - share.target));
  }

  // A slow member has few partitions by now. It still answers late, which matters if levels are short.
  void replace_slow(const Allotment& share) {
    JobEntry& job = *share.job;
    if (!job.is_in(MemberPhase::kSearching) || job.progress.term != job.term) return;
    if (job.progress.slow.size() > 2 + job.size() / (job.goes_by_cells() ? 3 : 16))
      return;  // So many are noise.
    for (const MemberId id : job.progress.slow) {
      if (job.member(id) == nullptr || !job.member(id)->stays() || !job.member(id)->worker->guests.empty())
        continue;
      state_.mark_slow(*job.member(id)->worker, job.goes_by_cells() ? std::max(job.size(), kLeastHeldUp) : 0);
      if (job.progress.level_work_s > kShortLevelS * job.size()) continue;
      if (job.size() > job.need() && spare_and_swift() == 0) {
        job.member(id)->leaving = true;
        job.mark_changed();
      } else if (spare_and_swift() > 0) {
        stopped_.insert(job.id());
        const uint32_t size = job.size();
        take_swift(job, 1);
        job.member(id)->leaving = job.size() > size;
      }
    }
  }

  // Recruits join together. Those that take thrice as long as the first are not waited for.
  void enlist(JobEntry& job) {
    const auto is_ready = [](const WorkerEntry* worker) { return worker->recruit.ready_ms > 0; };
    const auto is_late = [&](const WorkerEntry* worker) {
      return is_ready(worker) && state_.now_ms - job.recruited_ms >
                                     kBeatMs / 4 + 3 * (worker->recruit.ready_ms - job.recruited_ms);
    };
    const bool all = is_forming(job) || std::ranges::all_of(job.recruits, is_ready);
    if (!all && std::ranges::none_of(job.recruits, is_late)) return;
    for (WorkerEntry* worker : std::vector(job.recruits)) {
      if ((all || is_ready(worker)) && state_.ready(*worker) && state_.suits(job, *worker))
        state_.settle(job, *worker);
    }
    state_.dismiss_recruits(job);
  }

  // Guests and members on draining workers leave once the rest can do without them.
  void let_go(const Allotment& share) {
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
    const bool drains = job.runs() && std::ranges::any_of(job.members, &MemberEntry::drains) &&
                        can_leave_drained(state_, job);
    for (MemberEntry& member : job.members) {
      // One that has had SIGTERM goes in any case, and only a leaver passes on its pieces of a base.
      const bool must_go = member.worker->stopping && job.goes_by_cells() && size > 0;
      const bool spared = member.worker->drains() ? drains || must_go : member.guest && size >= share.need;
      if (spared && !std::exchange(member.leaving, true)) job.mark_changed();
    }
    const auto blocks = [](const MemberEntry& member) { return member.leaving && !member.guest; };
    if (has_waited_ && lacking_ > free_.size() && overdue(job) && std::ranges::any_of(job.members, blocks)) {
      state_.host.log(fmt::format("job {} has not finished its level in time to give up workers", job.id()));
      state_.remove_members(job);
    }
  }

  State& state_;
  std::vector<Allotment> running_;
  std::set<JobId> stopped_;               // The jobs whose searches this plan stops anyway.
  std::vector<WorkerEntry*> free_;        // The best are first.
  uint32_t coming_ = 0;                   // Workers that are leaving their groups.
  uint32_t lingering_ = 0;                // Those of them that may take long.
  bool has_waited_ = false;               // Some job has lacked workers for kLongestLeavingMs.
  uint32_t lacking_ = 0;                  // Workers that jobs need and have not got.
  std::vector<int64_t> guests_waits_ms_;  // Of those jobs that go on as guests meanwhile.
  uint32_t usable_ = 0;                   // Workers that groups below their target could use.
  uint32_t wished_ = 0;                   // The same, for those that are far below.
  uint32_t owed_ = 0;                     // The same, as far as equal shares would give them those too.
  int64_t longest_owed_ms_ = 0;           // Of those jobs.
};

}  // namespace

void resize(State& state, const std::vector<Allotment>& shares) { Resizer(state, shares).run(); }

}  // namespace ringcheck::fleet

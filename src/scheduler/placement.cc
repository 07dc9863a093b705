#include "scheduler/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "scheduler/shares.h"
#include "scheduler/sizing.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kSlowMs = 120'000;
constexpr int64_t kYoungMs =
    5000;  // Until then, a job's levels say little about the workers that it can use.
// A move stops the search while memory crosses the network, so a fuller group waits longer between moves.
constexpr int64_t kBytesPerMsOfGap = 80'000;

// One round of decisions.
class Placement {
 public:
  Placement(State& state, uint32_t usable) : state_(state), usable_(usable), forecast_(make_forecast(state)) {
    for (auto& [name, worker] : state.workers) {
      if (worker.resident == nullptr && state.ready(worker) && !awaited(worker)) free_.push_back(&worker);
    }
    // The best are taken from the back.
    std::ranges::stable_sort(free_, {}, [&](const WorkerEntry* worker) {
      return std::tuple(!slow(*worker), worker->trials.empty(), worker->memory_limit_bytes);
    });
    for (auto& [id, job] : state.jobs) {
      if (job.seats.empty() || job.trial) continue;
      groups_.push_back({&job, workers_needed(job, usable)});
      job.note.peak_need = std::max(job.note.peak_need, groups_.back().need);
      for (const Seat& seat : job.seats) coming_ += seat.leaving && !seat.worker->draining ? 1 : 0;
    }
    std::ranges::sort(groups_, {}, [](const Sized& group) { return group.job->admitted; });
  }

  void run(const std::vector<JobEntry*>& waiting, LastServed& served) {
    meet_needs();
    admit(waiting, served);
    set_targets();
    grow_for_speed();
    shrink();
    make_room();
    for (const Sized& group : groups_) shed(group);
  }

 private:
  struct Sized {
    JobEntry* job;
    uint32_t need;
    uint32_t target = 0;
  };

  static Forecast make_forecast(const State& state) {
    std::vector<Peak> peaks;
    for (const auto& [id, job] : state.jobs) {
      if (job.note.large && !job.result && job.spec->workers == 0)
        peaks.push_back({job.note.peak_need, false});
    }
    for (const uint32_t need : state.peak_needs) peaks.push_back({need, true});
    return Forecast(std::move(peaks));
  }

  double likely_peak(const JobEntry& job, uint32_t need) const {
    return job.spec->workers > 0 ? need : forecast_.peak_from(std::max(need, job.note.peak_need));
  }

  bool slow(const WorkerEntry& worker) const { return state_.now_ms < worker.slow_until_ms; }

  // Whether a job that is gathering its holders counts on this one.
  bool awaited(const WorkerEntry& worker) const {
    return std::ranges::any_of(worker.holds, [&](JobId id) {
      const JobEntry& job = state_.jobs.at(id);
      return job.seats.empty() && !job.result;
    });
  }

  // Adds up to `count` free workers to the group, those with its logs first, and gives how many.
  uint32_t take(JobEntry& job, uint32_t count, bool only_for_speed = false) {
    if (!job.holders.empty()) {
      std::ranges::stable_partition(free_,
                                    [&](const WorkerEntry* w) { return !w->holds.contains(job.id()); });
    }
    uint32_t taken = 0;
    for (size_t i = free_.size(); i-- > 0 && taken < count;) {
      WorkerEntry& worker = *free_[i];
      if (state_.shuns(job, worker) || (only_for_speed && (slow(worker) || !worker.trials.empty()))) continue;
      state_.seat(job, worker);
      free_.erase(free_.begin() + static_cast<ptrdiff_t>(i));
      ++taken;
    }
    return taken;
  }

  void meet_needs() {
    for (const Sized& group : groups_) {
      const uint32_t lack = group.need - std::min(group.need, group.job->size());
      if (lack == 0) continue;
      JobEntry& job = *group.job;
      // A job that has outgrown its memory once will again, so it grows by half. Replacing a member does not.
      const bool outgrew = job.spec->workers == 0 && group.need > job.note.group_size;
      const uint32_t step = std::max(lack, outgrew ? job.size() / 2 : 0);
      lacking_ += lack - std::min(lack, take(job, step));
    }
  }

  // Turns an outgrown trial into a large job where it is, if its workers are free.
  bool promote(JobEntry& job) {
    const auto is_free = [&](const Seat& seat) {
      return std::ranges::find(free_, seat.worker) != free_.end();
    };
    if (job.seats.empty() || !std::ranges::all_of(job.seats, is_free)) return false;
    for (const Seat& seat : job.seats) {
      std::erase(free_, seat.worker);
      std::erase(seat.worker->trials, &job);
      seat.worker->resident = &job;
    }
    job.trial = false;
    job.changed = true;
    return true;
  }

  bool start(JobEntry& job, uint32_t need) {
    if (!promote(job)) {
      if (!job.seats.empty()) state_.requeue(job);
      if (free_.size() < need + reserved_) return false;
      job.trial = false;
      if (take(job, need) == 0) return false;
    }
    if (job.admitted == 0) job.admitted = state_.next_number();
    groups_.push_back({&job, need});
    return true;
  }

  // Admits jobs while the peaks that they are likely to reach fit together, or workers would else be idle.
  void admit(const std::vector<JobEntry*>& waiting, LastServed& served) {
    if (waiting.empty()) return;

    Turns turns(served);
    double promised = 0;
    double busy = 0;
    for (const Sized& group : groups_) {
      turns.charge(*group.job, group.need);
      promised += likely_peak(*group.job, group.need);
      const bool young = state_.now_ms - group.job->formed_ms < kYoungMs;
      busy += std::max<double>(most(group), young ? likely_peak(*group.job, group.need) : 0);
    }
    for (JobEntry* job : waiting) {
      const bool fits = job->note.too_few < usable_;
      job->waiting = fits ? "its turn among the large jobs"
                          : fmt::format("more than {} workers to be in reach", job->note.too_few);
      if (fits) turns.queue(*job);
    }
    const bool starved = lacking_ > 0;
    while (std::deque<JobEntry*>* queue = starved ? nullptr : turns.next()) {
      JobEntry& job = *queue->front();
      queue->pop_front();
      const uint32_t need = std::max(workers_needed(job, usable_), job.note.too_few + 1);
      promised += likely_peak(job, need);
      if (promised > usable_ && busy + need > usable_) break;
      busy += likely_peak(job, need);
      if (start(job, need)) {
        turns.serve(state_, job, need);
      } else {  // Its workers are claimed now, and it starts once they are free.
        turns.charge(job, need);
        reserved_ += need;
      }
    }
    for (JobEntry* job : waiting) {
      if (job->trial && !job->seats.empty()) state_.requeue(*job);
    }
  }

  static uint32_t most(const Sized& group) {
    const JobEntry& job = *group.job;
    if (job.spec->workers > 0) return group.need;
    if (job.progress.phase == MemberPhase::kTracing) return std::max(group.need, job.size());
    return std::max(group.need, job.progress.useful_members);
  }

  // Each job gets its likely peak at once, while moves are cheap. A level's width goes as the square of the
  // workers that it keeps busy, and the rest is shared by width, so that long jobs end with the short ones.
  void set_targets() {
    std::vector<Claim> claims;
    claims.reserve(groups_.size());
    double promised = 0;
    for (const Sized& group : groups_) promised += likely_peak(*group.job, group.need);
    const double scale = std::min(1.0, (usable_ - std::min(usable_, reserved_)) / std::max(promised, 1.0));
    for (const Sized& group : groups_) {
      const auto likely = static_cast<uint32_t>(likely_peak(*group.job, group.need) * scale);
      const uint32_t least = std::clamp(likely, group.need, most(group));
      claims.push_back({group.job->spec->user, least, most(group), std::pow(most(group), 2)});
    }
    const std::vector<uint32_t> shares = divide(claims, usable_ - std::min(usable_, reserved_));
    for (size_t i = 0; i < groups_.size(); ++i) groups_[i].target = shares[i];
  }

  bool may_resize(const JobEntry& job, int64_t gaps = 1) const {
    const auto move_ms = static_cast<int64_t>(job.progress.memory_bytes / kBytesPerMsOfGap);
    return settled(job) && job.progress.phase == MemberPhase::kSearching &&
           state_.now_ms - job.assigned_ms >= gaps * (state_.options.resize_gap_ms + move_ms);
  }

  // A move costs a pause, so a group grows by half or more, and by less only once it has long been left
  // alone.
  void grow_for_speed() {
    std::vector<Sized> order = groups_;
    std::ranges::stable_sort(order, {}, [](const Sized& g) { return 1.0 * g.job->size() / g.target; });
    const uint32_t claimed = lacking_ + reserved_;
    auto spare = static_cast<uint32_t>(std::ranges::count_if(
        free_, [&](const WorkerEntry* worker) { return !slow(*worker) && worker->trials.empty(); }));
    spare -= std::min(spare, claimed);
    for (const Sized& group : order) {
      JobEntry& job = *group.job;
      const uint32_t size = job.size();
      if (size >= group.target) continue;
      const uint32_t step = std::min(group.target - size, spare);
      // A group that is changing anyway takes its workers in the same move.
      if (step > 0 && (job.changed || (2 * step >= size && may_resize(job)) ||
                       (10 * step >= size && may_resize(job, 4)))) {
        spare -= take(job, step, true);
      }
      if (group.target >= 2 * job.size()) wished_ += group.target - job.size();
    }
  }

  // Takes workers back from groups above their share, if others are short of them.
  void shrink() {
    std::vector<Sized> order = groups_;
    std::ranges::stable_sort(order, {}, [](const Sized& g) { return 1.0 * g.target / (g.job->size() + 1); });
    for (const Sized& group : order) {
      JobEntry& job = *group.job;
      uint32_t size = job.size();
      const size_t supply = free_.size() + coming_;
      const bool needed = lacking_ + reserved_ > supply && job.progress.phase == MemberPhase::kSearching;
      const bool unfair = wished_ > supply && 2 * size > 3 * group.target && may_resize(job, 2);
      if (size <= group.target || !(needed || unfair)) continue;
      for (auto seat = job.seats.rbegin(); seat != job.seats.rend() && size > group.target; ++seat) {
        if (seat->leaving || seat->worker->draining || seat->member == job.leader) continue;
        seat->leaving = true;
        job.changed = true;
        --size;
        ++coming_;
      }
    }
  }

  // Requeues the youngest jobs while an older one stands still for want of workers.
  void make_room() {
    for (size_t i = 0; i < groups_.size(); ++i) {
      const Sized group = groups_[i];
      if (!stalled(*group.job)) continue;
      while (group.need > group.job->size() + coming_ && groups_.size() > i + 1) {
        JobEntry& youngest = *groups_.back().job;
        state_.host.log(fmt::format("job {} makes room for job {}", youngest.id(), group.job->id()));
        coming_ += youngest.size();
        state_.requeue(youngest);
        groups_.pop_back();
      }
      coming_ -= std::min(coming_, group.need - std::min(group.need, group.job->size()));
    }
  }

  // Lets draining and slow workers go, once the rest of the group can do without them.
  void shed(const Sized& group) {
    JobEntry& job = *group.job;
    if (may_resize(job)) {
      for (const MemberId member : job.progress.slow) {
        const Seat* seat = job.seat_of(member);
        if (seat == nullptr || seat->leaving) continue;
        WorkerEntry& worker = *seat->worker;
        worker.slow_until_ms = state_.now_ms + kSlowMs;
        if (take(job, 1, true) == 0 && job.size() <= group.need) break;
        job.seat_of(member)->leaving = true;
        job.changed = true;
        state_.shun(job, worker);
      }
    }
    if (job.size() < std::max(job.progress.needed_members, 1U)) return;
    for (Seat& seat : job.seats) {
      if (seat.worker->draining && !std::exchange(seat.leaving, true)) job.changed = true;
    }
  }

  State& state_;
  const uint32_t usable_;
  const Forecast forecast_;
  std::vector<WorkerEntry*> free_;
  std::vector<Sized> groups_;  // The admitted jobs, oldest first.
  uint32_t coming_ = 0;        // Workers that are leaving their groups.
  uint32_t lacking_ = 0;       // Workers that admitted jobs need and have not got.
  uint32_t reserved_ = 0;      // Workers that jobs about to be admitted need.
  uint32_t wished_ = 0;        // Workers that groups far below their share could use.
};

}  // namespace

void place_large_jobs(State& state, const std::vector<JobEntry*>& waiting, uint32_t usable,
                      LastServed& served) {
  Placement(state, usable).run(waiting, served);
}

}  // namespace ringcheck::fleet

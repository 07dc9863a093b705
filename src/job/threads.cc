#include "job/threads.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/memory_limit.h"
#include "base/work_time.h"
#include "cells/make_member.h"

namespace ringcheck {
namespace {

using Steady = std::chrono::steady_clock;

// Levels can be far shorter than it takes to wake a thread, so an idle one first spins.
constexpr auto kSpinTime = std::chrono::microseconds(500);
constexpr auto kSleepTime = std::chrono::milliseconds(10);
constexpr auto kProgressGap = std::chrono::milliseconds(100);
// Optimised code takes about a second to make, and saves a sixth. A lone thread must stop for it.
constexpr uint64_t kLargeTimesBeforeALoneStop = 2;
constexpr uint64_t kLevelsBeforeSpreading = 200;  // So by default, a level of under 50 states is narrow.
constexpr auto kLongLevel = std::chrono::microseconds(200);
constexpr uint32_t kDirectThreads = 32;  // A message between threads is cheap.
constexpr uint32_t kMessageUs = 40;
constexpr uint32_t kPartitionsPerThread = 8;
// A thread's buffers and stack cannot go to disk, so with little memory there are fewer threads.
constexpr uint64_t kLeastThreadBytes = 48 << 20;
constexpr uint64_t kLinksShare = 32;  // All links together hold at most this part of the memory.

// Bounded by the members' credits.
class Mailbox {
 public:
  using Letters = std::vector<std::pair<MemberId, Message>>;

  void post(MemberId from, Message message) {
    {
      const std::scoped_lock lock(mutex_);
      letters_.emplace_back(from, std::move(message));
      waiting_.store(true, std::memory_order_relaxed);
    }
    arrived_.notify_one();
  }

  void take(Letters& letters) {
    letters.clear();
    if (waiting_.load(std::memory_order_relaxed)) {
      const std::scoped_lock lock(mutex_);
      letters.swap(letters_);
      waiting_.store(false, std::memory_order_relaxed);
    }
  }

  void wait(const std::stop_token& stop) {
    const WorkTime::Scope spinning(nullptr);
    for (const auto end = Steady::now() + kSpinTime; Steady::now() < end; std::this_thread::yield()) {
      if (waiting_.load(std::memory_order_relaxed)) {
        return;
      }
    }
    std::unique_lock lock(mutex_);
    arrived_.wait_for(lock, stop, kSleepTime, [&] { return !letters_.empty(); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Letters letters_;
  std::atomic<bool> waiting_ = false;
};

// One member and its world. Member n has mailbox n - 1.
class ThreadMember : MemberNetwork, MemberClock {
 public:
  ThreadMember(const std::shared_ptr<const Model>& model, const MemberConfig& config,
               std::deque<Mailbox>& mailboxes, Scratch* scratch)
      : self_(config.self),
        mailboxes_(mailboxes),
        member_(make_member(model, config, {this, nullptr, this, scratch})) {}

  SearchMember& member() { return *member_; }

  void step(const std::stop_token& stop) {
    Mailbox& mailbox = mailboxes_[self_ - 1];
    mailbox.take(letters_);
    for (const auto& [from, message] : letters_) {
      member_->receive(from, message);
    }
    if (!member_->work() && !member_->outcome()) {
      mailbox.wait(stop);
    }
  }

 private:
  void send(MemberId to, Message message) override { mailboxes_[to - 1].post(self_, std::move(message)); }
  uint64_t now_us() override {
    return std::chrono::duration_cast<std::chrono::microseconds>(Steady::now().time_since_epoch()).count();
  }

  MemberId self_;
  std::deque<Mailbox>& mailboxes_;
  Mailbox::Letters letters_;
  std::unique_ptr<SearchMember> member_;
};

uint32_t usable_threads(const ThreadOptions& options) {
  const uint64_t most = memory_limit_bytes() > 0 ? options.memory_bytes / kLeastThreadBytes : options.threads;
  return std::max<uint64_t>(std::min<uint64_t>(options.threads, most), 1);
}

// The calling thread is the leader, and also stands in for the scheduler.
class ThreadGroup {
 public:
  ThreadGroup(std::shared_ptr<const Model> model, const ThreadOptions& options)
      : model_(std::move(model)),
        options_(options),
        threads_(usable_threads(options)),
        mailboxes_(threads_),
        leader_(model_, config_of(1), mailboxes_, options.scratch) {}

  ~ThreadGroup() {
    for (std::jthread& thread : helpers_) {
      thread.request_stop();
    }
  }

  SearchOutcome run() {
    SearchMember& leader = leader_.member();
    assign(options_.spread_after_states == 0 ? threads_ : 1);
    const auto lone_stop =
        started_ + std::chrono::microseconds(kLargeTimesBeforeALoneStop * options_.tuning.large_us);
    for (auto next_progress = Steady::now() + kProgressGap;;) {
      if (options_.cancel != nullptr && options_.cancel->load()) {
        return leader.partial_outcome("the search was cancelled");
      }
      leader_.step({});
      if (const auto& outcome = leader.outcome()) return *outcome;
      const MemberStatus status = leader.status();
      const bool crowded = status.phase == MemberPhase::kNeedsRoom;
      if (crowded && members_ == threads_) {
        return leader.partial_outcome(no_room_reason(options_.memory_bytes, options_.scratch),
                                      Cause::kNoRoom);
      }
      if (members_ < threads_ && (crowded || is_worth_spreading(status))) {
        assign(threads_);
      }
      if (status.large && (threads_ > 1 || Steady::now() >= lone_stop) && !std::exchange(optimising_, true)) {
        optimise();
      }
      if (options_.between_slices) {
        const Cause cause = options_.between_slices(status.states);
        if (cause != Cause::kNone) return leader.partial_outcome("random runs met a violation", cause);
      }
      if (options_.progress && Steady::now() >= next_progress) {
        options_.progress(status);
        next_progress = Steady::now() + kProgressGap;
      }
    }
  }

 private:
  // Threads meet at the end of each level, which takes longer than a narrow one does, unless its states are
  // dear.
  bool is_worth_spreading(const MemberStatus& status) const {
    if (status.states < options_.spread_after_states || status.phase != MemberPhase::kSearching) return false;
    return status.is_unordered() || status.width >= options_.spread_after_states / kLevelsBeforeSpreading ||
           Steady::now() - started_ > status.closed_levels * kLongLevel;
  }

  MemberConfig config_of(MemberId self) const {
    MemberConfig config{
        .self = self,
        .limits = options_.limits,
        .memory_bytes = options_.memory_bytes / threads_,
        .disk_bytes = options_.scratch != nullptr ? options_.scratch->capacity_bytes() / threads_ : 0,
        .tuning = options_.tuning,
        .final_progress = options_.final_progress};
    config.tuning.partitions = kPartitionsPerThread * threads_;
    config.tuning.direct_members = kDirectThreads;
    config.tuning.message_us = kMessageUs;
    const uint64_t link_bytes = options_.memory_bytes / kLinksShare / threads_ / threads_;
    config.tuning.window_bytes =
        std::min<uint64_t>(config.tuning.window_bytes, std::max<uint64_t>(link_bytes, 16 << 10));
    config.tuning.batch_bytes = std::min(config.tuning.batch_bytes, config.tuning.window_bytes / 4);
    return config;
  }

  void assign(uint32_t members) {
    Assignment assignment{.term = members, .leader = 1};
    for (MemberId member = 1; member <= members; ++member) {
      assignment.members.push_back(member);
    }
    for (MemberId member = 2; member <= members; ++member) {
      helpers_.emplace_back([this, member](const std::stop_token& stop) {
        const WorkTime::Scope share(time_, threads_);
        ThreadMember hosted(model_, config_of(member), mailboxes_, options_.scratch);
        while (!stop.stop_requested()) {
          hosted.step(stop);
        }
      });
    }
    leader_.member().assign(assignment);
    members_ = members;
    leaders_share_.emplace(time_, members);
  }

  void optimise() {
    if (threads_ == 1) {
      model_->optimise();
    } else {
      helpers_.emplace_back([this] { model_->optimise(); });
    }
  }

  std::shared_ptr<const Model> model_;
  const ThreadOptions& options_;
  uint32_t threads_;
  std::deque<Mailbox> mailboxes_;
  ThreadMember leader_;
  const Steady::time_point started_ = Steady::now();
  uint32_t members_ = 0;
  WorkTime* const time_ = WorkTime::of_this_thread();
  std::optional<WorkTime::Scope> leaders_share_;
  bool optimising_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace

std::string no_room_reason(uint64_t memory_bytes, const Scratch* scratch) {
  const std::string disk =
      scratch != nullptr ? fmt::format(" and {} MiB of disk", scratch->capacity_bytes() >> 20) : "";
  return fmt::format("the search needs more than the {} MiB of memory{} that it may use", memory_bytes >> 20,
                     disk);
}

SearchOutcome search_on_threads(const std::shared_ptr<const Model>& model, const ThreadOptions& options) {
  return ThreadGroup(model, options).run();
}

}  // namespace ringcheck

#include "job/child_process.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <list>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/memory_limit.h"
#include "base/own_program.h"
#include "base/work_time.h"

namespace ringcheck {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPollTime = std::chrono::milliseconds(2);
constexpr auto kRoomPollTime = std::chrono::milliseconds(100);
constexpr uint64_t kClaimBytes = 2 << 20;
constexpr uint64_t kAheadBytes = 16 << 20;  // More than a child takes between two polls.
constexpr int kTries = 3;                   // Something else may have killed it.
constexpr auto kRetryGap = std::chrono::milliseconds(100);
constexpr auto kGiveWayTime = std::chrono::seconds(1);  // Searches mostly make room sooner.
// Refusals of memory with nobody else in the way: 5 s. They are counted, since a pause would use up a time.
constexpr int kLoneRefusals = 50;
// A child that uses no processor time for so many polls, a minute or more, has been stopped from outside.
constexpr int kStillPolls = 30'000;
constexpr auto kPatienceInACrowd = std::chrono::minutes(30);

// A file in memory, which needs no reader while it is written.
struct Buffer {
  Buffer() = default;
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { close(file); }

  const int file = memfd_create("ringcheck", MFD_CLOEXEC);
};

// Killed when this is destroyed.
class Child {
 public:
  Child(const Buffer& input, const Buffer& output) : input_(input), output_(output) {}

  // Does nothing the second time.
  void spawn() {
    if (std::exchange(spawned_, true)) return;
    const Spawned child = spawn_own_program(kChildArgument, input_.file, output_.file);
    pid_ = child.pid;
    spawn_error_ = child.error;
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() { take_back(); }

  // Leaves it as it was before spawn().
  void take_back() {
    if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
    pid_ = 0;
    spawned_ = false;
    lseek(input_.file, 0, SEEK_SET);
  }

  // Its work is lost, and will be done again.
  void refund_time() {
    if (time_ != nullptr) time_->refund(used_us_);
    used_us_ = 0;
  }

  bool runs() {
    if (pid_ != 0 && waitpid(pid_, &status_, WNOHANG) != 0) pid_ = 0;
    return pid_ != 0 || !spawned_;
  }
  bool succeeded() const { return status_ == 0; }
  bool crashed() const {
    constexpr std::array kOwnFaults = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP};
    return spawn_error_ == 0 && (WIFEXITED(status_) || std::ranges::count(kOwnFaults, WTERMSIG(status_)) > 0);
  }
  // Call it after each poll in which the child was free to run. It also charges the time that it used.
  void kill_if_still() {
    clockid_t clock = 0;
    if (pid_ == 0 || clock_getcpuclockid(pid_, &clock) != 0) return;
    const uint64_t before_us = std::exchange(used_us_, std::max(used_us_, clock_us(clock)));
    still_polls_ = used_us_ == before_us ? still_polls_ + 1 : 0;
    if (still_polls_ > kStillPolls) signal(SIGKILL);
    if (time_ != nullptr) time_->add(used_us_ - before_us);
  }
  int64_t used_ms() const { return static_cast<int64_t>(used_us_ / 1000); }
  std::string fate() const {
    if (spawn_error_ != 0) return fmt::format("could not start: {}", std::strerror(spawn_error_));
    if (WIFSIGNALED(status_)) return fmt::format("died of signal {}", WTERMSIG(status_));
    return fmt::format("ended with status {}", WEXITSTATUS(status_));
  }
  void signal(int number) const {
    if (pid_ != 0) kill(pid_, number);
  }

  // The child says so by moving the offset of its input. Until then the kernel may show the parent's memory
  // as the child's, and the child would outlive the parent if it were stopped.
  bool started() const { return lseek(input_.file, 0, SEEK_CUR) != 0; }

  // It moves that offset on past the end by its count.
  uint64_t count() const {
    struct stat file{};
    fstat(input_.file, &file);
    return std::max<off_t>(lseek(input_.file, 0, SEEK_CUR) - file.st_size, 0);
  }

  // What it does not share with its parent.
  uint64_t memory_bytes() const {
    if (!started()) return 0;
    uint64_t size = 0;
    uint64_t resident = 0;
    uint64_t shared = 0;
    std::ifstream(fmt::format("/proc/{}/statm", pid_)) >> size >> resident >> shared;
    return (resident - shared) * getpagesize();
  }

 private:
  const Buffer& input_;
  const Buffer& output_;
  WorkTime* const time_ = WorkTime::of_this_thread();
  bool spawned_ = false;
  pid_t pid_ = 0;
  int spawn_error_ = 0;
  int status_ = -1;
  uint64_t used_us_ = 0;
  int still_polls_ = 0;
};

// A child's place among those of this process.
class Sibling {
 public:
  struct Standing {
    bool has_memory = false;
    bool stopped = false;
  };
  struct Others {
    bool have_memory;
    bool an_elder_is_stopped;
  };

  Sibling() {
    const std::lock_guard lock(mutex);
    place_ = all.emplace(all.end());
  }
  Sibling(const Sibling&) = delete;
  Sibling& operator=(const Sibling&) = delete;
  ~Sibling() {
    const std::lock_guard lock(mutex);
    all.erase(place_);
  }

  Others meet(Standing own) {
    const std::lock_guard lock(mutex);
    *place_ = own;
    return {std::ranges::count(all, true, &Standing::has_memory) > int{own.has_memory},
            std::ranges::any_of(all.begin(), place_, &Standing::stopped)};
  }

 private:
  static inline std::mutex mutex;
  static inline std::list<Standing> all;  // The eldest is first.
  std::list<Standing>::iterator place_;
};

void watch(Child& child, std::string_view what, const ChildControl& control) {
  const WorkTime::Scope polling(nullptr);
  Sibling sibling;
  std::deque<MemoryClaim> claims;
  std::optional<Clock::time_point> stopped_at;
  int lone_refusals = 0;
  while (child.runs()) {
    if (control.stop.stop_requested()) throw ChildFailed(fmt::format("{} was stopped", what));
    if (control.overtime && child.used_ms() > control.overtime->ms)
      throw ChildLate(fmt::format("{} outlasted the job's limit on time", what), control.overtime->limit);
    const uint64_t bytes = memory_limit_bytes() > 0 ? child.memory_bytes() : 0;
    const Clock::time_point now = Clock::now();
    const Sibling::Others others = sibling.meet({!claims.empty(), stopped_at.has_value()});
    if (!stopped_at || (control.crowded && (others.have_memory || control.crowded()))) lone_refusals = 0;
    if (stopped_at && now > *stopped_at + kPatienceInACrowd)
      throw ChildKilled(fmt::format("{} waited too long for other jobs to leave it memory", what));
    if ((!control.alone && bytes > memory_limit_bytes() / 2) || lone_refusals > kLoneRefusals) {
      throw ChildTooLarge(
          fmt::format("{} needs more than the {} MiB of memory that it may use", what, bytes >> 20));
    }
    if (stopped_at && now > *stopped_at + kGiveWayTime && control.crowded && others.an_elder_is_stopped) {
      child.take_back();
      child.refund_time();
      claims.clear();
      std::this_thread::sleep_for(kRoomPollTime);
    } else if (claims.size() * kClaimBytes >= bytes + kAheadBytes) {
      // A child takes some megabytes before it can be measured, so it has waited for its first claim.
      child.spawn();
      if (std::exchange(stopped_at, {})) child.signal(SIGCONT);
      std::this_thread::sleep_for(kPollTime);
      child.kill_if_still();
      if (const uint64_t count = control.progress ? child.count() : 0; count != 0) control.progress(count);
    } else if (!claims.emplace_back(kClaimBytes, 2)) {
      claims.pop_back();
      ++lone_refusals;
      child.signal(SIGSTOP);
      stopped_at = stopped_at.value_or(Clock::now());
      std::this_thread::sleep_for(kRoomPollTime);
    }
  }
}

}  // namespace

std::string call_child(std::string_view what, std::string_view request, const ChildControl& control) {
  std::string fate = "could not be given its input";
  bool crashed = false;
  for (int tries = 0; tries < kTries; ++tries) {
    std::this_thread::sleep_for(tries * kRetryGap);
    const Buffer input;
    const Buffer output;
    if (!write_request(input.file, request)) continue;
    Child child(input, output);
    watch(child, what, control);
    if (child.succeeded()) {
      if (std::optional<std::string> reply = read_message(output.file)) return *std::move(reply);
      throw ChildFailed(fmt::format("a child's message cannot be read: {}", std::strerror(errno)));
    }
    child.refund_time();
    fate = child.fate();
    crashed = child.crashed();
  }
  const std::string why = fmt::format("{} failed {} times: its process {}", what, kTries, fate);
  if (crashed) throw ChildFailed(why);
  throw ChildKilled(why);
}

}  // namespace ringcheck

#include "worker/process.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <map>
#include <mutex>

#include "base/build_id.h"
#include "base/error.h"
#include "base/interruption.h"
#include "base/machine_memory.h"
#include "base/memory_limit.h"
#include "base/printable.h"
#include "base/work_time.h"
#include "compiler/jit/native_module.h"
#include "job/fair_cycles.h"
#include "job/final_progress.h"
#include "job/plan.h"
#include "language/frontend.h"
#include "net/secrets.h"
#include "report/result.h"
#include "worker/log_folder.h"
#include "worker/own_secret.h"
#include "worker/peer_links.h"
#include "worker/self_restart.h"
#include "worker/uplink.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kBusyWaitMs = 10;
constexpr int64_t kIdleWaitMs = 200;
constexpr int64_t kTidyMs = 500;
constexpr uint64_t kProgramBytes = 100 << 20;

JobPlan plan_of(const JobSpec& job) {
  const auto program = std::make_shared<const Program>(build_program(job.variant));
  require_goal(*program);
  return {program,
          {.limits = limits_of(job.max_states, job.max_depth),
           .exhaustive = job.exhaustive,
           .shortest_trace = job.time.shortest_trace},
          job.stage};
}

JobResult job_result(std::optional<JobVerdict> verdict, double seconds) {
  Result made = verdict ? result_of(*std::move(verdict), seconds) : Result();
  return {std::move(made.json), std::move(made.trace), made.gist};
}

JobResult sound_result(const JobPlan& plan, const SearchOutcome& outcome, double seconds,
                       const TimeLimits& limits, ChildControl control) {
  const auto start = std::chrono::steady_clock::now();
  const Errands errands(control);
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  if (outcome.violation || plan.has_violation()) {
    control.overtime =
        limits.for_replay(static_cast<int64_t>(seconds * 1000),
                          std::chrono::duration_cast<std::chrono::milliseconds>(unix_time).count());
  }
  const bool was_empty =
      plan.is_alone() && !is_from_outside(outcome.cause) && outcome.cause != Cause::kUnsound;
  JobPlan::Step step = was_empty ? plan.search_alone(errands) : plan.next(outcome, Errands(control));
  if (auto* next = std::get_if<NextSearch>(&step)) {
    JobResult result = job_result(std::move(next->early), 0);
    const JobPlan then = plan.after(*next);
    result.next_purpose = then.purpose();
    result.news = then.news();
    result.next_name = then.name();
    result.next_in_any_order = !then.is_alone() && !then.is_hunt() && then.due().limits.any_order;
    result.expected_states = then.expected_states();
    result.next_stage = std::move(next->note);
    result.of_part = then.due().part != kNone;
    result.whole = next->whole;
    return result;
  }
  JobVerdict& verdict = std::get<JobVerdict>(step);
  verdict.outcome.recoveries = std::max(verdict.outcome.recoveries, outcome.recoveries);
  const Cause cause = verdict.outcome.cause;
  if (verdict.awaits_cycles && cause == Cause::kNoRoom && was_empty)
    throw ChildTooLarge(verdict.outcome.reason);
  seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  explain_cost(verdict, errands);
  const Interruptible caveats(control.stop);
  JobResult result = job_result(std::move(verdict), seconds);
  if (cause == Cause::kRejected) throw Unsound("its trace did not replay", result);
  if (outcome.cause == Cause::kUnsound) throw Unsound(outcome.reason, result);
  if (cause == Cause::kMissed)
    spdlog::error("the second search found a violation that the first missed, which is a bug in ringcheck");
  return result;
}

// Once the searches here have made room for it.
uint64_t most_memory_of_child() {
  constexpr uint64_t kBytesOfIdleWorker = 64 << 20;
  return memory_limit_bytes() -
         std::min(memory_limit_bytes(), kBytesOfIdleWorker + 2 * memory_margin_bytes());
}

uint64_t most_memory_bytes() { return machine_memory().total_bytes / 20 * 17; }

uint64_t default_memory_bytes() {
  return std::min(most_memory_bytes(),
                  std::max(machine_memory().available_bytes / 20 * 19, kLeastMemoryLimitBytes));
}

bool raise_default_memory() {
  if (!is_worth_raising(memory_limit_bytes(), most_memory_bytes())) return false;
  release_spare_memory();  // What this process has cached would count as another's.
  const uint64_t bytes = default_memory_bytes();
  if (!is_worth_raising(memory_limit_bytes(), bytes)) return false;
  limit_memory(bytes);
  return true;
}

class Process final : public WorkerHost {
 public:
  Process(const WorkerOptions& options, std::vector<JobId> crashed_in)
      : dir_(options.dir),
        has_default_memory_(options.memory_bytes == 0),
        logs_(options.dir, options.disk_bytes),
        self_{std::string(build_id()), net::random_id()},
        secret_(own_secret(options.dir)),
        peers_(loop_.io(), {.tls = options.tls_to_workers, .self = self_, .own_secret = secret_.present},
               {[this](const std::string& key, const Envelope& to, Message message) {
                  worker_->receive(key, to, std::move(message));
                },
                [this](WorkerId peer) { worker_->link_reset(peer); },
                [this](WorkerId peer) { worker_->unreached(peer); }}) {
    logs_.spare_room();
    net::Address advertised = options.advertise;
    const uint16_t port = peers_.listen(options.listen);
    if (advertised.port == 0) advertised.port = port;
    WorkerConfig config{.id = self_.node,
                        .name = options.name.empty() ? advertised.text() : options.name,
                        .address = advertised.text(),
                        .memory_bytes = memory_limit_bytes(),
                        .disk_bytes = logs_.quota().limit_bytes(),
                        .crashed_in = std::move(crashed_in),
                        .program_bytes = kProgramBytes,
                        .most_memory_bytes = has_default_memory_ ? most_memory_bytes() : 0,
                        .secret = secret_.present,
                        .domain = options.domain.empty() ? advertised.host : options.domain,
                        .key = net::public_key_of(secret_.present),
                        .is_spot = options.lifetime_s > 0,
                        .was_revoked = is_marked_revoked(dir_),
                        .former_secrets = secret_.former};
    if (options.lifetime_s > 0) config.tuning.least_losses_per_worker_s = 1.0 / options.lifetime_s;
    spdlog::info("worker {} of build {} at {}, with {} MiB of memory and {} MiB of disk", config.name,
                 build_id(), config.address, config.memory_bytes >> 20, config.disk_bytes >> 20);
    worker_.emplace(config, *this);
    uplink_.emplace(options.list_coordinators, net::EndpointOptions{options.tls_to_coordinators, self_},
                    config.name, BookmarkFile(options.dir / "ringcheck-bookmark"), config.secret,
                    options.notice_s, uplink_events());
    hang_watch_.start(options.hang_limit_s);
  }

  [[noreturn]] void run() {
    while (true) {
      hang_watch_.enter({});
      const bool more = worker_->work();
      searching_.store(worker_->searching(), std::memory_order_relaxed);
      loop_.turn(more ? 0 : worker_->idle() ? kIdleWaitMs : kBusyWaitMs);
    }
  }

 private:
  Uplink::Events uplink_events() {
    return {.message =
                [this](LinkId link, ToWorker message) {
                  loop_.post([this, link, held = std::make_shared<const ToWorker>(std::move(message))] {
                    worker_->receive(link, *held);
                  });
                },
            .closed = [this](LinkId link) { loop_.post([this, link] { worker_->closed(link); }); },
            .stalled_s = [this] { return hang_watch_.stalled_s(); }};
  }

  uint64_t now_us() override {
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
  }

  uint64_t cpu_us() override { return clock_us(CLOCK_PROCESS_CPUTIME_ID); }
  std::optional<uint64_t> thread_us() override { return clock_us(CLOCK_THREAD_CPUTIME_ID); }

  void send(LinkId link, FromWorker message) override { uplink_->send(link, message); }
  void send(const Peer& peer, const Envelope& envelope, Message message) override {
    peers_.send(peer, envelope, *message);
  }

  std::vector<JobId> list_logs() override { return logs_.list(); }
  std::unique_ptr<MemberDisk> open_logs(JobId job) override { return logs_.open(job); }
  uint64_t used_disk_bytes() override { return logs_.quota().used_bytes(); }
  // Searches move states to disk below four margins, and are refused below two.
  bool memory_is_short() override {
    return memory_room_bytes() < static_cast<int64_t>(3 * memory_margin_bytes()) && !MemoryClaim(0, 3);
  }
  std::optional<WorkerLimits> raise_limits() override {
    const bool more_memory = has_default_memory_ && raise_default_memory();
    if (!logs_.raise_default_limit() && !more_memory) return {};
    return WorkerLimits{memory_limit_bytes(), logs_.quota().limit_bytes()};
  }
  Scratch* scratch() override { return &logs_.scratch(); }
  void delete_logs(JobId job) override { logs_.remove(job); }
  void label_logs(JobId job, uint64_t label) override { logs_.label(job, label); }
  std::map<JobId, uint64_t> labels_of_logs() override { return logs_.labels(); }

  // A thread each, so that no job's compile or replay waits for another's. The process outlasts them all.
  void offload(JobId job, std::function<void()> work, std::function<void()> then) override {
    std::thread([this, job, work = std::move(work), then = std::move(then)]() mutable {
      name_running_job(job);
      work();
      name_running_job({});
      loop_.post(std::move(then));
    }).detach();
  }

  Compiled compile(const JobSpec& job, std::stop_token stop) override {
    const auto plan = std::make_shared<const JobPlan>(plan_of(job));
    const Search& search = plan->due();
    std::shared_ptr<const Model> model;
    const auto compile_due = [&] { model = compile_search(search, patient(stop)); };
    if (!plan->is_try() || plan->is_alone()) {
      compile_due();
    } else if (const std::optional<std::string> why = Errands(patient(stop)).failure_of(compile_due)) {
      throw FailedTry(
          sound_result(*plan, {.cause = Cause::kNoRoom, .reason = *why}, 0, job.time, patient(stop)));
    }
    // This replay waits for no memory: if it lacks any, it is tried again once the search has been let go.
    return {model,
            [model] { model->optimise(); },
            [this, plan, stop, id = job.id, time = job.time](const SearchOutcome& outcome, double seconds) {
              return sound_result(*plan, outcome, seconds, time, watched(id, {stop}));
            },
            plan->has_random_runs(),
            final_progress(*search.program),
            search.limits,
            [plan, stop](const FoundViolation& found) {
              return job_result(plan->early(found, Errands(ChildControl{stop})), 0);
            },
            [plan, stop] {
              const auto profile = Errands(ChildControl{stop}).profile(plan->due().program->variant);
              return profile ? largest_sources(*profile) : "";
            }};
  }

  JobResult replay(const JobSpec& job, const SearchOutcome& found, double seconds,
                   std::stop_token stop) override {
    const JobPlan plan = plan_of(job);
    ChildControl control = patient(stop);
    const std::shared_ptr<const uint64_t> disk_bytes = plan.name() == kCyclesName ? logs_.lend() : nullptr;
    if (disk_bytes != nullptr) control.room = {most_memory_of_child(), dir_, *disk_bytes};
    return sound_result(plan, found, seconds, job.time, watched(job.id, control));
  }

  // The count lasts as long as the control.
  ChildControl watched(JobId job, ChildControl control) {
    const auto count = std::make_shared<std::atomic<uint64_t>>(0);
    control.progress = [count](uint64_t states) { *count = states; };
    const std::scoped_lock lock(counts_mutex_);
    std::erase_if(counts_, [](const auto& entry) { return entry.second.expired(); });
    counts_[job] = count;
    return control;
  }

  uint64_t cycle_states(JobId job) override {
    const std::scoped_lock lock(counts_mutex_);
    const auto count = counts_.contains(job) ? counts_.at(job).lock() : nullptr;
    return count == nullptr ? 0 : count->load();
  }

  ChildControl patient(const std::stop_token& stop) {
    return {stop, true, [this] { return searching_.load(); }};
  }

  std::string test_machine() override {
    try {
      compiler::test_loading();
      test_children();
    } catch (const std::exception& error) {
      return error.what();
    }
    return logs_.test_disk();
  }

  std::string take_disk_fault() override { return logs_.take_fault(); }

  void note_revoked() override { mark_revoked(dir_); }

  void entering(std::optional<JobId> job) override { hang_watch_.enter(job); }
  void log(const std::string& line) override { spdlog::info("{}", printable(line)); }

  const std::filesystem::path dir_;
  const bool has_default_memory_;
  net::Loop loop_;
  LogFolder logs_;
  net::Identity self_;
  const OwnSecret secret_;
  PeerLinks peers_;
  HangWatch hang_watch_;
  std::atomic<bool> searching_ = false;
  std::mutex counts_mutex_;
  std::map<JobId, std::weak_ptr<const std::atomic<uint64_t>>> counts_;
  net::Ticker tidier_{loop_.io(), kTidyMs, [this] {
                        if (worker_->idle()) release_spare_memory();
                      }};
  std::optional<Worker> worker_;
  std::optional<Uplink> uplink_;
};

}  // namespace

void run_worker(const WorkerOptions& options) {
  limit_memory(options.memory_bytes > 0 ? options.memory_bytes : default_memory_bytes());
  if (options.disk_bytes == 0 && is_kept_in_memory(options.dir)) {
    throw InputError(
        fmt::format("{} is kept in memory, so its files would take memory beyond --memory; give a "
                    "--dir on a disk, or say with --disk how much they may take",
                    std::string(options.dir)));
  }
  // Until the uplink takes them. The first process of a container would ignore these without a handler.
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, [](int) { std::_Exit(0); });
  net::raise_descriptor_limit();
  // Batches and small jobs' tables come and go all night; this keeps their pages instead of faulting new
  // ones.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  mallopt(M_ARENA_MAX,
          1);  // Each further heap would keep as much again, and malloc_trim() frees only this one's.
  Process(options, restart_after_crashes()).run();
}

}  // namespace ringcheck::fleet

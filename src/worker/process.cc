#include "worker/process.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>
#include <fstream>

#include "base/machine_memory.h"
#include "base/memory_limit.h"
#include "base/printable.h"
#include "compiler/compile.h"
#include "language/frontend.h"
#include "net/build_id.h"
#include "net/secrets.h"
#include "report/result.h"
#include "worker/log_folder.h"
#include "worker/peer_links.h"
#include "worker/self_restart.h"
#include "worker/uplink.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kBusyWaitMs = 10;
constexpr int64_t kIdleWaitMs = 200;
constexpr uint32_t kOffloadedPatience = 5;  // A compile or a replay may take this many times the hang limit.

class Process final : public WorkerHost {
 public:
  Process(const WorkerOptions& options, std::vector<JobId> crashed_in)
      : logs_(options.dir, options.disk_bytes),
        self_{std::string(build_id()), net::random_id()},
        peers_(loop_.io(), {options.tls_to_workers, self_},
               {[this](const Envelope& to, Message message) { worker_->receive(to, std::move(message)); },
                [this](WorkerId peer) { worker_->link_reset(peer); }}) {
    net::Address advertised = options.advertise;
    const uint16_t port = peers_.listen(options.listen);
    if (advertised.port == 0) advertised.port = port;
    const WorkerConfig config{.id = self_.node,
                              .name = options.name.empty() ? advertised.text() : options.name,
                              .address = advertised.text(),
                              .memory_bytes = memory_limit_bytes(),
                              .disk_bytes = logs_.quota().limit_bytes(),
                              .crashed_in = std::move(crashed_in)};
    spdlog::info("worker {} of build {} at {}, with {} MiB of memory and {} MiB of disk", config.name,
                 build_id(), config.address, config.memory_bytes >> 20, config.disk_bytes >> 20);
    worker_.emplace(config, *this);
    uplink_.emplace(options.list_coordinators, net::EndpointOptions{options.tls_to_coordinators, self_},
                    config.name, uplink_events(options.hang_limit_s));
  }

  [[noreturn]] void run() {
    while (true) {
      searching_.enter({});
      const bool more = worker_->work();
      loop_.turn(more ? 0 : worker_->idle() ? kIdleWaitMs : kBusyWaitMs);
    }
  }

 private:
  struct Lane {
    Activity activity;
    Helper helper;
  };

  Uplink::Events uplink_events(uint32_t hang_limit_s) {
    return {.message =
                [this](LinkId link, ToWorker message) {
                  loop_.post([this, link, message = std::move(message)] { worker_->receive(link, message); });
                },
            .closed = [this](LinkId link) { loop_.post([this, link] { worker_->closed(link); }); },
            .second =
                [this, hang_limit_s] {
                  searching_.check(hang_limit_s);
                  for (Lane& lane : lanes_) lane.activity.check(kOffloadedPatience * hang_limit_s);
                }};
  }

  uint64_t now_us() override {
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
  }

  void send(LinkId link, FromWorker message) override { uplink_->send(link, message); }
  void send(const Peer& peer, const Envelope& envelope, Message message) override {
    peers_.send(peer, envelope, *message);
  }

  std::vector<JobId> list_logs() override { return logs_.list(); }
  std::unique_ptr<MemberDisk> open_logs(JobId job) override { return logs_.open(job); }
  Scratch* scratch() override { return &logs_.scratch(); }
  void delete_logs(JobId job) override { logs_.remove(job); }

  // Awaited tasks have two lanes, so that one long replay holds up no compile.
  void offload(JobId job, Urgency urgency, std::function<void()> task, std::function<void()> then) override {
    const size_t index = urgency == Urgency::kSpare ? 2 : queued_[1] < queued_[0] ? 1 : 0;
    ++queued_[index];
    lanes_[index].helper.add([this, job, index, task = std::move(task), then = std::move(then)]() mutable {
      lanes_[index].activity.enter(job);
      task();
      lanes_[index].activity.enter({});
      loop_.post([this, index, then = std::move(then)] {
        --queued_[index];
        then();
      });
    });
  }

  Compiled compile(const JobSpec& job) override {
    auto program = std::make_shared<const Program>(build_program(job.variant));
    require_goal(*program);
    return {ringcheck::compile(*program), [program](const SearchOutcome& outcome, double seconds) {
              Result result = make_result(*program, outcome, seconds);
              return JobResult{std::move(result.json), std::move(result.trace)};
            }};
  }

  void entering(std::optional<JobId> job) override { searching_.enter(job); }
  void log(const std::string& line) override { spdlog::info("{}", printable(line)); }

  net::Loop loop_;
  LogFolder logs_;
  net::Identity self_;
  PeerLinks peers_;
  Activity searching_{true};
  std::array<uint32_t, 3> queued_{};
  std::array<Lane, 3> lanes_;
  std::optional<Worker> worker_;
  std::optional<Uplink> uplink_;
};

}  // namespace

void run_worker(const WorkerOptions& options) {
  limit_memory(options.memory_bytes > 0 ? options.memory_bytes : machine_memory().total_bytes / 20 * 17);
  net::raise_descriptor_limit();
  // Batches and small jobs' tables come and go all night; this keeps their pages instead of faulting new
  // ones.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  Process(options, restart_after_crashes()).run();
}

}  // namespace ringcheck::fleet

#include "scheduler/fleet.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/build_id.h"
#include "base/printable.h"
#include "net/endpoint.h"
#include "net/loop.h"
#include "scheduler/scheduler.h"

namespace ringcheck {
namespace {

constexpr int64_t kTickMs = 10;
constexpr size_t kLongestNameBytes = 200;

}  // namespace

// A worker's first frame is its bare name, which is all that a worker of another build gets to say.
class Fleet::Impl final : public net::LinkHandler, public fleet::SchedulerHost {
 public:
  Impl(boost::asio::io_context& io, const FleetOptions& options)
      : options_{.silence_ms = options.silence_ms},
        endpoint_(io,
                  {.tls = options.tls,
                   .self = {std::string(build_id()), 0},
                   .frame_limit_bytes = fleet::kControlFrameLimitBytes},
                  *this),
        ticker_(io, kTickMs, [this] { tick(); }),
        beater_(io, fleet::kBeatMs, [this] { beat(); }) {
    net::raise_descriptor_limit();
    endpoint_.listen(net::parse_address(options.listen));
  }

  void lead(StoredFleet stored, SchedulerStore& store) {
    follow();
    token_ = stored.token;
    scheduler.emplace(std::move(stored), store, *this, options_);
    beat();
  }

  void follow() {
    if (!scheduler) return;
    scheduler.reset();
    token_ = 0;
    while (!links_.empty()) close(links_.begin()->first);
  }

  std::optional<fleet::Scheduler> scheduler;

 private:
  enum class Stage : uint8_t { kOtherBuild, kUnnamed, kNamed };

  void tick() {
    if (scheduler) scheduler->tick();
    if (scheduler && scheduler->deposed()) follow();
  }

  void beat() {
    for (const auto& [link, stage] : links_) {
      if (stage == Stage::kNamed) send(link, fleet::Beat{token_});
    }
  }

  void on_open(net::LinkId link, const net::Identity& peer) override {
    links_[link] = peer.build == build_id() ? Stage::kUnnamed : Stage::kOtherBuild;
  }

  void on_frame(net::LinkId link, net::ByteView frame) override {
    Stage& stage = links_.at(link);
    if (stage == Stage::kOtherBuild) {
      const net::ByteView name = frame.first(std::min(frame.size(), kLongestNameBytes));
      if (scheduler) scheduler->other_build(printable(std::string(name.begin(), name.end())));
      close(link);
    } else if (stage == Stage::kUnnamed) {
      stage = Stage::kNamed;
      send(link, fleet::Beat{token_});
    } else if (scheduler) {
      scheduler->receive(link, fleet::decode_from_worker(frame));
    }
  }

  void on_close(net::LinkId link, const std::string& /*why*/) override {
    links_.erase(link);
    if (scheduler) scheduler->closed(link);
  }

  int64_t now_ms() override { return net::steady_ms(); }
  void send(fleet::LinkId link, const fleet::ToWorker& message) override {
    endpoint_.send(link, fleet::encode(message));
  }
  void close(fleet::LinkId link) override {
    endpoint_.close(link);
    links_.erase(link);
  }
  void log(const std::string& line) override { spdlog::info("{}", printable(line)); }

  fleet::SchedulerOptions options_;
  uint32_t token_ = 0;
  std::map<net::LinkId, Stage> links_;
  net::Endpoint endpoint_;
  net::Ticker ticker_;
  net::Ticker beater_;
};

Fleet::Fleet(boost::asio::io_context& io, const FleetOptions& options)
    : impl_(std::make_unique<Impl>(io, options)) {}
Fleet::~Fleet() = default;

void Fleet::lead(StoredFleet stored, SchedulerStore& store) { impl_->lead(std::move(stored), store); }
void Fleet::follow() { impl_->follow(); }
bool Fleet::leading() const { return impl_->scheduler.has_value(); }

void Fleet::add(JobSpec job) {
  if (leading()) impl_->scheduler->add(std::move(job));
}

void Fleet::cancel(JobId job, const std::string& reason) {
  if (leading()) impl_->scheduler->cancel(job, reason);
}

bool Fleet::drain(const std::string& worker, bool draining) {
  return leading() && impl_->scheduler->drain(worker, draining);
}

bool Fleet::drain_is_saved(const std::string& worker) const {
  return impl_->scheduler->drain_is_saved(worker);
}

std::optional<JobStatus> Fleet::status(JobId job) const {
  return leading() ? impl_->scheduler->status(job) : std::nullopt;
}

FleetStatus Fleet::status() const { return leading() ? impl_->scheduler->status() : FleetStatus{}; }

}  // namespace ringcheck

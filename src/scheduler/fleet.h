// A coordinator's port for workers and, while that coordinator holds the token, the scheduler behind it.
// Workers keep a link to every coordinator, and obey the one with the highest token.
//
// Not thread-safe: make every call, and run every callback of the store, on the one thread that runs `io`.
#pragma once

#include <functional>

#include "net/endpoint.h"
#include "net/loop.h"
#include "scheduler/fragments.h"
#include "scheduler/group_changes.h"
#include "scheduler/scheduler.h"

namespace ringcheck {

struct FleetOptions {
  std::string listen;  // HOST:PORT.
  net::Tls tls;
  int64_t silence_ms = 8000;  // A worker that is silent for this long is lost.
  // Gives the bookmark that may replace the one that a worker has shown, or an empty one. It must not wait.
  std::function<std::string(const std::string& shown, const std::string& holder)> exchange_bookmark;
  // The same for its list of revoked workers.
  std::function<std::optional<std::string>(const std::string& shown, const std::string& holder)>
      exchange_bar_list;
  // For the start gate. Neither may wait.
  std::function<fleet::TetherEnds()> ended_tethers;
  std::function<void(const fleet::Testimony&)> hear;
};

class Fleet final : private net::LinkHandler, private fleet::SchedulerHost {
 public:
  // Listens at once. Throws InputError if it cannot.
  Fleet(boost::asio::io_context& io, const FleetOptions& options);

  // Starts a scheduler, which adopts the searches that the workers report. `store` must last until follow().
  void lead(StoredFleet stored, SchedulerStore& store);
  // Ends the scheduler, if any, and drops the workers' links. The store's late callbacks do nothing. It also
  // happens by itself once a write is answered kDeposed.
  void follow();

  // While it does not lead: how many workers say that they reach this coordinator and no scheduler.
  size_t orphans() const;

  std::optional<fleet::Scheduler> scheduler;  // While it leads.

 private:
  // A worker's first frame is its bare name, which is all that a worker of another build gets to say. Its
  // second is its bookmark and a line break.
  enum class Stage : uint8_t { kOtherBuild, kUnnamed, kUnshown, kNamed };
  struct WorkerLink {
    Stage stage = Stage::kOtherBuild;
    std::string holder;
    std::string bookmark;
    fleet::FragmentReader reader;
    fleet::LastGroup last_group;
  };

  void tick();
  void beat();
  void beat_on_some();
  void beat_on(net::LinkId link, const WorkerLink& state);
  void receive(net::LinkId link, fleet::FromWorker message);
  void on_open(net::LinkId link, const net::Identity& peer) override;
  void on_frame(net::LinkId link, net::ByteView frame) override;
  void on_close(net::LinkId link, const std::string& why) override;
  int64_t now_ms() override { return net::steady_ms(); }
  int64_t unix_ms() override;
  void send(fleet::LinkId link, const fleet::ToWorker& message) override;
  void close(fleet::LinkId link) override;
  void log(const std::string& line) override;

  fleet::SchedulerOptions options_;
  const FleetOptions coordinator_;
  uint32_t token_ = 0;
  uint64_t beat_turn_ = 0;
  std::map<net::LinkId, WorkerLink> links_;
  std::map<net::LinkId, int64_t> orphan_until_ms_;
  std::map<std::string, std::string> next_bookmarks_;  // In this turn of beats, for each that was shown.
  fleet::GroupAbridger abridger_;
  net::Endpoint endpoint_;
  net::Ticker ticker_;
  net::Ticker beater_;
};

}  // namespace ringcheck

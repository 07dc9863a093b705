// A coordinator's port for workers and, while that coordinator holds the token, the scheduler behind it.
// Workers keep a link to every coordinator, and obey the one with the highest token.
//
// Not thread-safe: make every call, and run every callback of the store, on the one thread that runs `io`.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "net/tls.h"
#include "scheduler/status.h"
#include "scheduler/store.h"

namespace boost::asio {
class io_context;
}

namespace ringcheck {

struct FleetOptions {
  std::string listen;  // HOST:PORT.
  net::Tls tls;
  int64_t silence_ms = 8000;  // A worker that is silent for this long is lost.
};

class Fleet {
 public:
  // Listens at once. Throws InputError if it cannot.
  Fleet(boost::asio::io_context& io, const FleetOptions& options);
  ~Fleet();

  // Starts a scheduler, which adopts the searches that the workers report. `store` must last until follow().
  void lead(StoredFleet stored, SchedulerStore& store);
  // Ends the scheduler, if any, and drops the workers' links. The store's late callbacks do nothing. It also
  // happens by itself once a write is answered kDeposed.
  void follow();
  bool leading() const;

  // The calls below do nothing, or give nothing, unless leading().

  // Hands over a job that is saved and has no result. Repeating it is harmless, also after the job has ended.
  void add(JobSpec job);
  // Stops the job and saves `incomplete` through the store, unless a result is already on its way there.
  // Repeating it is harmless.
  void cancel(JobId job, const std::string& reason);
  // Moves all work off the worker of this name and gives it no more, or ends that. False if there is none.
  bool drain(const std::string& worker, bool draining);
  // Straight after a drain() that gave true: whether the next scheduler would know of it.
  bool drain_is_saved(const std::string& worker) const;

  std::optional<JobStatus> status(JobId job) const;
  FleetStatus status() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ringcheck

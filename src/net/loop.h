// An event loop and a repeating timer, so that their users need not include Asio.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

namespace boost::asio {
class io_context;
}

namespace ringcheck::net {

// Milliseconds on a clock that never goes back.
int64_t steady_ms();

// post() is thread-safe. One thread makes all other calls.
class Loop {
 public:
  Loop();
  ~Loop();

  boost::asio::io_context& io();
  void post(std::function<void()> task);
  // Runs what is ready. If nothing is, it first waits for up to `wait_ms`.
  void turn(int64_t wait_ms);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

// Calls `tick` on the thread that runs `io`, until it is destroyed on that thread.
class Ticker {
 public:
  Ticker(boost::asio::io_context& io, int64_t period_ms, std::function<void()> tick);
  ~Ticker();

 private:
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace ringcheck::net

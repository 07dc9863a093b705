#include "net/loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace ringcheck::net {

int64_t steady_ms() {
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
}

struct Loop::Impl {
  boost::asio::io_context io{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> guard{io.get_executor()};
};

Loop::Loop() : impl_(std::make_unique<Impl>()) {}
Loop::~Loop() = default;
boost::asio::io_context& Loop::io() { return impl_->io; }
void Loop::post(std::function<void()> task) { boost::asio::post(impl_->io, std::move(task)); }

void Loop::turn(int64_t wait_ms) {
  if (wait_ms > 0 && impl_->io.run_one_for(std::chrono::milliseconds(wait_ms)) == 0) return;
  impl_->io.poll();
}

struct Ticker::Impl {
  boost::asio::steady_timer timer;
  std::chrono::milliseconds period;
  std::function<void()> tick;

  static void arm(const std::shared_ptr<Impl>& self) {
    self->timer.expires_after(self->period);
    self->timer.async_wait([weak = std::weak_ptr(self)](const boost::system::error_code&) {
      if (const auto alive = weak.lock()) {
        arm(alive);
        alive->tick();
      }
    });
  }
};

Ticker::Ticker(boost::asio::io_context& io, int64_t period_ms, std::function<void()> tick)
    : impl_(std::make_shared<Impl>(boost::asio::steady_timer(io), std::chrono::milliseconds(period_ms),
                                   std::move(tick))) {
  Impl::arm(impl_);
}
Ticker::~Ticker() = default;

}  // namespace ringcheck::net

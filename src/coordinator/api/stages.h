// Runs the stages of requests (see Response), each kind of work on threads of its own, at which users take
// turns. Use it on the network's thread.
#pragma once

#include <array>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/service_limits.h"
#include "coordinator/api/http.h"
#include "coordinator/api/shares.h"

namespace ringcheck::coordinator {

class Stages {
 public:
  Stages(boost::asio::io_context& io, HttpService& service) : io_(io), service_(service) {}

  // Gives what `stage.later` does, or a refusal. It awaits `meanwhile` several times a second, which must
  // not throw.
  boost::asio::awaitable<Response> run(const Request& request, Response stage,
                                       const std::function<boost::asio::awaitable<void>()>& meanwhile);

  // The bytes of answers that are being sent. A user who has no room there gets no large answer made.
  Holdings& answers() { return answers_; }

 private:
  struct Lane {
    explicit Lane(size_t count) : turns(count), threads(count) {}

    Turns turns;
    boost::asio::thread_pool threads;
  };

  uint64_t room_for_answer(const std::string& user, Work work) const;
  Response perform(const Request& request, const Response& stage, uint64_t room_bytes) const;

  boost::asio::io_context& io_;
  HttpService& service_;
  Holdings answers_{kHeldBytesOfUser, kHeldBytesOfAll};
  std::array<Lane, 5> lanes_{Lane(kStoreTurns), Lane(kReadingTurns), Lane(kCheckingTurns), Lane(kTraceTurns),
                             Lane(kReportTurns)};  // By Work.
};

}  // namespace ringcheck::coordinator

// A worker's links to the coordinators. They have a thread of their own, so the worker stays audible while
// its search is in a long step or a slow write.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "net/endpoint.h"
#include "net/loop.h"
#include "scheduler/protocol.h"

namespace ringcheck::fleet {

class Uplink final : private net::LinkHandler {
 public:
  // Called on the uplink's thread.
  struct Events {
    std::function<void(LinkId, ToWorker)> message;
    std::function<void(LinkId)> closed;
    std::function<void()> second;  // Once a second.
  };

  Uplink(const std::vector<net::Address>& coordinators, net::EndpointOptions options, std::string name,
         Events events);
  ~Uplink() override = default;

  // Thread-safe.
  void send(LinkId link, const FromWorker& message);

 private:
  struct Coordinator {
    net::Address address;
    LinkId link = 0;
    std::string build;
    int64_t heard_ms = 0;  // Or when it was dialed.
    std::string complaint;
  };

  void tick();
  void drop(Coordinator& coordinator, const std::string& why);
  Coordinator& behind(LinkId link);
  void on_open(net::LinkId link, const net::Identity& peer) override;
  void on_frame(net::LinkId link, net::ByteView frame) override;
  void on_close(net::LinkId link, const std::string& why) override;

  const std::string name_;
  const Events events_;
  std::vector<Coordinator> coordinators_;
  LinkId spoken_link_ = 0;
  int64_t spoken_ms_ = 0;
  int64_t ticked_ms_ = net::steady_ms();
  net::Loop loop_;
  net::Endpoint endpoint_;
  net::Ticker ticker_;
  net::Ticker seconds_;
  std::jthread thread_;
};

}  // namespace ringcheck::fleet

// A worker's links to other workers: dialed when first needed, used both ways, and shared by all jobs. A
// message that cannot be sent is dropped, because members repeat what was not confirmed. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "net/endpoint.h"
#include "worker/worker.h"

namespace ringcheck::fleet {

class PeerLinks final : private net::LinkHandler {
 public:
  struct Events {
    std::function<void(const std::string& sender_key, const Envelope&, Message)> message;
    std::function<void(WorkerId)> reset;
    std::function<void(WorkerId)> unreached;  // A dial has failed.
  };

  PeerLinks(boost::asio::io_context& io, net::EndpointOptions options, Events events);
  ~PeerLinks() override = default;

  uint16_t listen(const net::Address& address) { return endpoint_.listen(address); }
  void send(const Peer& peer, const Envelope& envelope, const std::string& message);

 private:
  // Any process may give any id, but only its own key.
  using Remote = std::pair<WorkerId, std::string>;

  void on_open(net::LinkId link, const net::Identity& peer) override;
  void on_frame(net::LinkId link, net::ByteView frame) override;
  void on_close(net::LinkId link, const std::string& why) override;

  Events events_;
  std::map<Remote, LinkId> routes_;
  std::unordered_map<LinkId, Remote> workers_;
  std::unordered_set<LinkId> unopened_;
  std::unordered_map<WorkerId, int64_t> dialed_ms_;  // The recent dials.
  net::Endpoint endpoint_;
};

}  // namespace ringcheck::fleet

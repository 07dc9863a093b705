#include "worker/peer_links.h"

#include <cstring>

#include "base/build_id.h"
#include "base/error.h"
#include "net/loop.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kRedialMs = 200;
constexpr size_t kPeerQueueBytes = size_t{12} << 20;  // The credits of a large job and two trials.

net::EndpointOptions for_peers(net::EndpointOptions options) {
  options.frame_limit_bytes = sizeof(Envelope) + kMaxMessageBytes;
  options.handshake_timeout_ms = 5000;
  return options;
}

}  // namespace

PeerLinks::PeerLinks(boost::asio::io_context& io, net::EndpointOptions options, Events events)
    : events_(std::move(events)), endpoint_(io, for_peers(std::move(options)), *this) {}

void PeerLinks::send(const Peer& peer, const Envelope& envelope, const std::string& message) {
  const Remote remote(peer.worker, peer.key);
  auto route = routes_.find(remote);
  if (route == routes_.end()) {
    const int64_t now_ms = net::steady_ms();
    std::erase_if(dialed_ms_, [&](const auto& dial) { return now_ms - dial.second >= kRedialMs; });
    if (!dialed_ms_.emplace(peer.worker, now_ms).second) return;
    route = routes_.emplace(remote, endpoint_.dial(net::parse_address(peer.address))).first;
    workers_.emplace(route->second, remote);
    unopened_.insert(route->second);
  }
  if (endpoint_.queued_bytes(route->second) > kPeerQueueBytes) return;
  net::Bytes frame(sizeof envelope + message.size());
  std::memcpy(frame.data(), &envelope, sizeof envelope);
  std::memcpy(frame.data() + sizeof envelope, message.data(), message.size());
  endpoint_.send(route->second, std::move(frame));
}

// The address may by now belong to a later process, or to another build.
void PeerLinks::on_open(net::LinkId link, const net::Identity& peer) {
  const Remote remote(peer.node, peer.key);
  if (workers_.emplace(link, remote).first->second != remote || peer.build != build_id()) {
    endpoint_.close(link);
    return on_close(link, "another process");
  }
  unopened_.erase(link);
  // A peer dials only when it has no link, so an older one may be dead at its end.
  routes_[remote] = link;
}

void PeerLinks::on_frame(net::LinkId link, net::ByteView frame) {
  Envelope envelope;
  if (frame.size() < sizeof envelope) throw InputError("a frame with no envelope");
  std::memcpy(&envelope, frame.data(), sizeof envelope);
  const auto* body = reinterpret_cast<const char*>(frame.data()) + sizeof envelope;
  events_.message(workers_.at(link).second, envelope,
                  std::make_shared<const std::string>(body, frame.size() - sizeof envelope));
}

void PeerLinks::on_close(net::LinkId link, const std::string& /*why*/) {
  const Remote remote = workers_.extract(link).mapped();
  const WorkerId worker = remote.first;
  if (const auto route = routes_.find(remote); route != routes_.end() && route->second == link) {
    routes_.erase(route);
  }
  if (unopened_.erase(link) > 0) events_.unreached(worker);
  events_.reset(worker);
}

}  // namespace ringcheck::fleet

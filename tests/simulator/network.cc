#include "simulator/network.h"

#include <algorithm>

namespace ringcheck::simulator {
namespace {

constexpr int kRetransmitUs = 200 * kMs;

Connection::Side other(Connection::Side side) {
  return side == Connection::kWorker ? Connection::kCoordinator : Connection::kWorker;
}

}  // namespace

void Network::cut(std::vector<Node> from, std::vector<Node> to, uint64_t time_us) {
  cuts_.push_front({std::move(from), std::move(to)});
  world_.after(time_us, [this, cut = cuts_.begin()] { cuts_.erase(cut); });
}

bool Network::reaches(Node from, Node to) const {
  return std::ranges::none_of(cuts_, [&](const Cut& cut) {
    return std::ranges::binary_search(cut.from, from) && std::ranges::binary_search(cut.to, to);
  });
}

bool Network::befalls(int permille) {
  return permille > 0 && world_.now_us() < static_cast<uint64_t>(scenario_.storm_us) &&
         world_.dice.between(1, 1000) <= permille;
}

Message Network::damaged(std::string bytes) {
  const int at = world_.dice.between(0, static_cast<int>(bytes.size()) - 1);
  if (world_.dice.chance(20)) {
    bytes.resize(at);
  } else {
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << world_.dice.between(0, 7));
  }
  return std::make_shared<const std::string>(std::move(bytes));
}

void Connection::send(Side from, Frame frame) {
  world_.witness({reinterpret_cast<const char*>(frame.data()), frame.size()});
  if (sides_[from].open) queue(other(from), std::move(frame));
}

void Connection::close(Side side, bool silently) {
  if (!std::exchange(sides_[side].open, false)) return;
  if (silently) {
    sides_[other(side)].incoming.clear();
  } else {
    queue(other(side), std::nullopt);
  }
}

void Connection::reset() {
  for (const Side side : {kWorker, kCoordinator}) {
    sides_[side].incoming.clear();
    queue(side, std::nullopt);
  }
}

void Connection::queue(Side to, std::optional<Frame> frame) {
  sides_[to].incoming.push_back(std::move(frame));
  if (!std::exchange(sides_[to].delivering, true)) {
    world_.after(network_.delay_us(), [self = shared_from_this(), to] { self->deliver(to); });
  }
}

// Each frame arrives by itself, so that its receiver can act, or die, between any two.
void Connection::deliver(Side to) {
  Half& half = sides_[to];
  half.delivering = half.open && !half.incoming.empty();
  if (!half.delivering) return half.incoming.clear();
  const bool reaches = network_.reaches(sides_[other(to)].end.node, half.end.node);
  if (reaches) {
    std::optional<Frame> frame = std::move(half.incoming.front());
    half.incoming.pop_front();
    half.open = frame.has_value();
    half.end.receive(std::move(frame));
  }
  half.delivering = !half.incoming.empty();
  if (half.delivering) {
    world_.after(reaches ? world_.dice.between(1, kMs) : kRetransmitUs,
                 [self = shared_from_this(), to] { self->deliver(to); });
  }
}

}  // namespace ringcheck::simulator

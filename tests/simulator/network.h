// The network: datagrams between workers, which may suffer anything, and ordered connections to coordinators.
#pragma once

#include <array>
#include <list>
#include <memory>
#include <optional>

#include "search/environment.h"
#include "simulator/scenario.h"
#include "simulator/world.h"

namespace ringcheck::simulator {

class Network {
 public:
  Network(World& world, const Scenario& scenario) : world_(world), scenario_(scenario) {}

  // For that long, nothing that a node of `from` sends reaches a node of `to`. Both are sorted.
  void cut(std::vector<Node> from, std::vector<Node> to, uint64_t time_us);
  bool reaches(Node from, Node to) const;
  uint64_t delay_us() { return scenario_.latency_us + world_.dice.between(0, scenario_.jitter_us); }

  // Calls `arrive` with the message later: usually once, and usually intact.
  template <typename Arrive>
  void carry(Node from, Node to, Message message, const Arrive& arrive) {
    const Weather& weather = scenario_.weather;
    world_.witness(*message);
    if (!reaches(from, to) || befalls(weather.lost_permille)) return;
    if (befalls(weather.damaged_permille)) message = damaged(*message);
    for (int copies = befalls(weather.repeated_permille) ? 2 : 1; copies > 0; --copies) {
      const uint64_t late_us =
          befalls(weather.late_permille) ? spread(world_.dice, 20 * kMs, 10 * kSecond) : 0;
      world_.after(delay_us() + late_us, [arrive, message] { arrive(message); });
    }
  }

 private:
  struct Cut {
    std::vector<Node> from;
    std::vector<Node> to;
  };

  bool befalls(int permille);
  Message damaged(std::string bytes);

  World& world_;
  const Scenario& scenario_;
  std::list<Cut> cuts_;
};

// As TCP: a cut holds frames back until it heals, and only a reset or a power cut loses them.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Frame = std::vector<uint8_t>;
  enum Side : uint8_t { kWorker, kCoordinator };
  struct End {
    Node node = 0;
    // Gets nothing when the other end has closed. Not called once this end has.
    std::function<void(std::optional<Frame>)> receive;
  };

  Connection(World& world, Network& network, uint64_t id) : id(id), world_(world), network_(network) {}

  void attach(Side side, End end) { sides_[side].end = std::move(end); }
  void send(Side from, Frame frame);
  // If `silently`, the other end is not told, and what was on its way there is lost.
  void close(Side side, bool silently = false);
  void reset();

  const uint64_t id;

 private:
  struct Half {
    End end;
    bool open = true;
    bool delivering = false;
    std::deque<std::optional<Frame>> incoming;
  };

  void queue(Side to, std::optional<Frame> frame);
  void deliver(Side to);

  World& world_;
  Network& network_;
  std::array<Half, 2> sides_;
};

}  // namespace ringcheck::simulator

// Shared completion queues. An end keeps its own completions, in order, so a queue only has to say whose turn
// it is.
#include <fmt/format.h>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

void update_completion_queues(Move& move) {
  for (uint32_t index = 0; index < move.program.completion_queues.size(); ++index) {
    const SharedQueue& queue = move.program.completion_queues[index];
    std::vector<EndId>& order = move.state.completion_queues[index];
    for (const EndId end : queue.ends) {
      const int64_t held = std::ssize(move.state.ends[end].completions);
      while (std::ranges::count(order, end) > held) {
        order.erase(std::ranges::find(order, end));
      }
      order.insert(order.end(), held - std::ranges::count(order, end), end);
    }
    if (order.size() > queue.size) {
      move.violate(ViolationKind::kOverrun,
                   fmt::format("a completion of {} overruns the completion queue {}, which holds {}",
                               move.program.queue_pair_of(order[queue.size]).name, queue.name, queue.size));
    }
  }
}

}  // namespace ringcheck::rules

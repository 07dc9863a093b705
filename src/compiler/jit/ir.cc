#include "compiler/jit/ir.h"

#include <algorithm>

#include "base/error.h"

namespace ringcheck::compiler::ir {

// The reverse of a depth-first search's postorder.
std::vector<const Block*> Function::blocks_in_order() const {
  std::vector<const Block*> order;
  std::vector<bool> is_seen(blocks.size());
  std::vector<std::pair<const Block*, size_t>> path = {{&blocks.front(), blocks.front().targets.size()}};
  while (!path.empty()) {
    auto& [block, targets_left] = path.back();
    if (targets_left == 0) {
      order.push_back(block);
      path.pop_back();
    } else if (const Block* next = block->targets[--targets_left]; !is_seen[next->number]) {
      is_seen[next->number] = true;
      path.emplace_back(next, next->targets.size());
    }
  }
  std::ranges::reverse(order);
  return order;
}

void refuse_as_too_long() {
  throw InputError(
      "the variant would take too long to compile; write a long thread as a loop, and split a long "
      "invariant or cover into several");
}

}  // namespace ringcheck::compiler::ir

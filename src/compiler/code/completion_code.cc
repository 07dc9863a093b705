#include "compiler/code/completion_code.h"

namespace ringcheck::compiler {

void join_completion_queue(const Codegen& codegen, EndId end) {
  if (const uint32_t index = codegen.program.completion_queue_of(end); index != kNone) {
    const std::vector<EndId>& ends = codegen.program.completion_queues[index].ends;
    const Queue& order = codegen.layout.completion_queues[index];
    codegen.code.when(order.size(codegen.code) < order.capacity(), [&] {
      order.push(codegen.code, {{Part::kValue, std::ranges::find(ends, end) - ends.begin()}});
    });
  }
}

void leave_completion_queue(const Codegen& codegen, EndId end) {
  if (const uint32_t index = codegen.program.completion_queue_of(end); index != kNone) {
    const std::vector<EndId>& ends = codegen.program.completion_queues[index].ends;
    const Queue& order = codegen.layout.completion_queues[index];
    const Value size = order.size(codegen.code);
    codegen.code.for_range(0, size, [&](Value from_back) {
      const Value at = size - 1 - from_back;
      codegen.code.when(
          order.get(codegen.code, at, Part::kValue) == std::ranges::find(ends, end) - ends.begin(),
          [&] { order.remove(codegen.code, at); });
    });
  }
}

void check_for_overrun(const Codegen& codegen) {
  for (const Queue& order : codegen.layout.completion_queues) {
    codegen.code.leave_if(order.size(codegen.code) == order.capacity(), status_of(ViolationKind::kOverrun));
  }
}

}  // namespace ringcheck::compiler

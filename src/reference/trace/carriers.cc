// A value keeps its carrier through loads, assignments and stores. It has one only if it was taken from that
// request unchanged, into a variable that the code can pass on to where the value is used.
#include "reference/trace/carriers.h"

#include <set>

namespace ringcheck {

uint32_t Carriers::carrier_of(const State& before, uint32_t thread, ExprId expr) const {
  const Program& program = fabric_.program();
  const int64_t value = fabric_.operand(before, thread, expr);
  Taken latest;
  std::set<ExprId> seen;
  std::set<uint32_t> variables;
  for (std::vector<ExprId> work = {expr}; !work.empty();) {
    const ExprId id = work.back();
    work.pop_back();
    if (id == kNone || !seen.insert(id).second) {
      continue;
    }
    const Expr& node = program.exprs[id];
    if (node.op != Op::kVar) {
      work.insert(work.end(), {node.op == Op::kCond ? kNone : node.a, node.b, node.c});
    } else if (variables.insert(node.value).second) {
      const auto taken = threads_[thread].taken.find(node.value);
      if (taken != threads_[thread].taken.end() && taken->second.value == value &&
          taken->second.event >= latest.event) {
        latest = taken->second;
      }
      for (const Instruction& at : program.threads[thread].code) {
        if (at.code == Code::kAssign && at.variable == node.value) {
          work.push_back(at.value);
        }
      }
    }
  }
  return latest.request;
}

void Carriers::watch(const State& before, const Event& event, uint32_t index, int64_t result) {
  const uint32_t thread = event.step.actor;
  uint32_t written = is_of_thread(event.step.kind) ? kNone : event.request;
  if (event.step.kind == StepKind::kCommitStore) {
    std::vector<uint32_t>& stores = threads_[thread].stores;
    written = stores[event.step.which];
    stores.erase(stores.begin() + event.step.which);
  } else if (event.step.kind == StepKind::kCrash) {
    for (uint32_t each = 0; each < threads_.size(); ++each) {
      if (fabric_.program().threads[each].host == event.step.actor) threads_[each] = {};
    }
  } else if (event.step.kind == StepKind::kThread) {
    const Instruction& at = fabric_.instruction(before, thread);
    Held& held = threads_[thread];
    if (at.code == Code::kRecv) {
      held.taken[at.variable] = {index, result, event.request};
    } else if (at.code == Code::kLoad) {
      const uint32_t address = fabric_.address(before, thread, at.word);
      uint32_t request = event.step.which == 0 ? words_[address] : kNone;
      for (size_t store = 0; store < held.stores.size(); ++store) {
        request = before.threads[thread].stores[store].address == address ? held.stores[store] : request;
      }
      held.taken[at.variable] = {index, result, request};
    } else if (at.code == Code::kStore) {
      written = carrier_of(before, thread, at.value);
      if (buffers_store(fabric_.program(), at.code)) {
        held.stores.push_back(written);
      }
    } else if (at.code == Code::kDeliver) {
      const std::pair message(fabric_.picked(before, thread), fabric_.operand(before, thread, at.value));
      const uint32_t request = carrier_of(before, thread, at.value);
      delivered_ = {firsts_.emplace(message, request).first->second, request};
    }
  }
  for (const Event::Write& write : event.writes) {
    words_[write.address] = written;
  }
}

}  // namespace ringcheck

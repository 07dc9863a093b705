#include "random/contrasts.h"

namespace ringcheck::generator {
namespace {

template <Placement kFrom, Placement kTo>
void change_placement(Program& program) {
  for (QueuePair& pair : program.queue_pairs) {
    pair.placement = pair.placement == kFrom ? kTo : pair.placement;
    pair.any_arrival = pair.any_arrival && pair.placement == Placement::kAny;
  }
}

template <auto kSetting, auto kValue>
void set_on_all_pairs(Program& program) {
  for (QueuePair& pair : program.queue_pairs) {
    pair.*kSetting = kValue;
  }
}

template <Code... kCodes>
void skip(Program& program) {
  for (Thread& thread : program.threads) {
    for (Instruction& instruction : thread.code) {
      instruction.code = ((instruction.code == kCodes) || ...) ? Code::kJump : instruction.code;
    }
  }
}

template <int64_t kValue>
void set_all_fences(Program& program) {
  program.exprs.push_back({.value = kValue, .range = {kValue, kValue}});
  for (Thread& thread : program.threads) {
    for (Instruction& instruction : thread.code) {
      instruction.post.fence = instruction.code == Code::kPost ? program.exprs.size() - 1 : kNone;
    }
  }
}

void spare_adapters(Program& program) {
  program.link_failures += program.nic_failures;
  program.nic_failures = 0;
}

}  // namespace

const std::vector<Contrast>& contrasts() {
  static const std::vector<Contrast> kAll = {
      {"relaxed placement", {"any;", "write"}, change_placement<Placement::kAny, Placement::kMessage>},
      {"words in any order", {"m[1]", "write"}, change_placement<Placement::kMessage, Placement::kWord>},
      {"words in address order", {"word;", "m[1]"}, change_placement<Placement::kWord, Placement::kMessage>},
      {"early notices", {"early;", "recv("}, set_on_all_pairs<&QueuePair::early_notice, false>},
      {"unordered atomics",
       {"atomics = any", "fetch_add("},
       set_on_all_pairs<&QueuePair::ordered_atomics, true>},
      {"overtaking", {"arrival = any", "write"}, set_on_all_pairs<&QueuePair::any_arrival, false>},
      {"results behind a fence",
       {"fence = true", "read("},
       [](Program& program) { program.old.fence_shows_results = true; }},
      {"separate paths", {"q[1]", "path = i"}, set_on_all_pairs<&QueuePair::path, 0U>},
      {"full queues", {"depth = 1"}, set_on_all_pairs<&QueuePair::depth, 4U>},
      {"store buffers", {"t1 on a", "stores"}, [](Program& program) { program.cpu = Cpu::kSc; }},
      {"buffered posts", {"stores"}, [](Program& program) { program.old.post_is_fence = true; }},
      {"Arm", {"cpu = arm"}, [](Program& program) { program.cpu = Cpu::kTso; }},
      {"dead adapters", {"nic_failures = 1"}, spare_adapters},
      {"fences", {"fence = true", "read("}, set_all_fences<0>},
      {"passing a read", {"read("}, set_all_fences<1>},
      {"settle", {"settle("}, skip<Code::kBeginSettle, Code::kFinishSettle>},
      {"close", {"close("}, skip<Code::kClose>},
  };
  return kAll;
}

}  // namespace ringcheck::generator

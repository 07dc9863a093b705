#include "induction/translation/rule.h"

#include "base/error.h"

namespace ringcheck::induction {
namespace {

Alternatives deliver_rule(const Counters& counters, const Action& action) {
  const Term delivered = counters.delivered[action.picked];
  const Term messages = counters.values.messages(counters.program.streams[action.picked]);
  Command command;
  command.alarm(differ(action.value, delivered + 1) || delivered >= messages,
                "a wrong message" + counters.values.at(action.at->where));
  command.set(delivered, delivered + 1);
  return {{command, is_alone_in(counters, action, {Code::kDeliver}) ? Mover::kBoth : Mover::kNeither}};
}

Alternatives any_rule(const Counters& counters, const Action& action) {
  Command command;
  const Term chosen = command.choose(action.value, action.last);
  return {{command.set(counters.results.value, chosen), Mover::kBoth}};
}

// "Shared completion queues": a call takes or finds the oldest completion of any one of the ends.
Alternatives at_any_end(Alternatives (*rule)(const Counters&, const Action&), const Counters& counters,
                        Action action) {
  const std::vector<EndId> ends = polled_ends(action);
  Alternatives ways;
  for (size_t which = 0; which < ends.size(); ++which) {
    action.picked = ends[which];
    for (Alternative& way : rule(counters, action))
      ways.emplace_back(std::move(way)).command.set(counters.results.which, which);
  }
  return ways;
}

}  // namespace

Alternatives rule_of(const Counters& counters, const Action& action) {
  // clang-format off
  switch (action.at->code) {
    case Code::kJump: case Code::kAwait: case Code::kChoose: case Code::kLoadFence: case Code::kStoreFence:
      return {{Command(), Mover::kBoth}};
    case Code::kAbort: return {{Command().alarm(true, "an abort" + counters.values.at(action.at->where)), Mover::kBoth}};
    case Code::kAny: return any_rule(counters, action);
    case Code::kDeliver: return deliver_rule(counters, action);
    case Code::kLoad: return load_rule(counters, action);
    case Code::kStore: return store_rule(counters, action);
    case Code::kFence: case Code::kAwaitStores: return fence_rule(counters, action);
    case Code::kCpuFetchAdd: case Code::kCpuCompareSwap: return cpu_atomic_rule(counters, action);
    case Code::kPost: return post_rule(counters, action);
    case Code::kPoll: return at_any_end(poll_rule, counters, action);
    case Code::kHasCompletion: return at_any_end(has_completion_rule, counters, action);
    case Code::kHasRoom: return has_room_rule(counters, action);
    case Code::kPostRecv: return post_recv_rule(counters, action);
    case Code::kRecv: return recv_rule(counters, action);
    case Code::kHasNotice: return has_notice_rule(counters, action);
    case Code::kFailed: return failed_rule(counters, action);
    case Code::kClose: return close_rule(counters, action);
    case Code::kDrained: return drained_rule(counters, action);
    case Code::kBeginSettle: return begin_settle_rule(counters, action);
    case Code::kFinishSettle: return finish_settle_rule(counters, action);
    case Code::kBeginRevoke: return {{counters.regions.begin_revoke(action.at->number, action.at->where)}};
    case Code::kFinishRevoke: return {{counters.replies.finish_atomics(action.at->number).then(counters.regions.finish_revoke(action.at->number))}};
    default: die("fragment.cc admits a step that has no rule");
  }
  // clang-format on
}

}  // namespace ringcheck::induction

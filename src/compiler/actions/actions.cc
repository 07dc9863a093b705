#include "compiler/actions/actions.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

void add_thread_actions(const Plan& plan, const Layout& layout, uint32_t thread,
                        std::vector<Action>& actions) {
  const Thread& code = plan.program.threads[thread];
  for (const Pc pc : layout.threads[thread].rests) {
    const Instruction& at = code.code[pc];
    const uint32_t arms = !plan.starts_step(thread, pc) ? 0 : at.code == Code::kChoose ? at.arms.size() : 1;
    for (uint32_t arm = 0; arm < arms; ++arm) {
      actions.push_back({ActionKind::kThread, thread, pc, arm, at.code == Code::kAny});
      for (uint32_t age = 1; age < plan.ages(thread, pc, arm); ++age) {
        actions.push_back({ActionKind::kThread, thread, pc, arm + age * kPerAge});
      }
    }
  }
  if (layout.threads[thread].stores.capacity() != 0) {
    actions.push_back({ActionKind::kCommitStore, thread});
    if (stores_that_can_commit(plan.program) > 1) {
      actions.push_back({ActionKind::kCommitStore, thread, kNone, 1, true});
    }
  }
}

enum class Choices : uint8_t { kNone, kOne, kMany };

// How many choices an action of this kind can have on a direction.
Choices choices_on(const Plan& plan, const DirectionLayout& state, EndId end, ActionKind kind) {
  const Program& program = plan.program;
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const bool eager = plan.directions[end].eager;
  const auto has_long = [&](bool (*is_kind)(Verb), uint32_t words) {
    return std::ranges::any_of(plan.usage.ends[end].posts,
                               [&](const Post* post) { return is_kind(post->verb) && post->words >= words; });
  };
  const auto only_if = [](bool exists, bool many = false) {
    return !exists ? Choices::kNone : many ? Choices::kMany : Choices::kOne;
  };
  const bool is_ud = queue_pair.is_ud();
  const auto fault = [&](uint32_t budget) {
    return only_if(!is_ud && !queue_pair.reliable && budget > 0, queue_pair.is_srd());
  };
  const auto datagram_fault = [&](uint32_t budget) {
    return only_if(is_ud && !queue_pair.reliable && budget > 0, true);
  };
  const bool in_order = queue_pair.placement == Placement::kWord;
  const KindCodes<Due>& dues = state.due_kinds;
  // clang-format off
  switch (kind) {
    case ActionKind::kThread: case ActionKind::kCommitStore: case ActionKind::kKillAdapter: case ActionKind::kFallSilent: case ActionKind::kDrain: break;
    case ActionKind::kFetch: return only_if(state.item_kinds.has(Item::kSource), !in_order && has_long(has_source, 2));
    case ActionKind::kAccept: case ActionKind::kAcknowledge: return only_if(!eager);
    case ActionKind::kAtomic: return only_if(state.item_kinds.has(Item::kUpdate) && queue_pair.ordered_atomics);
    case ActionKind::kOvertake: return only_if(plan.directions[end].word_places != 0, true);
    case ActionKind::kNoReceive: return only_if(plan.directions[end].can_be_refused);
    case ActionKind::kAnswer: return only_if(plan.directions[end].fences);
    case ActionKind::kExecute: return only_if(plan.directions[end].defers_atomics, true);
    case ActionKind::kDropAtomics: return only_if(state.abandoned.total_bits() != 0);
    case ActionKind::kPlace: return only_if(true, queue_pair.has_pieces() || ( !in_order && has_long(is_write, queue_pair.placement == Placement::kAny ? 1 : 2)));
    case ActionKind::kSample: return only_if(dues.has(Due::kSample) || (!eager && dues.has(Due::kFlush)), true);
    case ActionKind::kReturn: return plan.directions[end].lands_early ? only_if(dues.has(Due::kReply)) : only_if(dues.has(Due::kResult) || dues.has(Due::kReply), has_long(is_read, 2));
    case ActionKind::kLand: return only_if(plan.directions[end].lands_early, plan.directions[end].lands_unordered);
    case ActionKind::kRaise: return only_if(plan.directions[end].late_notices);
    case ActionKind::kInvalidate: return only_if(state.revocations.capacity() != 0);
    case ActionKind::kResendWord: return only_if(plan.directions[end].resends, true);
    case ActionKind::kVanish: return only_if(!eager && plan.can_fail[end]);
    case ActionKind::kTimeOut: return only_if(!is_ud && (plan.can_fail[peer_of(end)] || plan.usage.resets_either_end(end)), queue_pair.is_srd());
    case ActionKind::kAcceptStale: return only_if(state.stale.capacity() != 0, true);
    case ActionKind::kDiscard: case ActionKind::kCatchUp: return only_if(state.displaced.total_bits() != 0);
    case ActionKind::kExpire: return only_if(state.has_strays.total_bits() != 0);
    case ActionKind::kLoseStale: return only_if(state.stale.capacity() != 0);
    case ActionKind::kDeny: return only_if(plan.usage.ends[end].posts_keys(), state.stale.capacity() != 0);
    case ActionKind::kPieceAtRequester: return only_if(queue_pair.is_srd() && state.sources.size() + state.results.size() != 0, true);
    case ActionKind::kPieceAtResponder: case ActionKind::kCompleteAny: return only_if(queue_pair.is_srd(), true);
    case ActionKind::kRepeatWord: return only_if(queue_pair.is_srd() && !queue_pair.reliable && program.loss > 0 && has_long(is_write, 1), true);
    case ActionKind::kAcceptDatagram: case ActionKind::kDrop: return only_if(is_ud, true);
    case ActionKind::kRepeatDatagram: case ActionKind::kDropByLoss: return datagram_fault(program.loss);
    case ActionKind::kDropByLinkFailure: return datagram_fault(program.link_failures);
    case ActionKind::kGetDenial: return only_if(plan.usage.ends[end].posts_keys());
    case ActionKind::kTimeOutByLoss: return fault(program.loss);
    case ActionKind::kTimeOutByLinkFailure: return fault(program.link_failures);
    case ActionKind::kTimeOutOnFailedPath: return fault(program.link_failures + program.nic_failures);
  }
  // clang-format on
  return Choices::kNone;
}

void add_direction_actions(const Plan& plan, const Layout& layout, EndId end, std::vector<Action>& actions) {
  for (const ActionKind kind : kActions) {
    const Choices choices = choices_on(plan, layout.directions[end], end, kind);
    if (choices != Choices::kNone) {
      actions.push_back({kind, end});
    }
    if (choices == Choices::kMany) {
      actions.push_back({kind, end, kNone, 1, true});
    }
  }
}

// In the order of a message's life, as far as the declarations show it: each thread, then what it posts on.
std::vector<Action> list_actions(const Plan& plan, const Layout& layout) {
  const Program& program = plan.program;
  std::vector<Action> actions;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    add_thread_actions(plan, layout, thread, actions);
    for (EndId end = 0; end < program.ends(); ++end) {
      if (plan.directions[end].used && *plan.usage.ends[end].posters().begin() == thread) {
        add_direction_actions(plan, layout, end, actions);
      }
    }
  }
  for (const auto& [end, device] : layout.devices) {
    actions.push_back({ActionKind::kDrain, end});
    actions.push_back({ActionKind::kDrain, end, kNone, 1, true});
  }
  for (EndId end = 0; program.nic_failures > 0 && end < program.ends(); ++end) {
    const std::vector<EndId> ends = unreliable_ends_of_adapter(program, end);
    if (!ends.empty() && ends.front() == end) {
      actions.push_back({ActionKind::kKillAdapter, end});
      if (can_fall_silent(program, end)) {
        actions.push_back({ActionKind::kKillAdapter, end, kNone, 1, true});
      }
    }
    if (layout.directions[end].fading.total_bits() != 0) {
      actions.push_back({ActionKind::kFallSilent, end});
    }
  }
  return actions;
}

}  // namespace

ActionTable::ActionTable(const Plan& plan, const Layout& layout) : actions(list_actions(plan, layout)) {}

std::vector<EndId> unreliable_ends_of_adapter(const Program& program, EndId end) {
  std::vector<EndId> ends;
  for (EndId other = 0; other < program.ends(); ++other) {
    if (same_adapter(program, other, end) && !program.queue_pair_of(other).reliable) {
      ends.push_back(other);
    }
  }
  return ends;
}

}  // namespace ringcheck::compiler

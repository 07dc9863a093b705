#include "compiler/actions/actions.h"

#include <algorithm>
#include <numeric>

#include "compiler/actions/footprint.h"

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

// The first choice is an action of its own, because it is the same step in every state
// that it is skipped in.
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

// A direction's time-outs share a slot. If slots are short, so do a thread's actions for each arm. Stale
// loads and stores that pass others get none, since they come and go with other actions.
void assign_slots(const Plan& plan, std::vector<Action>& actions) {
  const bool short_of_slots = actions.size() > kSlots;
  std::map<std::tuple<ActionKind, uint32_t, uint32_t, Pc>, uint32_t> slots;
  for (Action& action : actions) {
    const bool reorders = action.kind == ActionKind::kThread
                              ? action.choice >= kPerAge &&
                                    !polls_shared_queue(plan.program.threads[action.actor].code[action.pc])
                              : action.kind == ActionKind::kCommitStore && action.choice > 0;
    if (reorders) {
      continue;
    }
    const std::tuple key(is_time_out(action.kind) ? ActionKind::kTimeOut : action.kind, action.actor,
                         action.choice, short_of_slots ? 0 : action.pc);
    const uint32_t slot = slots.try_emplace(key, slots.size()).first->second;
    action.slot = slot < kSlots ? slot : kNone;
  }
}

}  // namespace

ActionTable::ActionTable(const Plan& plan, const Layout& layout)
    : actions(list_actions(plan, layout)), skips(kSlots), in_slot(kSlots) {
  std::vector<Footprint> footprints;
  for (Action& action : actions) {
    action.viewed = action.kind == ActionKind::kThread ? viewed_load(plan, action) : kNone;
    footprints.push_back(footprint_of(plan, layout, action));
    action.writes = footprints.back().writes;
  }
  assign_slots(plan, actions);
  for (uint32_t action = 0; action < actions.size(); ++action) {
    if (actions[action].slot != kNone) {
      in_slot[actions[action].slot].push_back(action);
    }
  }
  for (uint32_t first = 0; first < kSlots; ++first) {
    for (uint32_t second = 0; second < kSlots; ++second) {
      Independence worst = Independence::kAlways;
      bool first_loads = false;
      bool second_loads = false;
      for (const uint32_t a : in_slot[first]) {
        for (const uint32_t b : in_slot[second]) {
          const Independence found = independence(actions[a], footprints[a], actions[b], footprints[b]);
          worst = std::max(worst, found);
          (actions[a].viewed != kNone ? first_loads : second_loads) |= found == Independence::kUnlessSeen;
        }
      }
      const uint64_t bit = uint64_t{1} << second;
      if (worst == Independence::kAlways) {
        skips[first].always |= bit;
      } else if (worst == Independence::kUnlessSeen && !first_loads) {
        skips[first].loaders |= bit;
      } else if (worst == Independence::kUnlessSeen && !second_loads && in_slot[second].size() == 1 &&
                 !actions[in_slot[second][0]].more_choices) {
        skips[first].writers |= bit;
      }
    }
  }
}

PruningOrder::PruningOrder(const ActionTable& table)
    : actions(table.actions.size()), skips(table.actions.size()) {
  std::iota(actions.begin(), actions.end(), 0);
  std::ranges::sort(actions, {},
                    [&](uint32_t action) { return std::pair(table.actions[action].slot, action); });
  uint64_t lower = 0;
  for (const uint32_t action : actions) {
    if (const uint32_t slot = table.actions[action].slot; slot != kNone) {
      const Skips& any_order = table.skips[slot];
      skips[action] = {any_order.always & lower, any_order.loaders & lower, any_order.writers & lower};
      lower |= uint64_t{1} << slot;
    }
  }
}

}  // namespace ringcheck::compiler

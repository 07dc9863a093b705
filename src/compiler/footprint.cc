#include "compiler/footprint.h"

#include <algorithm>

#include "compiler/thread_code.h"

namespace ringcheck::compiler {
namespace {

bool overlap(const std::set<uint32_t>& a, const std::set<uint32_t>& b) {
  return std::ranges::any_of(a, [&](uint32_t member) { return b.contains(member); });
}

void add_thread_step(const Plan& plan, uint32_t thread, Pc pc, Footprint& footprint) {
  const Instruction& at = plan.program.threads[thread].code[pc];
  // These can tell whether another action's eager steps have been taken, or can cut those off.
  footprint.opaque |= at.code == Code::kAbort || at.code == Code::kClose || at.code == Code::kBeginSettle ||
                      at.code == Code::kDrained || (is_test(at.code) && !plan.usage.waits[thread][pc]);
  if (at.code == Code::kLoad) {
    footprint.reads.insert(at.word.array);
  } else if (at.code == Code::kStore && !plan.program.tso) {
    footprint.writes.insert(at.word.array);
  }
  for (const uint32_t id : at.pick.ids) {
    (at.code == Code::kDeliver ? footprint.streams : footprint.ends).insert(id);
    if (can_hasten(plan, at)) {
      // How much it hastens depends on what else has completed, and on other threads' eager polls and posts.
      footprint.hastens.insert(id);
      footprint.spoiled_by_hastening.insert(id);
      footprint.opaque |= has_other(plan.usage.ends[id].senders(), thread);
    }
  }
}

void add_fabric_step(const Plan& plan, const Layout& layout, const Action& action, Footprint& footprint) {
  const EndId end = action.actor;
  const Direction& direction = plan.directions[end];
  const DirectionLayout& state = layout.directions[end];
  const bool lazy = direction.timing == Timing::kLazy;
  const auto add = [](std::set<uint32_t>& to, const AddressSpace& space) {
    to.insert(space.arrays().begin(), space.arrays().end());
  };
  footprint.opaque = action.more_choices;
  // Hastening can raise a notice that was the next thing to place, so that placing means something else.
  const bool raises_notices = lazy && direction.eager_notices && state.item_kinds.has(Item::kNotice);
  if (raises_notices || (lazy && action.kind == ActionKind::kReturn)) {
    footprint.hastens.insert(end);
  }
  switch (action.kind) {
    case ActionKind::kFetch:
      footprint.opaque |= direction.lazy_sources;
      return add(footprint.reads, state.sources);
    case ActionKind::kAccept:
    case ActionKind::kAcknowledge:
      footprint.opaque |= lazy;
      return;
    case ActionKind::kAtomic:
      for (EndId other = 0; other < plan.program.ends(); ++other) {
        if (same_adapter(plan.program, other, peer_of(end))) {
          footprint.adapter.insert(other);
        }
      }
      return add(footprint.reads, state.targets);
    case ActionKind::kPlace:
      if (raises_notices) {
        footprint.spoiled_by_hastening.insert(end);
      }
      return add(footprint.writes, state.targets);
    case ActionKind::kSample:
      return add(footprint.reads, state.sampled);
    case ActionKind::kReturn:
      return add(footprint.writes, state.results);
    default:
      footprint.opaque = true;
  }
}

// The components that a thread changes from the step at `pc` up to its next one that is not eager.
void add_run(const Plan& plan, const Layout& layout, uint32_t id, Pc start, std::set<size_t>& changes) {
  const Thread& thread = plan.program.threads[id];
  std::set<Pc> seen = {start};
  for (std::vector<Pc> work = {start}; !work.empty();) {
    const Instruction& at = thread.code[work.back()];
    work.pop_back();
    if (at.code == Code::kStore && !plan.program.tso) {
      changes.insert(at.word.array);
    }
    for (const uint32_t picked : at.pick.ids) {
      const bool receives = at.code == Code::kRecv || at.code == Code::kHasNotice;
      changes.insert(at.code == Code::kDeliver
                         ? layout.stream_component(picked)
                         : layout.direction_component(receives ? peer_of(picked) : picked));
    }
    for (const Pc next : following(at)) {
      if ((plan.eager[id][next] || !is_step(thread.code[next].code)) && seen.insert(next).second) {
        work.push_back(next);
      }
    }
  }
}

}  // namespace

std::vector<Pc> first_steps(const Thread& thread, const Action& action) {
  const Instruction& at = thread.code[action.pc];
  return at.code == Code::kChoose ? next_steps(thread, at.arms[action.choice / 2], true)
                                  : std::vector{action.pc};
}

std::vector<EndId> unreliable_ends_of_adapter(const Program& program, EndId end) {
  std::vector<EndId> ends;
  for (EndId other = 0; other < program.ends(); ++other) {
    if (same_adapter(program, other, end) && !program.queue_pair_of(other).reliable) {
      ends.push_back(other);
    }
  }
  return ends;
}

Footprint footprint_of(const Plan& plan, const Layout& layout, const Action& action) {
  Footprint footprint;
  if (action.kind == ActionKind::kThread) {
    for (const Pc pc : first_steps(plan.program.threads[action.actor], action)) {
      add_thread_step(plan, action.actor, pc, footprint);
    }
  } else if (action.kind == ActionKind::kCommitStore) {
    const std::vector<uint32_t>& stored = layout.threads[action.actor].stored.arrays();
    footprint.writes.insert(stored.begin(), stored.end());
  } else {
    add_fabric_step(plan, layout, action, footprint);
  }
  std::erase_if(footprint.writes, [&](uint32_t array) { return !plan.usage.arrays[array].read; });
  return footprint;
}

bool conflict(const Action& a, const Footprint& of_a, const Action& b, const Footprint& of_b) {
  if (a.kind <= ActionKind::kCommitStore && b.kind <= ActionKind::kCommitStore && a.actor == b.actor) {
    return a.kind == b.kind;  // A thread cannot tell whether its own store has reached memory.
  }
  return overlap(of_a.writes, of_b.writes) || overlap(of_a.writes, of_b.reads) ||
         overlap(of_a.reads, of_b.writes) || overlap(of_a.ends, of_b.ends) ||
         overlap(of_a.streams, of_b.streams) || overlap(of_a.adapter, of_b.adapter) ||
         overlap(of_a.hastens, of_b.spoiled_by_hastening) || overlap(of_a.spoiled_by_hastening, of_b.hastens);
}

std::vector<size_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action) {
  const std::set<uint32_t> writes = footprint_of(plan, layout, action).writes;
  std::set<size_t> changes(writes.begin(), writes.end());
  if (action.kind > ActionKind::kCommitStore) {
    changes.insert(layout.direction_component(action.actor));
    return {changes.begin(), changes.end()};
  }
  const Thread& thread = plan.program.threads[action.actor];
  changes.insert(layout.thread_component(action.actor));
  if (action.kind == ActionKind::kThread) {
    add_run(plan, layout, action.actor, action.pc, changes);
    for (const Pc pc : first_steps(thread, action)) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  for (Pc pc = 0; action.kind == ActionKind::kCommitStore && pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kStore) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  return {changes.begin(), changes.end()};
}

}  // namespace ringcheck::compiler

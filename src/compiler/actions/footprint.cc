#include "compiler/actions/footprint.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

bool overlap(const std::set<uint32_t>& a, const std::set<uint32_t>& b) {
  return std::ranges::any_of(a, [&](uint32_t member) { return b.contains(member); });
}

bool overlap(const Spans& a, const Spans& b) {
  return std::ranges::any_of(a, [&](const auto& one) {
    return std::ranges::any_of(
        b, [&](const auto& other) { return one.first <= other.second && other.first <= one.second; });
  });
}

// Words that nothing reads are left out.
void add_span(const Plan& plan, const WordRef& start, uint32_t words, Spans& spans) {
  const Array& array = plan.program.arrays[start.array];
  const Type index = start.index == kNone ? Type() : plan.program.exprs[start.index].range;
  const auto address = [&](int64_t element) {
    return array.first + std::clamp<int64_t>(element, 0, array.size - words);
  };
  if (plan.usage.arrays[start.array].read) {
    spans.emplace(address(index.low), address(index.high) + words - 1);
  }
}

void isolate(uint32_t queue_pair, Footprint& footprint) {
  footprint.reaches.insert(queue_pair);
  footprint.watches.insert(queue_pair);
  footprint.cuts.insert(queue_pair);
}

void add_completion_queue(const Program& program, EndId end, Footprint& footprint) {
  if (const uint32_t queue = program.completion_queue_of(end); queue != kNone) {
    footprint.completion_queues.insert(queue);
  }
}

void add_pool(const Program& program, uint32_t pool, Footprint& footprint) {
  if (pool != kNone) {
    footprint.pools.insert(pool);
    for (const EndId end : program.pools[pool].ends) {
      footprint.reaches.insert(end / 2);
    }
  }
}

void add_thread_step(const Plan& plan, uint32_t thread, Pc pc, Footprint& footprint) {
  const Instruction& at = plan.program.threads[thread].code[pc];
  // Any queue pair can use a key, an `abort` tests every end for an error, and `quiet()` sees all.
  if (is_undeclared(at.code) || at.code == Code::kQuiet || is_on_region(at.code) ||
      disables(at.code, of(Condition::kInError))) {
    footprint.undeclared = true;
    return;
  }
  if (reads_word(at.code)) {
    add_span(plan, at.word, 1, footprint.reads);
  }
  if (writes_memory(plan.program, at.code)) {
    add_span(plan, at.word, 1, footprint.writes);
  }
  for (const EndId end : contested_loans(plan.program, plan.usage, at)) {
    footprint.ends.insert(end);
    footprint.reaches.insert(end / 2);
  }
  add_pool(plan.program, at.code == Code::kPostRecv ? at.number : kNone, footprint);
  if (is_on_stream(at.code)) {
    footprint.streams.insert(at.pick.ids.begin(), at.pick.ids.end());
    return;
  }
  // These can tell whether another action's eager steps have been taken, or can cut those off.
  const bool timed = kInstructions[at.code].commutes == Commutes::kOffItsQueuePair ||
                     (is_test(at.code) && !plan.usage.waits[thread][pc]);
  for (const EndId end : at.pick.ids) {
    footprint.ends.insert(end);
    if (uses_completion_queue(plan.program, at)) {
      add_completion_queue(plan.program, end, footprint);
    }
    footprint.reaches.insert(end / 2);
    if (timed) {
      isolate(end / 2, footprint);
    }
  }
}

void add_words(const Plan& plan, const Post& post, int roles, Spans& spans) {
  if ((roles & Access::kRemote) != 0) {
    add_span(plan, post.remote, post.words, spans);
  }
  if ((roles & Access::kLocal) != 0) {
    add_span(plan, post.local, post.words, spans);
  }
}

// Whatever joins a full device queue pushes out its oldest word.
void add_device_queues(const Plan& plan, const Layout& layout, Footprint& footprint) {
  footprint.uses_device = true;
  for (const auto& [end, device] : layout.devices) {
    for (const uint32_t array : device.words.arrays()) {
      add_span(plan, {array}, plan.program.arrays[array].size, footprint.writes);
    }
  }
}

void add_fabric_step(const Plan& plan, const Layout& layout, const Action& action, Footprint& footprint) {
  const ActionRow& row = kActions[action.kind];
  const EndId end = action.actor;
  const Direction& direction = plan.directions[end];
  for (const Post* post : plan.usage.ends[end].posts) {
    add_words(plan, *post, row.words.reads & kVerbs[post->verb].words.reads, footprint.reads);
    add_words(plan, *post, row.words.writes & kVerbs[post->verb].words.writes, footprint.writes);
  }
  footprint.reaches.insert(end / 2);
  if (direction.uses_device && row.words.writes != 0) {
    add_device_queues(plan, layout, footprint);
  }
  footprint.uses_device = direction.uses_device;
  if (direction.pool != kNone &&
      (action.kind == ActionKind::kAccept || action.kind == ActionKind::kNoReceive)) {
    footprint.pools.insert(direction.pool);
  }
  if (action.more_choices) {
    footprint.watches.insert(end / 2);
  }
  for (EndId other = 0; (row.words.reads & Access::kUpdated) != 0 && other < plan.program.ends(); ++other) {
    if (same_adapter(plan.program, other, peer_of(end))) {
      footprint.adapter.insert(other);
    }
  }
  // Sampling another word changes which is the first that can land.
  const bool renumbered = direction.lands_unordered && action.kind == ActionKind::kLand;
  if (renumbered || row.commutes == Commutes::kOffItsQueuePair) {
    isolate(end / 2, footprint);
    footprint.watches_faults = true;
  }
  if ((kSteps[row.step].enables & of(Condition::kCompletion)) != 0) {
    add_completion_queue(plan.program, end, footprint);
  }
  footprint.undeclared |= row.step == StepKind::kAccept && plan.usage.ends[end].posts_revocations();
  footprint.spends_fault = is_fault(action.kind);
}

// A change to a queue pair can let a thread take an eager step there, and go on to others.
void follow_eager_steps(const Plan& plan, const Action& action, std::set<uint32_t>& reaches) {
  std::vector<std::set<uint32_t>> eager_on(plan.program.threads.size());
  for (uint32_t thread = 0; thread < eager_on.size(); ++thread) {
    const std::vector<Instruction>& code = plan.program.threads[thread].code;
    for (Pc pc = 0; pc < code.size(); ++pc) {
      for (const EndId end : code[pc].pick.ids) {
        if (plan.eager[thread][pc] && is_on_end(code[pc].code)) {
          eager_on[thread].insert(end / 2);
        }
      }
    }
  }
  if (is_of_thread(action.kind)) {
    reaches.merge(eager_on[action.actor]);
  }
  for (size_t before = 0; before != reaches.size();) {
    before = reaches.size();
    for (const std::set<uint32_t>& queue_pairs : eager_on) {
      if (overlap(queue_pairs, reaches)) {
        reaches.insert(queue_pairs.begin(), queue_pairs.end());
      }
    }
  }
}

// What a thread remembers of a write depends on where it rests, so on any action that can move it.
void add_old_values(const Plan& plan, const Action& action, Footprint& footprint) {
  for (uint32_t thread = 0; thread < plan.program.threads.size(); ++thread) {
    const std::vector<Instruction>& code = plan.program.threads[thread].code;
    bool moves = is_of_thread(action.kind) && action.actor == thread;
    for (Pc pc = 0; !plan.stale.of(thread).empty() && pc < code.size(); ++pc) {
      moves = moves || (plan.eager[thread][pc] && is_on_end(code[pc].code) &&
                        std::ranges::any_of(code[pc].pick.ids,
                                            [&](EndId end) { return footprint.reaches.contains(end / 2); }));
    }
    for (const auto& [id, use] : plan.stale.of(thread)) {
      if (const Array& array = plan.program.arrays[id]; moves) {
        footprint.remembers.emplace(array.first, array.first + array.size - 1);
      }
    }
  }
}

// Whether a guard reaches its load with no assignment, so that the thread's variables there are those of its
// rest.
bool only_branches_before(const Thread& thread, Pc pc, Pc load) {
  const Instruction& at = thread.code[pc];
  if (pc == load || at.code == Code::kRetry) {
    return true;
  }
  return at.in_guard && (at.code == Code::kBranch || at.code == Code::kEvaluate) &&
         only_branches_before(thread, at.next, load) &&
         (at.code != Code::kBranch || only_branches_before(thread, at.other, load));
}

// The clashes that have no direction.
bool disturbs(const Footprint& a, const Footprint& b) {
  return a.undeclared || (a.uses_device && b.uses_device) || overlap(a.remembers, b.writes) ||
         overlap(a.completion_queues, b.completion_queues) || overlap(a.pools, b.pools) ||
         overlap(a.cuts, b.reaches) || (a.spends_fault && b.watches_faults);
}

}  // namespace

std::vector<Pc> first_steps(const Thread& thread, const Action& action) {
  return first_steps(thread, action.pc, arm_of(action.choice));
}

Pc viewed_load(const Plan& plan, const Action& action) {
  const Thread& thread = plan.program.threads[action.actor];
  const std::vector<Pc> steps = first_steps(thread, action);
  if (steps.size() != 1 || thread.code[steps[0]].code != Code::kLoad ||
      !plan.stale.of(action.actor).empty()) {
    return kNone;
  }
  const Instruction& at = thread.code[action.pc];
  return at.code != Code::kChoose || only_branches_before(thread, at.arms[arm_of(action.choice)], steps[0])
             ? steps[0]
             : kNone;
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
  Footprint footprint{.undeclared = kActions[action.kind].commutes == Commutes::kNever};
  if (action.kind == ActionKind::kThread) {
    for (const Pc pc : first_steps(plan.program.threads[action.actor], action)) {
      add_thread_step(plan, action.actor, pc, footprint);
    }
  } else if (is_of_thread(action.kind)) {
    for (const Instruction& instruction : plan.program.threads[action.actor].code) {
      if (buffers_store(plan.program, instruction.code)) {
        add_span(plan, instruction.word, 1, footprint.writes);
      }
      add_pool(plan.program, pool_rung_by(plan.program, instruction), footprint);
    }
    for (const Pc pc : plan.buffered_posts[action.actor]) {
      for (const EndId end : plan.program.threads[action.actor].code[pc].pick.ids) {
        footprint.ends.insert(end);
        footprint.reaches.insert(end / 2);
        add_completion_queue(plan.program, end, footprint);
      }
    }
  } else if (action.kind == ActionKind::kDrain) {
    add_device_queues(plan, layout, footprint);
  } else {
    add_fabric_step(plan, layout, action, footprint);
  }
  follow_eager_steps(plan, action, footprint.reaches);
  add_old_values(plan, action, footprint);
  return footprint;
}

Independence independence(const Action& first, const Footprint& of_first, const Action& second,
                          const Footprint& of_second) {
  const bool same_actor = first.actor == second.actor;
  const bool one_thread = same_actor && is_of_thread(first.kind) && is_of_thread(second.kind);
  if ((same_actor && first.kind == second.kind) || disturbs(of_first, of_second) ||
      disturbs(of_second, of_first) || overlap(of_second.watches, of_first.reaches)) {
    return Independence::kNever;
  }
  if (one_thread) {
    return Independence::kAlways;  // A thread cannot tell whether its own store has reached memory.
  }
  if (overlap(of_first.writes, of_second.writes) || overlap(of_first.ends, of_second.ends) ||
      overlap(of_first.streams, of_second.streams) || overlap(of_first.adapter, of_second.adapter)) {
    return Independence::kNever;
  }
  const bool first_sees = overlap(of_first.reads, of_second.writes);
  const bool second_sees = overlap(of_second.reads, of_first.writes);
  if (!first_sees && !second_sees) {
    return Independence::kAlways;
  }
  return (first_sees ? first : second).viewed != kNone ? Independence::kUnlessSeen : Independence::kNever;
}

}  // namespace ringcheck::compiler

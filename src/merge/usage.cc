#include "merge/usage.h"

#include <algorithm>

#include "merge/known.h"
#include "merge/liveness.h"

namespace ringcheck {
namespace {

bool retries_if_false(const Program& program, const Thread& thread, const Instruction& test) {
  ThreadSet zero = {test.variable};
  const KnownVariables known = [&](uint32_t variable) {
    return zero.contains(variable) ? std::optional<int64_t>(0) : std::nullopt;
  };
  // A guard has no loop, so this ends.
  for (Pc pc = test.next; thread.code[pc].in_guard;) {
    const Instruction& instruction = thread.code[pc];
    if (instruction.code == Code::kRetry) {
      return true;
    }
    if (instruction.code == Code::kJump) {
      pc = instruction.next;
      continue;
    }
    if (instruction.code != Code::kBranch && instruction.code != Code::kAssign) {
      return false;
    }
    const std::optional<int64_t> value = known_value(program, instruction.value, known);
    if (!value || program.exprs[instruction.value].may_fail) {
      return false;
    }
    if (instruction.code == Code::kAssign) {
      if (*value != 0) {
        return false;
      }
      zero.insert(instruction.variable);
    }
    pc = instruction.code == Code::kBranch && *value == 0 ? instruction.other : instruction.next;
  }
  return false;
}

std::vector<bool> find_waits(const Program& program, const Thread& thread) {
  std::vector<bool> waits(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& instruction = thread.code[pc];
    waits[pc] =
        instruction.in_guard && is_test(instruction.code) && retries_if_false(program, thread, instruction);
  }
  for (const Instruction& instruction : thread.code) {
    if (instruction.in_guard && is_step(instruction.code) && instruction.code != Code::kChoose) {
      for (const Pc later : next_steps(thread, instruction.next, true)) {
        waits[later] = false;
      }
    }
  }
  return waits;
}

void note_property(const Program& program, ExprId id, Usage& usage) {
  if (id == kNone) {
    return;
  }
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kWord) {
    usage.arrays[expr.value].read = true;
  }
  for (const ExprId operand : {expr.a, expr.b, expr.c}) {
    note_property(program, operand, usage);
  }
}

void note_memory(const Instruction& instruction, uint32_t thread, Usage& usage) {
  if (instruction.code == Code::kLoad) {
    usage.arrays[instruction.word.array].read = true;
  } else if (instruction.code == Code::kStore) {
    usage.arrays[instruction.word.array].storers.insert(thread);
  } else if (instruction.code == Code::kPost && instruction.post.remote.array != kNone) {
    const Post& post = instruction.post;
    ArrayUsage& remote = usage.arrays[post.remote.array];
    remote.fabric_writes |= post.verb != Verb::kRead;
    remote.read |= post.verb != Verb::kWrite && post.verb != Verb::kWriteFrom;
    if (post.verb != Verb::kWrite) {
      ArrayUsage& local = usage.arrays[post.local.array];
      (post.verb == Verb::kWriteFrom ? local.read : local.fabric_writes) = true;
    }
  }
}

void note_end(const Instruction& instruction, uint32_t thread, bool waits, EndUsage& end) {
  const auto test = [&](Testers& testers) {
    testers.all.insert(thread);
    if (!waits) {
      testers.two_way.insert(thread);
    }
  };
  switch (instruction.code) {
    case Code::kPost:
      end.posts.push_back(&instruction.post);
      end.posters.insert(thread);
      break;
    case Code::kPoll:
      end.pollers.insert(thread);
      end.ids_read |= instruction.id_variable != kNone;
      break;
    case Code::kRecv:
      end.receivers.insert(thread);
      break;
    case Code::kClose:
      end.closers.insert(thread);
      break;
    case Code::kBeginSettle:
      end.settlers.insert(thread);
      break;
    case Code::kHasCompletion:
      return test(end.completion);
    case Code::kHasRoom:
      return test(end.room);
    case Code::kHasNotice:
      return test(end.notice);
    case Code::kDrained:
      return test(end.drained);
    default:
      break;
  }
}

}  // namespace

bool EndUsage::posts_any(Verb verb) const {
  return std::ranges::any_of(posts, [&](const Post* post) { return post->verb == verb; });
}

bool EndUsage::posts_notices() const {
  return std::ranges::any_of(posts, [](const Post* post) { return post->notice != kNone; });
}

bool EndUsage::reads_source(uint32_t array) const {
  return std::ranges::any_of(
      posts, [&](const Post* post) { return post->verb == Verb::kWriteFrom && post->local.array == array; });
}

ThreadSet EndUsage::senders() const {
  ThreadSet all = posters;
  for (const ThreadSet* more : {&pollers, &completion.all, &room.all}) {
    all.insert(more->begin(), more->end());
  }
  return all;
}

std::vector<Pc> next_steps(const Thread& thread, Pc pc, bool in_guard) {
  std::vector<Pc> steps;
  std::set<Pc> seen = {pc};
  for (std::vector<Pc> work = {pc}; !work.empty();) {
    const Pc at = work.back();
    work.pop_back();
    const Instruction& instruction = thread.code[at];
    const bool opens = instruction.code == Code::kAwait || instruction.code == Code::kChoose;
    if (instruction.code == Code::kRetry || (in_guard && (!instruction.in_guard || opens))) {
      continue;
    }
    if (is_step(instruction.code)) {
      steps.push_back(at);
      continue;
    }
    for (const Pc next : following(instruction)) {
      if (seen.insert(next).second) {
        work.push_back(next);
      }
    }
  }
  return steps;
}

Usage find_usage(const Program& program) {
  Usage usage;
  usage.ends.resize(program.ends());
  usage.arrays.resize(program.arrays.size());
  usage.deliverers.resize(program.streams.size());
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const std::vector<Instruction>& code = program.threads[thread].code;
    usage.waits.push_back(find_waits(program, program.threads[thread]));
    for (Pc pc = 0; pc < code.size(); ++pc) {
      note_memory(code[pc], thread, usage);
      for (const uint32_t id : code[pc].pick.ids) {
        if (code[pc].code == Code::kDeliver) {
          usage.deliverers[id].insert(thread);
        } else {
          note_end(code[pc], thread, usage.waits[thread][pc], usage.ends[id]);
        }
      }
    }
  }
  for (const auto* properties : {&program.invariants, &program.finals, &program.covers}) {
    for (const Property& property : *properties) {
      note_property(program, property.holds, usage);
    }
  }
  return usage;
}

}  // namespace ringcheck

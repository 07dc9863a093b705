#include "merge/usage.h"

#include <algorithm>
#include <ranges>

#include "language/guards.h"
#include "language/traverse.h"

namespace ringcheck {
namespace {

std::vector<bool> find_waits(const Program& program, const Thread& thread) {
  const std::vector<bool> is_later = later_steps_of_guards(thread);
  std::vector<bool> waits(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& instruction = thread.code[pc];
    waits[pc] = !is_later[pc] && is_test(instruction.code) && retries_if_false(program, thread, instruction);
  }
  return waits;
}

void note_memory(const Instruction& instruction, uint32_t thread, Usage& usage) {
  if (is_undeclared(instruction.code)) {
    for (ArrayUsage& array : usage.arrays) {
      array.read = array.fabric_writes = true;
    }
  } else if (instruction.word.array != kNone) {
    ArrayUsage& array = usage.arrays[instruction.word.array];
    array.read |= reads_word(instruction.code);
    if (writes_word(instruction.code)) {
      array.storers.insert(thread);
    }
  }
  const Post& post = instruction.post;
  for (const auto& [word, roles] :
       {std::pair(post.remote, Access::kRemote), std::pair(post.local, Access::kLocal)}) {
    if (word.array != kNone) {
      usage.arrays[word.array].read |= (kVerbs[post.verb].words.reads & roles) != 0;
      usage.arrays[word.array].fabric_writes |= (kVerbs[post.verb].words.writes & roles) != 0;
    }
  }
}

void note_end(const Instruction& instruction, uint32_t thread, const EndUse& use, EndUsage& end) {
  for (const auto column : {&EndUse::waits_for, &EndUse::tests, &EndUse::two_way, &EndUse::depends,
                            &EndUse::enables, &EndUse::disables}) {
    end.uses[thread].*column |= use.*column;
  }
  end.ids_read |= instruction.id_variable != kNone;
  if (instruction.code == Code::kPost) {
    end.posts.push_back(&instruction.post);
  }
}

// Another thread's `quiet()` can pass in such a state, and a `final` or a watched duty can be asked of it.
void find_pauses(const Program& program, Usage& usage) {
  ThreadSet timed;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      if (at.code == Code::kQuiet) {
        timed.insert(thread);
      }
    }
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    usage.may_pause.push_back(has_other(timed, thread) || is_judged_midway(program, program.threads[thread]));
  }
}

}  // namespace

EndUse use_of(const Program& program, Code code, EndId end, bool only_waits) {
  if (is_undeclared(code)) {
    return {kAllGuards, kAllGuards, kAllGuards, kAllGuards, kAllGuards, kAllGuards};
  }
  const InstructionRow& row = kInstructions[code];
  const Guards two_way = only_waits ? 0 : row.tests;
  const Guards overflows = program.queue_pair_of(end).overflows ? row.waits_for & of(Condition::kRoom) : 0;
  // Only an `srd` end can be drained and still send.
  const Guards spared = code == Code::kPost && !fails_alone(program, end) ? of(Condition::kIsDrained) : 0;
  return {row.waits_for, row.tests, two_way, two_way | overflows, row.enables, row.disables & ~spared};
}

ThreadSet EndUsage::threads(Guards EndUse::* column, Guards any_of) const {
  ThreadSet found;
  for (const auto& [thread, use] : uses) {
    if ((use.*column & any_of) != 0) {
      found.insert(thread);
    }
  }
  return found;
}

ThreadSet EndUsage::senders() const {
  ThreadSet all = threads(&EndUse::waits_for, kOfSendQueue);
  all.merge(threads(&EndUse::tests, kOfSendQueue));
  return all;
}

bool EndUsage::posts_any(bool (*kind)(Verb)) const { return std::ranges::any_of(posts, kind, &Post::verb); }

bool EndUsage::posts_keys() const {
  return std::ranges::any_of(posts, [](const Post* post) { return post->key != kNone; });
}

bool EndUsage::posts_revocations() const {
  return std::ranges::any_of(posts,
                             [](const Post* post) { return is_send(post->verb) && post->region != kNone; });
}

bool EndUsage::posts_notices() const {
  return std::ranges::any_of(posts, [](const Post* post) { return post->notice != kNone; });
}

void show_contests(const Program& program, Usage& usage) {
  std::map<std::pair<EndId, bool>, ThreadSet> users;  // By end, and whether it is as a receiver.
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      if (!is_on_end(at.code)) continue;
      for (const EndId end : at.pick.ids)
        users[{end, at.code == Code::kRecv || at.code == Code::kHasNotice}].insert(thread);
    }
  }
  for (const auto& [place, threads] : users) {
    if (threads.size() == 1 && !usage.resets_either_end(place.first)) continue;
    usage.shows_contests = true;
    for (auto& [thread, use] : usage.ends[place.first].uses) {
      use.two_way |= use.waits_for | use.tests;
      // The completion of a failed request can give its place back.
      if ((use.two_way & of(Condition::kRoom)) != 0) use.two_way |= of(Condition::kCompletion);
    }
  }
}

bool can_overrun(const Program& program, uint32_t queue) {
  if (queue == kNone) {
    return false;
  }
  uint32_t most = 0;
  for (const EndId end : program.completion_queues[queue].ends) {
    most += program.queue_pair_of(end).depth;
  }
  return most > program.completion_queues[queue].size;
}

std::vector<Pc> next_steps(const Thread& thread, Pc pc, bool in_guard) {
  std::vector<Pc> steps;
  walk(thread, pc, [&](Pc at) {
    const Code code = thread.code[at].code;
    const bool outside = in_guard ? ends_guard(thread.code[at]) : code == Code::kRetry;
    if (!outside && is_step(code)) {
      steps.push_back(at);
    }
    return !outside && !is_step(code);
  });
  return steps;
}

std::vector<bool> later_steps_of_guards(const Thread& thread) {
  std::vector<bool> is_later(thread.code.size());
  for (const Instruction& at : thread.code) {
    if (!at.in_guard || !is_step(at.code) || at.code == Code::kChoose) continue;
    for (const Pc later : next_steps(thread, at.next, true)) is_later[later] = true;
  }
  return is_later;
}

std::vector<Pc> first_steps(const Thread& thread, Pc pc, uint32_t arm) {
  const Instruction& at = thread.code[pc];
  return at.code == Code::kChoose ? next_steps(thread, at.arms[arm], true) : std::vector{pc};
}

bool EndUsage::lends_array(uint32_t array) const {
  return std::ranges::any_of(posts, [&](const Post* post) { return post->local.array == array; });
}

std::vector<EndId> contested_loans(const Program& program, const Usage& usage,
                                   const Instruction& instruction) {
  std::vector<EndId> ends;
  for (EndId id = 0; program.ownership && id < program.ends(); ++id) {
    const EndUsage& end = usage.ends[id];
    const bool concerns =
        is_on_end(instruction.code)
            ? needs(instruction.code, kOfSendQueue) && std::ranges::count(instruction.pick.ids, id) != 0
            : instruction.word.array != kNone && writes_word(instruction.code) &&
                  end.lends_array(instruction.word.array);
    if (!program.lends(id) || !concerns) {
      continue;
    }
    ThreadSet threads = end.threads(&EndUse::disables, kOfSendQueue);
    for (const Post* post : end.posts) {
      if (post->local.array != kNone) {
        threads.insert(usage.arrays[post->local.array].storers.begin(),
                       usage.arrays[post->local.array].storers.end());
      }
    }
    if (threads.size() > 1) {
      ends.push_back(id);
    }
  }
  return ends;
}

bool uses_completion_queue(const Program& program, const Instruction& instruction) {
  const Guards completion = of(Condition::kCompletion);
  return is_on_end(instruction.code) &&
         (needs(instruction.code, completion) || enables(instruction.code, completion)) &&
         std::ranges::any_of(instruction.pick.ids,
                             [&](EndId end) { return program.completion_queue_of(end) != kNone; });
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
      const auto note = [&](EndId end) {
        note_end(code[pc], thread, use_of(program, code[pc].code, end, usage.waits[thread][pc]),
                 usage.ends[end]);
      };
      if (is_undeclared(code[pc].code)) {
        std::ranges::for_each(std::views::iota(0U, program.ends()), note);
      } else if (is_on_end(code[pc].code)) {
        std::ranges::for_each(code[pc].pick.ids, note);
      }
      for (size_t i = 0; is_on_stream(code[pc].code) && i < code[pc].pick.ids.size(); ++i) {
        usage.deliverers[code[pc].pick.ids[i]].insert(thread);
      }
    }
  }
  for (const auto* properties :
       {&program.invariants, &program.finals, &program.covers, &program.exemptions}) {
    for (const Property& property : *properties) {
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord) {
          usage.arrays[part.value].read = true;
        }
      });
    }
  }
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    const Array& declared = program.arrays[array];
    usage.arrays[array].read |= declared.doorbell_of != kNone || declared.persistent ||
                                (declared.is_crash_mark && program.crashes > 0);
    usage.arrays[array].fabric_writes |= declared.is_crash_mark;
  }
  find_pauses(program, usage);
  return usage;
}

}  // namespace ringcheck

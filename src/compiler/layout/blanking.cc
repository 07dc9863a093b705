#include "compiler/layout/blanking.h"

#include <algorithm>
#include <set>

#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

bool fetches_from(const Instruction& at, uint32_t array) {
  return at.code == Code::kPost && has_source(at.post.verb) && at.post.local.array == array;
}

bool reads_variable(const Program& program, ExprId id, uint32_t variable) {
  bool reads = false;
  for_each_part(program, id,
                [&](const Expr& part) { reads = reads || (part.op == Op::kVar && part.value == variable); });
  return reads;
}

// The stream on which the thread delivers next, if until then it only loads, and does not branch on this
// load.
uint32_t stream_after(const Program& program, const Thread& thread, Pc load) {
  std::set<uint32_t> streams;
  walk(thread, load, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if (at.code == Code::kDeliver) {
      streams.insert(at.pick.ids.begin(), at.pick.ids.end());
      return false;
    }
    if (at.in_guard || at.code == Code::kEnd ||
        (is_step(at.code) && at.code != Code::kLoad && !is_fence(at.code)) ||
        (at.code == Code::kBranch && reads_variable(program, at.value, thread.code[load].variable))) {
      streams.insert(kNone);
      return false;
    }
    return true;
  });
  return streams.size() == 1 ? *streams.begin() : kNone;
}

// Whether anything can tell a word's value but a load or a fetch, which are the two that notice a blank.
bool has_other_readers(const Plan& plan, const Layout& layout, uint32_t array) {
  const Program& program = plan.program;
  bool found = program.arrays[array].device || layout.keeps_old_values(array) || plan.stale.is_dated(array);
  for (const Expr& expr : program.exprs) {
    found = found || (expr.op == Op::kWord && expr.value == array);
  }
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      const bool is_remote = at.code == Code::kPost && replies(at.post.verb) && at.post.remote.array == array;
      const bool is_local = at.code != Code::kLoad && reads_word(at.code) && at.word.array == array;
      const auto has_pieces = [&](EndId end) { return program.queue_pair_of(end).has_pieces(); };
      found = found || is_remote || is_local || is_undeclared(at.code) ||
              (fetches_from(at, array) && std::ranges::any_of(at.pick.ids, has_pieces));
    }
  }
  return found;
}

// A plain number there is no message, so it is never spent.
bool gets_plain_number(const Program& program, uint32_t array) {
  const auto is_plain = [&](ExprId value) { return program.exprs[value].range.sequence == kNone; };
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      return at.code == Code::kPost && at.post.remote.array == array && is_inline(at.post.verb) &&
             std::ranges::any_of(at.post.values, is_plain);
    });
  });
}

bool may_post_before_storing(const Thread& thread, Pc start, uint32_t array) {
  bool posts = false;
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    posts = posts || fetches_from(at, array);
    return at.code != Code::kStore || at.word.array != array;
  });
  return posts;
}

// Where it may have stored a word and not yet posted one.
std::set<Pc> follow_stores(const Thread& thread, uint32_t array) {
  std::set<Pc> found;
  for (const Instruction& store : thread.code) {
    if (store.code == Code::kStore && store.word.array == array) {
      walk(thread, store.next,
           [&](Pc pc) { return found.insert(pc).second && !fetches_from(thread.code[pc], array); });
    }
  }
  return found;
}

// Whether some load of the array gives what a later statement delivers.
bool is_delivered(const Program& program, const Thread& thread, uint32_t array) {
  std::set<uint32_t> holders;
  const auto is_held = [&](ExprId value) {
    return std::ranges::any_of(holders, [&](uint32_t id) { return reads_variable(program, value, id); });
  };
  for (const Instruction& at : thread.code) {
    if ((at.code == Code::kLoad && at.word.array == array) ||
        (at.code == Code::kAssign && is_held(at.value))) {
      holders.insert(at.variable);
    } else if (at.code == Code::kDeliver && is_held(at.value)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Blanking find_blanking(const Plan& plan, const Layout& layout, uint32_t array) {
  const Program& program = plan.program;
  const Array& declared = program.arrays[array];
  if (declared.type.sequence == kNone || declared.type.low > 0 || has_other_readers(plan, layout, array) ||
      gets_plain_number(program, array)) {
    return {};
  }
  std::set<uint32_t> streams;
  std::set<uint32_t> stagers;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (thread.code[pc].code == Code::kLoad && thread.code[pc].word.array == array) {
        streams.insert(is_delivered(program, thread, array) ? stream_after(program, thread, pc) : kNone);
      } else if (fetches_from(thread.code[pc], array)) {
        stagers.insert(id);
      }
    }
  }
  if (streams.size() + stagers.size() != 1) {
    return {};
  }
  if (!streams.empty()) {
    const uint32_t stream = *streams.begin();
    return {stream != kNone && program.streams[stream].sequence == declared.type.sequence ? stream : kNone};
  }
  Blanking blanking{.stager = *stagers.begin()};
  const Thread& thread = program.threads[blanking.stager];
  const std::set<Pc> stored = follow_stores(thread, array);
  for (const Pc pc : layout.threads[blanking.stager].rests) {
    blanking.is_staging.push_back(stored.contains(pc) || may_post_before_storing(thread, pc, array));
  }
  return may_post_before_storing(thread, 0, array) || declared.size == 1 ? Blanking() : blanking;
}

}  // namespace ringcheck::compiler

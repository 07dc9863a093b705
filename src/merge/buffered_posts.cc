// A post that waits in the store buffer lets its thread run ahead, which multiplies states. So the search
// makes the post wait for the buffer to empty, in two cases.
//
// **Every store that can be in the buffer is unseen**, so it can reach memory just before the post. A store
// is unseen if nothing else writes its word, and only its own thread, a `final` or its own thread's
// `write_from` reads it. The last needs an end where no other thread posts, no `fence` holds a request, and
// nothing else writes a source: nothing can then hold up the adapter's reads of the old value, so they can
// move forward with the store. No store is unseen if its thread posts on an end that can fail, and that also
// shares its completion queue, has that queue tested two-way, can fall silent, is reset by another thread, or
// is `srd` and tested by `drained`. Nor is one if the thread has a buffered call that another thread sees, or
// whose receive a notice can miss. Any other such call only lets an accept go on, so it can as well show
// early.
//
// **Every step up to the next `mfence`, `close` or `settle` can be put off** until the buffer is empty. These
// can, except under `--all-kinds`, or if they order loads under `arm`:
//
// - a store, `any`, `choose` and `abort`, and a load of a word that nothing else writes;
// - a `deliver`, post, `poll` or test that only waits, if no other thread uses or resets that stream or send
//   queue, and its completion queue is not shared;
// - except under `arm`, a guard that waits for a rising word, as `await (sent - head < SLOTS)` does, since it
//   stays true once it is. A word rises if only one inline write changes it, with a value that never falls,
//   on a queue pair that places in order and is never reset.
#include "merge/buffered_posts.h"

#include <algorithm>
#include <ranges>

#include "language/flow_graph.h"
#include "merge/counters.h"
#include "merge/eager.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

// Some words that a statement can read or write.
struct Touch {
  int64_t first = 0;
  int64_t last = 0;
  uint32_t thread = kNone;  // In whose order it happens, if any's.
  bool writes = false;
  auto operator<=>(const Touch&) const = default;
};

// Who can touch which words.
class Sharing {
 public:
  explicit Sharing(const Plan& plan) : plan_(plan), program_(plan.program) {
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
      for (const Instruction& at : program_.threads[thread].code) {
        add_instruction(thread, at);
      }
    }
    for (EndId end = 0; end < program_.ends(); ++end) {
      add_sources(end);
    }
    for (const auto* properties : {&program_.invariants, &program_.covers}) {
      for (const Property& property : *properties) {
        for_each_part(program_, property.holds, [&](const Expr& part) {
          if (part.op == Op::kWord) {
            touches_.insert(touch({static_cast<uint32_t>(part.value), part.a}, 1));
          }
        });
      }
    }
  }

  // Whether it matters when the thread touches these words: another writes them, or reads what it writes.
  bool conflicts(const WordRef& word, uint32_t words, uint32_t thread, bool writes) const {
    const Touch own = touch(word, words);
    return std::ranges::any_of(touches_, [&](const Touch& other) {
      return other.thread != thread && (writes || other.writes) && other.first <= own.last &&
             own.first <= other.last;
    });
  }

 private:
  Touch touch(const WordRef& word, uint32_t words, uint32_t thread = kNone, bool writes = false) const {
    const Array& array = program_.arrays[word.array];
    const Type index = word.index == kNone ? Type() : program_.exprs[word.index].range;
    const auto address = [&](int64_t element) {
      return array.first + std::clamp<int64_t>(element, 0, array.size - 1);
    };
    return {address(index.low), address(index.high) + words - 1, thread, writes};
  }

  void add_instruction(uint32_t thread, const Instruction& at) {
    const Post& post = at.post;
    if (is_undeclared(at.code)) {
      touches_.insert({0, program_.words, kNone, true});
    } else if (at.word.array != kNone && program_.arrays[at.word.array].is_crash_mark) {
      touches_.insert(touch(at.word, 1, kNone, true));
    } else if (at.word.array != kNone) {
      touches_.insert(
          touch(at.word, 1, pool_rung_by(program_, at) == kNone ? thread : kNone, writes_word(at.code)));
    } else if (post.remote.array != kNone) {
      touches_.insert(touch(post.remote, post.words, kNone, has_target(post.verb)));
      if (has_result(post.verb)) {
        touches_.insert(touch(post.local, post.words, kNone, true));
      }
    }
  }

  // Sources are read in their poster's own order if nothing else can hold the reads up, or change them.
  void add_sources(EndId end) {
    const EndUsage& usage = plan_.usage.ends[end];
    const ThreadSet posters = usage.posters();
    const bool own =
        posters.size() == 1 && !plan_.directions[end].fences && !plan_.directions[end].resends &&
        std::ranges::none_of(usage.posts, [&](const Post* post) {
          return has_source(post->verb) && conflicts(post->local, post->words, *posters.begin(), false);
        });
    for (const Post* post : usage.posts) {
      if (has_source(post->verb)) {
        touches_.insert(touch(post->local, post->words, own ? *posters.begin() : kNone));
      }
    }
  }

  const Plan& plan_;
  const Program& program_;
  std::set<Touch> touches_;
};

// Whether the step does the same, and shows nothing less to others, if it is taken later.
bool can_be_put_off(const Plan& plan, const Sharing& sharing, uint32_t thread, Pc pc) {
  const Instruction& at = plan.program.threads[thread].code[pc];
  const InstructionRow& row = kInstructions[at.code];
  const bool moves_fabric =
      enables(at.code, kFabricSteps) && at.code != Code::kStore && at.code != Code::kPost;
  if (moves_fabric || row.commutes < Commutes::kUnlessTheyClash ||
      (row.orders_loads && !plan.stale.of(thread).empty()) || writes_memory(plan.program, at.code) ||
      uses_completion_queue(plan.program, at) || !contested_loans(plan.program, plan.usage, at).empty() ||
      (reads_word(at.code) && sharing.conflicts(at.word, 1, thread, false) &&
       !waits_for_counter(plan.program, plan.usage, plan.liveness, thread, pc))) {
    return false;
  }
  const bool on_send_queue =
      needs(at.code, kOfSendQueue) && (!is_test(at.code) || plan.usage.waits[thread][pc]);
  return std::ranges::all_of(at.pick.ids, [&](uint32_t id) {
    if (is_on_stream(at.code)) {
      return !has_other(plan.usage.deliverers[id], thread);
    }
    return on_send_queue && is_on_end(at.code) && !has_other(plan.usage.ends[id].senders(), thread) &&
           !has_other(plan.usage.ends[id].resetters(), thread);
  });
}

std::set<Pc> find_in_thread(const Plan& plan, const Sharing& sharing, uint32_t id, bool keep_all_kinds) {
  const Thread& thread = plan.program.threads[id];
  const bool all_are_seen = buffered_calls_tell(plan.program, id) || plan.usage.shows_contests ||
                            posts_tell(plan.program, plan.usage, plan.can_fail, id);
  std::vector<bool> after_seen_store(thread.code.size());
  std::vector<bool> before_telling_step(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    after_seen_store[pc] =
        buffers_store(plan.program, at.code) && (all_are_seen || sharing.conflicts(at.word, 1, id, true));
    before_telling_step[pc] = keep_all_kinds || !can_be_put_off(plan, sharing, id, pc);
  }
  spread(thread, true, of(Condition::kStoresCommitted), after_seen_store);
  spread(thread, false, of(Condition::kStoresCommitted, Condition::kPostsSent), before_telling_step);
  std::set<Pc> posts;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kPost && after_seen_store[pc] && before_telling_step[pc]) {
      posts.insert(pc);
    }
  }
  return posts;
}

}  // namespace

bool buffered_posts_only_enable(const Plan& plan, uint32_t thread) {
  const Program& program = plan.program;
  const auto only_waits = [&](EndId end) {
    return !program.queue_pair_of(end).has_pieces() && program.completion_queue_of(end) == kNone &&
           std::ranges::all_of(plan.usage.ends[end].uses, [](const auto& use) {
             return (use.second.two_way & ~of(Condition::kNotice)) == 0;
           });
  };
  return std::ranges::all_of(plan.buffered_posts[thread], [&](Pc pc) {
    const Instruction& at = program.threads[thread].code[pc];
    return program.doorbells.empty() && is_unseen(program, plan.usage, plan.can_fail, thread, at) &&
           std::ranges::all_of(at.pick.ids, only_waits);
  });
}

bool buffered_calls_tell(const Program& program, uint32_t thread) {
  if (program.threads[thread].buffers_signals) return true;
  return std::ranges::any_of(program.threads[thread].buffered_calls, [&](const BufferedCall& call) {
    return call.is_shared || program.queue_pair_of(call.end).rnr_fails;
  });
}

// By a post's completion on an end in error, by its having none on a silent one, by its outliving another
// thread's reset, or by its ending `drained`.
bool posts_tell(const Program& program, const Usage& usage, const std::vector<bool>& can_fail,
                uint32_t thread) {
  return std::ranges::any_of(std::views::iota(0U, program.ends()), [&](EndId end) {
    const EndUsage& used = usage.ends[end];
    return can_fail[end] && used.posters().contains(thread) &&
           (program.completion_queue_of(end) != kNone || has_other(used.resetters(), thread) ||
            can_fall_silent(program, end) ||
            (fails_alone(program, end) && !used.threads(&EndUse::tests, of(Condition::kIsDrained)).empty()) ||
            !used.threads(&EndUse::two_way, of(Condition::kCompletion)).empty());
  });
}

std::vector<std::set<Pc>> find_buffered_posts(const Plan& plan, bool keep_all_kinds) {
  const Sharing sharing(plan);
  std::vector<std::set<Pc>> posts(plan.program.threads.size());
  for (uint32_t thread = 0; thread < posts.size() && !plan.program.old.post_is_fence; ++thread) {
    posts[thread] = find_in_thread(plan, sharing, thread, keep_all_kinds);
  }
  return posts;
}

}  // namespace ringcheck

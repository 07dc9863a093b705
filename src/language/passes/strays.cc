// Under `reuse = same`, what is left of one connection can be taken for part of the next. This pass finds the
// ends on which the fabric must watch for that, and how far it can follow. docs/fabric/resets.md has the
// rules.
#include <algorithm>

#include "language/guards.h"
#include "language/length/length.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

bool any_step(const Program& program, const auto& matches) {
  return std::ranges::any_of(program.threads,
                             [&](const Thread& thread) { return std::ranges::any_of(thread.code, matches); });
}

bool any_step_on(const Program& program, EndId end, const auto& matches) {
  return any_step(program, [&](const Instruction& at) {
    return is_on_end(at.code) && std::ranges::count(at.pick.ids, end) != 0 && matches(at);
  });
}

bool is_reset(const Instruction& at) { return at.code == Code::kReset; }
bool is_long_post(const Instruction& at) { return at.code == Code::kPost && at.post.words > 1; }

// Until it does, its discards stand in for the old acknowledgements that a peer can take after a reset.
bool can_fail(const Program& program, EndId end) {
  return program.nic_failures + program.crashes > 0 || !program.regions.empty() ||
         any_step_on(program, end,
                     [](const Instruction& at) { return at.code == Code::kClose || at.code == Code::kPost; });
}

// Strays that meet no reset can only expire, and nothing but `drained` and `quiet()` reads whether they have.
// So they change nothing for a thread that only waits for those: they can expire first.
bool heeds_false_drained(const Program& program, EndId end) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      return at.code == Code::kDrained && std::ranges::count(at.pick.ids, end) != 0 &&
             !retries_if_false(program, thread, at);
    });
  });
}

// While a request can be retransmitted. Under `ownership`, a thread's store is a violation then.
bool can_change(const Program& program, uint32_t source) {
  return any_step(program, [&](const Instruction& at) {
    if (at.code != Code::kPost) return !program.ownership && writes_word(at.code) && at.word.array == source;
    return (has_target(at.post.verb) && at.post.remote.array == source) ||
           (has_result(at.post.verb) && at.post.local.array == source);
  });
}

void follow(const Program& program, EndId end, Strays& strays) {
  const QueuePair& pair = program.queue_pair_of(end);
  const auto any_post = [&](const auto& matches) {
    return any_step_on(program, end,
                       [&](const Instruction& at) { return at.code == Code::kPost && matches(at.post); });
  };
  const bool revokes = any_post([](const Post& post) { return is_send(post.verb) && post.region != kNone; });
  strays.are_followed = true;
  strays.copies = !revokes && strays.peer_resets ? pair.copies : 0;
  strays.notify = any_post([](const Post& post) { return post.notice != kNone; });
  const bool is_refused = strays.notify && pair.rnr_fails;
  strays.are_exact = !revokes && !is_refused && !any_post([&](const Post& post) {
    return has_source(post.verb) && can_change(program, post.local.array);
  });
  strays.are_plain =
      !is_refused && !any_post([](const Post& post) { return replies(post.verb) || post.region != kNone; });
}

}  // namespace

void find_strays(Program& program) {
  for (EndId end = 0; end < program.ends(); ++end) {
    QueuePair& pair = program.queue_pairs[end / 2];
    Strays& strays = pair.strays[end % 2];
    strays.are_kept = !program.old.asks_who_looks && !pair.has_pieces() && heeds_false_drained(program, end);
    if (!pair.reuses || program.old.stale_packets_are_extra) continue;
    strays.peer_resets = any_step_on(program, peer_of(end), is_reset);
    strays.can_meet_reset = strays.peer_resets || any_step_on(program, end, is_reset);
    strays.are_kept |= strays.peer_resets || (strays.can_meet_reset && can_fail(program, peer_of(end)));
    strays.are_long = any_step_on(program, end, is_long_post);
    if (strays.are_kept && strays.can_meet_reset && pair.copies != 0 && !has_any_length(program))
      follow(program, end, strays);
  }
}

}  // namespace ringcheck::language

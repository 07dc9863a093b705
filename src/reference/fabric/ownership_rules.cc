// Under `ownership`, a request's local words are the adapter's for as long as it has its place in the send
// queue. Places are freed oldest first, by a poll or a reset.
#include <fmt/format.h>

#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {

// A post stays behind its own thread's stores. Another thread's can reach memory during the loan.
void check_loan(Move& move, uint32_t thread, const Instruction& at) {
  if (at.post.local.array == kNone || move.program.old.loans_ignore_buffers) return;
  const uint32_t first = move.fabric.address(move.state, thread, at.post.local);
  for (uint32_t other = 0; other < move.state.threads.size(); ++other) {
    for (const auto& store : move.state.threads[other].stores) {
      if (other == thread || store.address - first >= at.post.words) continue;
      return move.violate(
          ViolationKind::kOwnership,
          fmt::format("{} gives {} to the adapter, but a store of {} to it has yet to reach memory, which "
                      "ownership = true forbids; that store needs a `store_fence` before the hand-over",
                      move.program.threads[thread].name, word_name(move.fabric, store.address),
                      move.program.threads[other].name),
          at.where);
    }
  }
}

void check_ownership(Move& move, uint32_t thread) {
  const Instruction& at = move.fabric.instruction(move.state, thread);
  if (!move.program.ownership || at.word.array == kNone || !writes_word(at.code)) {
    return;
  }
  const uint32_t address = move.fabric.address(move.state, thread, at.word);
  for (EndId end = 0; end < move.program.ends(); ++end) {
    for (const Loan& loan : move.state.ends[end].loans) {
      if (address - loan.first < loan.words) {
        move.violate(ViolationKind::kOwnership,
                     fmt::format("{} stores to {}, but with ownership = true that is the adapter's until the "
                                 "completion of its request on {} is polled",
                                 move.program.threads[thread].name, word_name(move.fabric, address),
                                 move.program.queue_pair_of(end).name),
                     at.where);
      }
    }
  }
}

void end_loans(Move& move) {
  for (EndState& end : move.state.ends) {
    while (!end.loans.empty() && end.loans.size() > send_places(end)) {
      take_oldest(end.loans);
    }
  }
}

}  // namespace ringcheck::rules

// Posted receives, which notices use up.
#include <fmt/format.h>

#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

Wait receive_wait(const Program& program, const State& state, EndId end) {
  if (const uint32_t pool = program.pool_of(end); pool != kNone && state.receives[pool] == 0) {
    return Wait::kForPool;
  }
  if (program.old.receives_are_endless && !program.queue_pair_of(end).early_notice) {
    return Wait::kNot;
  }
  const EndState& responder = state.ends[end];
  const size_t taken =
      responder.notices.size() + std::ranges::count(responder.placement, Pending::kNotice, &Pending::kind);
  return taken < program.notice_places(end) ? Wait::kNot : Wait::kForNoticeRoom;
}

const char* remark_on_receive(const Attempt& at) {
  return receive_wait(at.program, at.state, peer_of(at.step.actor)) == Wait::kNot
             ? ""
             : ", but drops it for want of a receive";
}

void take_receive(Move& move, EndId end) {
  if (const uint32_t pool = move.program.pool_of(end); pool != kNone) {
    --move.state.receives[pool];
  }
}

void note_missed_receive(const Move& move, EndId requester, Wait wait) {
  move.reach(move.program.points.full(requester / 2, wait == Wait::kForPool
                                                         ? Points::kEmptyPool
                                                         : move.program.queue_of_notices_from(requester)));
}

void post_receive(Move& move, uint32_t thread, uint32_t index, Location where) {
  const SharedQueue& pool = move.program.pools[index];
  uint32_t& posted = move.state.receives[index];
  if (posted == pool.size) {
    move.violate(ViolationKind::kOverflow,
                 fmt::format("{} posts a receive to {}, which already holds its {}",
                             move.program.threads[thread].name, pool.name, pool.size),
                 where);
  } else if (!pool.is_private() || !move.state.ends[pool.ends[0]].error) {
    ++posted;
  }
}

void flush_receives(Move& move, EndId end) {
  if (const uint32_t pool = move.program.pool_of(end);
      pool != kNone && move.program.pools[pool].is_private()) {
    move.state.receives[pool] = 0;
  }
}

// The refusal acknowledges all before it, so the notice must be the oldest request's.
bool can_refuse_notice(const Program& program, const State& state, EndId requester) {
  const EndState& end = state.ends[requester];
  if (!program.queue_pair_of(requester).rnr_fails || end.requests.empty() || end.in_flight.empty() ||
      is_refused(program, state, requester) ||
      end.requests.front().accepted == end.requests.front().transmitted || !end.in_flight.front().notice) {
    return false;
  }
  const EndId responder = peer_of(requester);
  return receive_wait(program, state, responder) ==
         (program.pool_of(responder) == kNone ? Wait::kForNoticeRoom : Wait::kForPool);
}

// Its last try was refused, and what followed that was out of sequence, so nothing can arrive late.
void refuse_notice(Move& move, EndId requester) {
  note_missed_receive(move, requester, receive_wait(move.program, move.state, peer_of(requester)));
  move.state.ends[requester].in_flight.clear();
  go_into_error(move, requester, Status::kRnrExceeded);
}

// The rules.

namespace {

constexpr auto kReceiveTable = std::to_array<Rule>({
    {.kind = StepKind::kNoReceive,
     .enabled = [](const Attempt& at) { return can_refuse_notice(at.program, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { refuse_notice(move, step.actor); },
     .track =
         [](Tracking& taken) {
           taken.lose_packets();
           taken.fail_all(taken.step.actor);
         }},
});

}  // namespace

constinit const std::span<const Rule> kReceiveRules = kReceiveTable;

}  // namespace ringcheck::rules

// Posted receives, which notices use up.
#include <fmt/format.h>

#include <algorithm>

#include "language/doorbells.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

// Without a pool, a notice keeps its receive until its `recv` shows.
uint32_t notices_held(const Program& program, const State& state, EndId id) {
  const EndState& end = state.ends[id];
  return end.notices.size() + std::ranges::count(end.placement, Pending::kNotice, &Pending::kind) +
         (program.pool_of(id) == kNone ? hidden_from(program, state, kTheAdapter, Code::kRecv, id) : 0);
}

// Whether the end has receives, but only such as its adapter may have yet to see.
bool are_all_unseen(const Program& program, const State& state, EndId end) {
  const uint32_t doorbell = doorbell_at(program, end);
  const uint32_t pool = program.pool_of(end);
  return doorbell != kNone && state.unseen_receives[doorbell] != 0 &&
         state.unseen_receives[doorbell] ==
             (pool != kNone ? state.receives[pool]
                            : program.notice_places(end) - notices_held(program, state, end));
}

// The oldest `count` of the doorbell's unseen receives cease to be so.
void see_oldest(Move& move, uint32_t doorbell, int64_t count) {
  move.state.unseen_receives[doorbell] -= count;
  for (EndId id = 0; count != 0 && id < move.program.ends(); ++id) {
    for (const UnseenField& field : unseen_fields(move.program, id)) {
      const auto lower = [&](auto& queue) {
        for (auto& entry : queue) {
          entry.unseen -= std::min(count, entry.unseen >> field.shift & field.mask()) << field.shift;
        }
      };
      if (EndState& end = move.state.ends[id]; field.doorbell == doorbell) {
        lower(end.requests);
        lower(end.in_flight);
        lower(end.stale);
        lower(end.pieces);
      }
    }
  }
}

// Those of the post that the step shows its adapter to have taken up: a packet arrives, or a datagram
// completes.
int64_t unseen_before(const Program& program, const EndState& end, Step step) {
  if (step.kind == StepKind::kAcknowledge && program.queue_pair_of(step.actor).is_ud()) {
    return end.requests.front().unseen;
  }
  // clang-format off
  switch (kSteps[step.kind].actor == StepRow::kPeer ? kSteps[step.kind].subject : StepRow::kNoRequest) {
    case StepRow::kOldestPacket: case StepRow::kAnyPacket: return end.in_flight[step.which].unseen;
    case StepRow::kStalePacket: return end.stale[step.which].unseen;
    case StepRow::kPiece: case StepRow::kDatagram: return end.pieces[step.which].unseen;
    default: return 0;
  }
  // clang-format on
}

}  // namespace

Wait wait_for_receive(const Program& program, EndId end) {
  return program.pool_of(end) == kNone ? Wait::kForNoticeRoom : Wait::kForPool;
}

Wait receive_wait(const Program& program, const State& state, EndId end) {
  if (const uint32_t pool = program.pool_of(end); pool != kNone && state.receives[pool] == 0) {
    return Wait::kForPool;
  }
  if (program.old.receives_are_endless && !program.queue_pair_of(end).early_notice) {
    return Wait::kNot;
  }
  return notices_held(program, state, end) < program.notice_places(end) ? Wait::kNot : Wait::kForNoticeRoom;
}

const char* remark_on_receive(const Attempt& at) {
  return receive_wait(at.program, at.state, peer_of(at.step.actor)) == Wait::kNot
             ? ""
             : ", but drops it for want of a receive";
}

void take_receive(Move& move, EndId end) {
  if (are_all_unseen(move.program, move.state, end)) {
    see_oldest(move, doorbell_at(move.program, end), 1);
  }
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
  } else if (!pool.is_private() || !move.state.ends[pool.ends[0]].is_deaf()) {
    ++posted;
    ring_doorbell(move, pool.ends[0]);
  }
}

void ring_doorbell(Move& move, EndId end) {
  if (const uint32_t doorbell = doorbell_at(move.program, end); doorbell != kNone) {
    ++move.state.unseen_receives[doorbell];
  }
}

void see_doorbells(Move& move, EndId end) {
  for (uint32_t doorbell = 0; doorbell < move.program.doorbells.size(); ++doorbell) {
    if (is_behind(move.program, move.program.doorbells[doorbell], end)) {
      see_oldest(move, doorbell, move.state.unseen_receives[doorbell]);
    }
  }
}

int64_t unseen_now(const Program& program, const State& state, EndId end) {
  int64_t unseen = 0;
  for (const UnseenField& field : unseen_fields(program, end)) {
    unseen |= int64_t{state.unseen_receives[field.doorbell]} << field.shift;
  }
  return unseen;
}

void see_earlier_doorbells(Move& move, Step step) {
  if (move.program.doorbells.empty() || !is_of_end(step.kind)) {
    return;
  }
  const int64_t unseen = unseen_before(move.program, move.end(step), step);
  for (const UnseenField& field : unseen_fields(move.program, step.actor)) {
    see_oldest(move, field.doorbell, unseen >> field.shift & field.mask());
  }
}

bool can_miss_receives(const Program& program, const State& state, EndId requester) {
  return can_outrun_doorbell(program, requester) && !reaches_no_responder(program, state, requester) &&
         are_all_unseen(program, state, peer_of(requester));
}

void flush_receives(Move& move, EndId end) {
  const uint32_t pool = move.program.pool_of(end);
  if (pool != kNone && move.program.pools[pool].is_private()) {
    move.state.receives[pool] = 0;
  }
  if (const uint32_t doorbell = doorbell_at(move.program, end);
      doorbell != kNone && move.program.doorbells[doorbell].ends.size() == 1) {
    see_oldest(move, doorbell, move.state.unseen_receives[doorbell]);
  }
}

// The refusal acknowledges all before it, so the notice must be the oldest request's.
bool can_refuse_notice(const Program& program, const State& state, EndId requester) {
  const EndState& end = state.ends[requester];
  if (!program.queue_pair_of(requester).rnr_fails || end.error || end.requests.empty() ||
      end.in_flight.empty() || is_refused(program, state, requester) ||
      end.requests.front().accepted == end.requests.front().transmitted || !end.in_flight.front().notice) {
    return false;
  }
  const EndId responder = peer_of(requester);
  return receive_wait(program, state, responder) == wait_for_receive(program, responder);
}

static void give_up_notice(Move& move, EndId requester) {
  note_missed_receive(move, requester, receive_wait(move.program, move.state, peer_of(requester)));
  go_into_error(move, requester, Status::kRnrExceeded);
}

// Its last try was refused, and what followed that was out of sequence. So nothing can arrive late, unless
// the requester's timer ran out before the refusal came, and it sent everything again. On a failed path that
// is free.
void refuse_notice(Move& move, EndId requester) {
  const bool has_resent = !move.program.old.refusals_are_final &&
                          can_time_out(move.program, move.state, requester, StepKind::kTimeOutOnFailedPath);
  give_up_notice(move, requester);
  if (!has_resent) {
    vanish(move.state.ends[requester]);
  }
}

// The rules.

namespace {

// A refusal by a fault costs a `loss`, or with Step::which 1 one of `link_failures`.
StepKind timer_of(Step refusal) {
  return refusal.which == 0 ? StepKind::kTimeOutByLoss : StepKind::kTimeOutByLinkFailure;
}

bool can_refuse_by_fault(const Program& program, const State& state, Step step) {
  return step.which < 2 && !program.old.refusals_are_final && can_refuse_notice(program, state, step.actor) &&
         can_time_out(program, state, step.actor, timer_of(step));
}

void refuse_by_fault(Move& move, Step step) {
  pay_for_time_out(move, step.actor, timer_of(step));
  give_up_notice(move, step.actor);
}

Subject resent_notice(const Attempt& at) {
  return {.verb = name_of(at.end().requests.front().verb),
          .remark = at.step.which == 0 ? "" : fmt::format(" as path {} fails", at.queue_pair().path_number)};
}

constexpr auto kReceiveTable = std::to_array<Rule>({
    {.kind = StepKind::kNoReceive,
     .enabled = [](const Attempt& at) { return can_refuse_notice(at.program, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { refuse_notice(move, step.actor); },
     .track =
         [](Tracking& taken) {
           if (taken.after.ends[taken.step.actor].in_flight.empty()) {
             taken.lose_packets();
           }
           taken.fail_all(taken.step.actor);
         }},
    {.kind = StepKind::kNoReceiveByFault,
     .choices = [](const Attempt&) { return 2U; },
     .enabled = [](const Attempt& at) { return can_refuse_by_fault(at.program, at.state, at.step); },
     .fire = refuse_by_fault,
     .subject = resent_notice,
     .track = [](Tracking& taken) { taken.fail_all(taken.step.actor); }},
});

}  // namespace

constinit const std::span<const Rule> kReceiveRules = kReceiveTable;

}  // namespace ringcheck::rules

// Under `landing = any`, a notice is ordered behind the data before it, but not ahead of what follows. It can
// leave the placement queue and be raised later, and its `send` revokes a key at any time until then.
#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

uint32_t next_notice(const EndState& end) {
  const std::vector<Pending>& queue = end.placement;
  const uint32_t first = first_of_connection(queue, queue.size());
  return first < queue.size() && queue[first].kind == Pending::kNotice ? first : kNone;
}

bool can_delay_notice(const Program& program, const State& state, EndId end) {
  return program.queue_pair_of(end).delays_notices() && next_notice(state.ends[end]) != kNone;
}

void delay_notice(State& state, EndId end) {
  EndState& responder = state.ends[end];
  const uint32_t item = next_notice(responder);
  responder.notices.push_back(responder.placement[item].value);
  responder.placement.erase(responder.placement.begin() + item);
  ++responder.delayed;
  for (ThreadState& thread : state.threads) {
    if (thread.settle_end == end && thread.settle_ahead > item) {
      thread.settle_notices = responder.delayed;
    }
  }
  note_departure(state, end, item);
}

bool waits_to_revoke(const EndState& end) {
  return !end.revocations.empty() && end.revocations.front().ahead == 0;
}

void note_raised(State& state, EndId end) {
  for (Revocation& revocation : state.ends[end].revocations) {
    --revocation.ahead;
  }
  for (ThreadState& thread : state.threads) {
    thread.settle_notices -= thread.settle_end == end && thread.settle_notices > 0 ? 1 : 0;
  }
}

void note_revocation(Move& move, EndId end, uint32_t region) {
  if (move.program.queue_pair_of(end).ordered_landing) {
    return change_key(move.state, region);
  }
  EndState& responder = move.state.ends[end];
  const uint32_t unplaced = std::ranges::count(responder.placement, Pending::kNotice, &Pending::kind);
  responder.revocations.push_back({region, responder.delayed + unplaced - 1});
}

void invalidate(State& state, EndId end) {
  change_key(state, take_oldest(state.ends[end].revocations).region);
}

void trim_settles(State& state) {
  for (ThreadState& thread : state.threads) {
    if (thread.is_settling()) {
      thread.settle_atomics =
          std::min<size_t>(thread.settle_atomics, state.ends[peer_of(thread.settle_end)].unexecuted.size());
      thread.settle_notices = std::min(thread.settle_notices, state.ends[thread.settle_end].delayed);
    }
    thread.settle_end = thread.is_settling() ? thread.settle_end : 0;
  }
}

// The rules.

namespace {

// The request of a notice that was accepted and has yet to be raised, behind so many others.
uint32_t unraised_notice(const Attempt& at, const Tracked& tracked, uint32_t ahead) {
  const EndState& end = at.end();
  const EndNumbers& numbers = tracked.ends[at.step.actor];
  std::vector<uint32_t> unraised(numbers.notices.end() - end.delayed, numbers.notices.end());
  for (size_t item = 0; item < end.placement.size(); ++item) {
    if (end.placement[item].kind == Pending::kNotice) {
      unraised.push_back(numbers.placement[item]);
    }
  }
  return unraised[ahead];
}

void track_delay(Tracking& taken) {
  EndNumbers& end = taken.end();
  end.notices.push_back(taken.request);
  end.placement.erase(end.placement.begin() + next_notice(taken.before.ends[taken.step.actor]));
}

constexpr auto kNoticeTable = std::to_array<Rule>({
    {.kind = StepKind::kDelayNotice,
     .enabled = [](const Attempt& at) { return can_delay_notice(at.program, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { delay_notice(move.state, step.actor); },
     .subject =
         [](const Attempt& at) { return Subject{.value = at.end().placement[next_notice(at.end())].value}; },
     .request =
         [](const Attempt& at, const Tracked& tracked) {
           return tracked.ends[at.step.actor].placement[next_notice(at.end())];
         },
     .track = track_delay},
    {.kind = StepKind::kRaise,
     .enabled = [](const Attempt& at) { return at.end().delayed != 0 && !waits_to_revoke(at.end()); },
     .fire =
         [](Move& move, Step step) {
           --move.end(step).delayed;
           note_raised(move.state, step.actor);
         },
     .subject =
         [](const Attempt& at) {
           return Subject{.value = at.end().notices.end()[-int64_t{at.end().delayed}]};
         },
     .request = [](const Attempt& at, const Tracked& tracked) { return unraised_notice(at, tracked, 0); }},
    {.kind = StepKind::kInvalidate,
     .enabled = [](const Attempt& at) { return !at.end().revocations.empty(); },
     .fire = [](Move& move, Step step) { invalidate(move.state, step.actor); },
     .subject = [](const Attempt&) { return Subject{"send"}; },
     .request =
         [](const Attempt& at, const Tracked& tracked) {
           return unraised_notice(at, tracked, at.end().revocations.front().ahead);
         }},
});

}  // namespace

constinit const std::span<const Rule> kNoticeRules = kNoticeTable;

}  // namespace ringcheck::rules

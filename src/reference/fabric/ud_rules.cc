// `transport = ud`. A send's datagram is in flight from its post, as a piece. The request can complete at any
// time after that, and nothing that happens to the datagram changes how.
#include "reference/fabric/rules.h"

namespace ringcheck::rules {

void send_datagram(EndState& end) {
  Request& request = end.requests.back();
  request.transmitted = request.accepted = 1;
  end.pieces.push_back(
      {.stage = PieceStage::kNotice, .value = request.notice.value_or(0), .unseen = request.unseen});
}

bool has_too_many_datagrams(const Program& program, const State& state, EndId end) {
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const EndState& sender = state.ends[end];
  return queue_pair.is_ud() && !sender.error && !sender.requests.empty() &&
         sender.pieces.size() >= queue_pair.unplaced + sender.requests.size();
}

bool can_move_datagram(const Program& program, const State& state, Step step) {
  const QueuePair& queue_pair = program.queue_pair_of(step.actor);
  if (!queue_pair.is_ud() || step.which >= state.ends[step.actor].pieces.size() ||
      (is_fault(step.kind) && queue_pair.reliable)) {
    return false;
  }
  const bool arrives = !reaches_no_responder(program, state, step.actor);
  const bool drops_freely = state.ends[peer_of(step.actor)].is_deaf() ||
                            (!queue_pair.reliable && state.failed_paths[queue_pair.path] != kPathWorks);
  switch (step.kind) {
    case StepKind::kAcceptDatagram:
      return arrives;
    case StepKind::kRepeatDatagram:
      return arrives && state.loss > 0;
    case StepKind::kDropByLoss:
      return !drops_freely && state.loss > 0;
    case StepKind::kDropByLinkFailure:
      return !drops_freely && state.link_failures > 0;
    default:
      return drops_freely;
  }
}

void move_datagram(Move& move, Step step) {
  State& state = move.state;
  auto& datagrams = state.ends[step.actor].pieces;
  const EndId responder = peer_of(step.actor);
  if (kSteps[step.kind].actor == StepRow::kPeer) {
    const Wait wait = receive_wait(move.program, state, responder);
    if (wait == Wait::kNot) {
      take_receive(move, responder);
      state.ends[responder].placement.push_back(
          {.kind = Pending::kNotice, .value = datagrams[step.which].value});
    } else {
      note_missed_receive(move, step.actor, wait);
    }
  }
  if (step.kind == StepKind::kDropByLinkFailure) {
    --state.link_failures;
    state.failed_paths[move.program.queue_pair_of(step.actor).path] = kPathFailed;
    move.reach(Points::kLinkFailure);
  } else if (is_fault(step.kind)) {
    --state.loss;
    move.reach(Points::kLoss);
  }
  if (step.kind != StepKind::kRepeatDatagram) {
    datagrams.erase(datagrams.begin() + step.which);
  }
}

// The rules.

namespace {

Subject moved_datagram(const Attempt& at) {
  if (at.step.kind == StepKind::kDrop) {
    return {.verb = "send",
            .remark = at.state.ends[peer_of(at.step.actor)].is_deaf() ? ", because the other end is in error"
                                                                      : ", because its path has failed"};
  }
  return {.verb = "send",
          .remark = kSteps[at.step.kind].actor == StepRow::kPeer ? remark_on_receive(at) : ""};
}

void track_datagram(Tracking& taken) {
  const EndId responder = peer_of(taken.step.actor);
  if (taken.after.ends[responder].placement.size() > taken.before.ends[responder].placement.size()) {
    taken.accepted() = 1;
    taken.note_arrival();
  } else if (kSteps[taken.step.kind].actor != StepRow::kPeer) {
    taken.lost = {taken.request};
  }
  if (taken.step.kind != StepKind::kRepeatDatagram) {
    taken.end().pieces.erase(taken.end().pieces.begin() + taken.step.which);
  }
}

bool can_datagram_outrun(const Attempt& at) {
  return at.queue_pair().is_ud() && at.step.which < at.end().pieces.size() &&
         can_miss_receives(at.program, at.state, at.step.actor);
}

void miss_receives(Move& move, Step step) {
  note_missed_receive(move, step.actor, wait_for_receive(move.program, peer_of(step.actor)));
  move.end(step).pieces.erase(move.end(step).pieces.begin() + step.which);
}

constexpr Rule datagram_rule(StepKind kind) {
  return {.kind = kind,
          .enabled = [](const Attempt& at) { return can_move_datagram(at.program, at.state, at.step); },
          .fire = move_datagram,
          .subject = moved_datagram,
          .track = track_datagram};
}

constexpr auto kUdTable = std::to_array<Rule>({
    datagram_rule(StepKind::kAcceptDatagram),
    datagram_rule(StepKind::kRepeatDatagram),
    datagram_rule(StepKind::kDrop),
    datagram_rule(StepKind::kDropByLoss),
    datagram_rule(StepKind::kDropByLinkFailure),
    {.kind = StepKind::kDatagramOutruns,
     .enabled = can_datagram_outrun,
     .fire = miss_receives,
     .subject = [](const Attempt&) { return Subject{"send"}; },
     .track = track_datagram},
});

}  // namespace

constinit const std::span<const Rule> kUdRules = kUdTable;

}  // namespace ringcheck::rules

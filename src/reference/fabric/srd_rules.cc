// `transport = srd`. A request stays in the send queue, where a time-out finds it, but sends no packets: its
// pieces take the steps instead, each by itself.
#include <algorithm>
#include <span>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

using enum PieceStage;

std::span<const SrdPiece> request_around(const EndState& end, uint32_t piece) {
  const auto last = std::find_if(end.pieces.begin() + piece, end.pieces.end(), std::mem_fn(&SrdPiece::last));
  return {end.pieces.begin() + first_piece(end, piece), last + 1};
}

// Whether its request has failed.
bool is_late(const EndState& end, uint32_t piece) { return end.error || piece < end.late_pieces; }

// Its own, and those behind it.
uint32_t requests_from(const EndState& end, uint32_t piece) {
  return std::count_if(end.pieces.begin() + piece, end.pieces.end(), std::mem_fn(&SrdPiece::last));
}

// Whether its request has yet to get a completion.
bool is_owned(const EndState& end, uint32_t piece) {
  return end.error ? requests_from(end, piece) <= end.with_pieces : piece >= end.late_pieces;
}

// Whether anything of the request could still arrive if it timed out.
bool would_linger(const State& state, EndId id, uint32_t request) {
  const EndState& end = state.ends[id];
  return !state.ends[peer_of(id)].is_deaf() &&
         std::ranges::any_of(request_around(end, first_piece_of(end, request)), [](const SrdPiece& piece) {
           return piece.stage == kWord || piece.stage == kArrived || piece.stage == kNotice;
         });
}

Wait only_if(bool holds) { return holds ? Wait::kNot : Wait::kForOthers; }

Wait word_room(const Fabric& fabric, const State& state, EndId id) {
  const auto words = std::ranges::count(state.ends[peer_of(id)].placement, Pending::kWord, &Pending::kind);
  return words < fabric.word_places(id) ? Wait::kNot : Wait::kForPlacementRoom;
}

// A notice waits for the words of its own write.
bool is_notice_due(const EndState& end, uint32_t index) {
  const std::span<const SrdPiece> request = request_around(end, index);
  return end.pieces[index].stage == kNotice &&
         std::ranges::count(request, kArrived, &SrdPiece::stage) + 1 == std::ssize(request);
}

Wait responder_wait(const Fabric& fabric, const State& state, EndId id, uint32_t index) {
  const EndState& end = state.ends[id];
  const SrdPiece& piece = end.pieces[index];
  if (piece.stage == kWord) {
    return word_room(fabric, state, id);
  }
  if (is_notice_due(end, index)) {
    return fabric.program().queue_pair_of(id).rnr_fails ? Wait::kNot
                                                        : receive_wait(fabric.program(), state, peer_of(id));
  }
  return only_if(!is_late(end, index) &&
                 (piece.stage == kRead ? piece.last : piece.stage == kUnsampled && piece.ahead == 0));
}

// `address` and `words` are those of its write.
void append_notice(Move& move, EndId id, int64_t value, uint32_t address, uint32_t words) {
  if (move.program.queue_pair_of(id).early_notice) words = 0;
  move.state.ends[peer_of(id)].placement.push_back(
      {.kind = Pending::kNotice, .address = words == 0 ? 0 : address, .value = value, .words = words});
}

// It is dropped if it would have to wait.
void accept_notice(Move& move, EndId id, uint32_t index, Wait wait) {
  EndState& end = move.state.ends[id];
  const uint32_t first = first_piece(end, index);
  if (wait == Wait::kNot) {
    take_receive(move, peer_of(id));
    append_notice(move, id, end.pieces[index].value, end.pieces[first].remote, index - first);
  } else {
    note_missed_receive(move, id, wait);
  }
  for (uint32_t each = first; each <= index; ++each) {
    end.pieces[each] = {wait == Wait::kNot ? kDone : kRefused, each == index};
  }
  if (index < end.late_pieces) {  // Nothing more of it can arrive.
    end.pieces.erase(end.pieces.begin() + first, end.pieces.begin() + index + 1);
    end.late_pieces -= index + 1 - first;
  }
}

std::vector<Request>::iterator owner_of(EndState& end, uint32_t piece) {
  const uint32_t owners = end.error ? end.with_pieces : end.requests.size();
  return end.requests.begin() + (owners - requests_from(end, piece));
}

void complete_request(Move& move, EndId id, uint32_t index) {
  EndState& end = move.state.ends[id];
  const auto request = owner_of(end, index);
  if (end.error) --end.with_pieces;
  complete(end, end.pieces[index].stage == kRefused ? Status::kRnrExceeded : Status::kOk, request->id);
  end.requests.erase(request);
  end.pieces.erase(end.pieces.begin() + first_piece(end, index), end.pieces.begin() + index + 1);
  end.vanished = end.vanished && !end.pieces.empty();
}

}  // namespace

void make_pieces(EndState& end) {
  Request& request = end.requests.back();
  request.transmitted = packets_of(request);
  const PieceStage stage = is_inline(request.verb) ? kWord : is_read(request.verb) ? kRead : kUnfetched;
  for (uint32_t word = 0; word < request.data.size(); ++word) {
    end.pieces.push_back({stage, false, request.remote + word, stage == kWord ? 0 : request.local + word,
                          request.data[word].value});
    end.pieces.back().unseen = request.unseen;
  }
  if (request.notice) {
    end.pieces.push_back({.stage = kNotice, .value = *request.notice, .unseen = request.unseen});
  }
  end.pieces.back().last = true;
}

uint32_t first_piece(const EndState& end, uint32_t piece) {
  while (piece > 0 && !end.pieces[piece - 1].last) {
    --piece;
  }
  return piece;
}

Wait piece_wait(const Fabric& fabric, const State& state, Step step) {
  const EndState& end = state.ends[step.actor];
  if (step.which >= end.pieces.size() || !fabric.program().queue_pair_of(step.actor).is_srd()) {
    return Wait::kForOthers;
  }
  const SrdPiece& piece = end.pieces[step.which];
  if (step.kind == StepKind::kPieceAtRequester) {
    return only_if(is_owned(end, step.which) &&
                   ((piece.stage == kUnfetched && !end.vanished) || piece.stage == kResult));
  }
  if (step.kind == StepKind::kCompleteAny) {
    return only_if(is_owned(end, step.which) && piece.last &&
                   std::ranges::all_of(request_around(end, step.which), [](const SrdPiece& each) {
                     return each.stage == kArrived || each.stage >= kDone;
                   }));
  }
  if (reaches_no_responder(fabric.program(), state, step.actor)) {
    return Wait::kForOthers;
  }
  if (step.kind == StepKind::kPieceAtResponder) {
    return responder_wait(fabric, state, step.actor, step.which);
  }
  if (step.kind == StepKind::kResendWord) {  // With the same value, it would be a repeat.
    return only_if(!is_late(end, step.which) && piece.stage == kArrived && piece.resends && state.loss > 0 &&
                   state.memory[piece.local] != piece.value);
  }
  const bool repeats =
      piece.stage == kArrived && state.loss > 0 && !fabric.program().queue_pair_of(step.actor).reliable;
  return repeats ? word_room(fabric, state, step.actor) : Wait::kForOthers;
}

void move_piece(Move& move, Step step) {
  if (step.kind == StepKind::kCompleteAny) {
    return complete_request(move, step.actor, step.which);
  }
  EndState& end = move.state.ends[step.actor];
  SrdPiece& piece = end.pieces[step.which];
  std::vector<Pending>& placement = move.state.ends[peer_of(step.actor)].placement;
  switch (piece.stage) {
    case kUnfetched:
      see_doorbells(move, step.actor);
      piece.stage = kWord;
      piece.value = move.state.memory[piece.local];
      piece.resends = move.program.loss > 0 && !move.program.queue_pair_of(step.actor).reliable;
      piece.local = piece.resends ? piece.local : 0;
      break;
    case kArrived:
      --move.state.loss;
      move.reach(Points::kLoss);
      if (step.kind == StepKind::kResendWord) {
        see_doorbells(move, step.actor);
        piece.stage = kWord;
        piece.value = move.state.memory[piece.local];
        break;
      }
      [[fallthrough]];
    case kWord:
      placement.push_back({Pending::kWord, true, piece.remote, piece.value});
      piece.stage = kArrived;
      break;
    case kRead:
      for (uint32_t each = first_piece(end, step.which); each <= step.which; ++each) {
        end.pieces[each].stage = kUnsampled;
        end.pieces[each].ahead = placement.size();
      }
      break;
    case kUnsampled:
      see_doorbells(move, peer_of(step.actor));
      piece = {kResult, piece.last, 0, piece.local, move.state.memory[piece.remote]};
      break;
    case kResult:
      if (const auto fitted = move.fitted(piece.local, piece.value, "a read")) {
        move.write(piece.local, *fitted);
        piece = {kDone, piece.last};
      }
      break;
    case kNotice:
      return accept_notice(move, step.actor, step.which,
                           receive_wait(move.program, move.state, peer_of(step.actor)));
    case kDone:
    case kRefused:
      break;
  }
}

uint32_t first_piece_of(const EndState& end, uint32_t request) {
  uint32_t piece = end.late_pieces;
  for (; request > 0; --request) {
    piece += request_around(end, piece).size();
  }
  return piece;
}

bool has_too_many_late_requests(const Program& program, const State& state, EndId id, uint32_t request) {
  const EndState& end = state.ends[id];
  return would_linger(state, id, request) &&
         std::count_if(end.pieces.begin(), end.pieces.begin() + end.late_pieces,
                       std::mem_fn(&SrdPiece::last)) >= program.queue_pair_of(id).unplaced;
}

void fail_request(State& state, EndId id, uint32_t request) {
  EndState& end = state.ends[id];
  const auto first = end.pieces.begin() + first_piece_of(end, request);
  const uint32_t pieces = request_around(end, first - end.pieces.begin()).size();
  if (would_linger(state, id, request)) {
    std::rotate(end.pieces.begin() + end.late_pieces, first, first + pieces);
    end.late_pieces += pieces;
  } else {
    end.pieces.erase(first, first + pieces);
  }
  end.timed_out = true;
  complete(end, Status::kRetryExceeded, end.requests[request].id);
  end.requests.erase(end.requests.begin() + request);
}

void lose_late_pieces(EndState& end) {
  end.pieces.erase(end.pieces.begin(),
                   end.error ? end.pieces.end() : end.pieces.begin() + std::exchange(end.late_pieces, 0));
}

bool can_place_unordered(const std::vector<Pending>& queue, uint32_t item) {
  return std::none_of(queue.begin(), queue.begin() + item, [&](const Pending& earlier) {
    return earlier.kind == Pending::kWord && earlier.address - queue[item].address < queue[item].words;
  });
}

// The rules.

namespace {

Subject piece_subject(const Attempt& at) {
  const SrdPiece& piece = at.end().pieces[at.step.which];
  const std::vector<int64_t>& memory = at.state.memory;
  // clang-format off
  switch (at.step.kind == StepKind::kResendWord ? kUnfetched : piece.stage) {
    case kUnfetched: return {"write_from", piece.local, memory[piece.local]};
    case kRead: return {"read"};
    case kUnsampled: return {"read", piece.remote, memory[piece.remote]};
    case kResult: return {"read", piece.local, piece.value};
    case kNotice: return {.verb = "notice", .remark = remark_on_receive(at)};
    default: return {"write", piece.remote, piece.value};
  }
  // clang-format on
}

// A piece's step is told like the one that it stands for on a reliable connection.
Subject piece_told_as_packet(const Attempt& at) {
  const PieceStage stage = at.end().pieces[at.step.which].stage;
  const StepRow& row = kSteps[stage == kUnfetched   ? StepKind::kFetch
                              : stage == kResult    ? StepKind::kAcknowledge
                              : stage == kUnsampled ? StepKind::kSample
                                                    : StepKind::kAccept];
  Subject subject = piece_subject(at);
  subject.told = subject.address == kNone ? row.told : row.told_of_word;
  return subject;
}

Subject completed_request(const Attempt& at) {
  return {.verb = "request",
          .remark = at.end().pieces[at.step.which].stage == kRefused ? ": it found no receive" : ""};
}

void track_piece(Tracking& taken) {
  const EndId id = taken.step.actor;
  const PieceStage stage = taken.before.ends[id].pieces[taken.step.which].stage;
  const bool is_raised =
      taken.after.ends[peer_of(id)].placement.size() > taken.before.ends[peer_of(id)].placement.size();
  if (stage == kWord || stage == kRead || (is_send(taken.story().verb) && is_raised)) {
    ++taken.accepted();
  }
  if (taken.after.ends[id].late_pieces < taken.before.ends[id].late_pieces) {
    std::erase(taken.end().pieces, taken.request);
  }
  taken.progress().accepted -= taken.step.kind == StepKind::kResendWord ? 1 : 0;
  taken.progress().sampled += stage == kUnsampled ? 1 : 0;
  taken.note_arrival();
}

void track_completion(Tracking& taken) {
  std::erase(taken.end().pieces, taken.request);
  std::erase(taken.end().requests, taken.request);
  taken.end().completions.push_back(taken.request);
  taken.succeed();
  if (taken.before.ends[taken.step.actor].pieces[taken.step.which].stage == kRefused) {
    taken.story().failed = taken.index;
    taken.failed.push_back(taken.request);
  }
}

bool can_notice_outrun(const Attempt& at) {
  return at.queue_pair().is_srd() && at.step.which < at.end().pieces.size() &&
         is_notice_due(at.end(), at.step.which) && can_miss_receives(at.program, at.state, at.step.actor);
}

constexpr Rule piece_rule(StepKind kind, Subject (*subject)(const Attempt&),
                          void (*track)(Tracking&) = track_piece) {
  return {.kind = kind,
          .enabled = [](const Attempt& at) { return piece_wait(at.fabric, at.state, at.step) == Wait::kNot; },
          .fire = move_piece,
          .subject = subject,
          .track = track};
}

constexpr auto kSrdTable = std::to_array<Rule>({
    piece_rule(StepKind::kPieceAtRequester, piece_told_as_packet),
    piece_rule(StepKind::kPieceAtResponder, piece_told_as_packet),
    piece_rule(StepKind::kRepeatWord, piece_subject),
    piece_rule(StepKind::kResendWord, piece_subject),
    piece_rule(StepKind::kCompleteAny, completed_request, track_completion),
    {.kind = StepKind::kNoticeOutruns,
     .enabled = can_notice_outrun,
     .fire =
         [](Move& move, Step step) {
           accept_notice(move, step.actor, step.which, wait_for_receive(move.program, peer_of(step.actor)));
         },
     .subject = [](const Attempt&) { return Subject{"notice"}; },
     .track = track_piece},
});

}  // namespace

constinit const std::span<const Rule> kSrdRules = kSrdTable;

}  // namespace ringcheck::rules

// `transport = srd`. A request stays in the send queue, where a time-out finds it, but sends no items: its
// pieces take the steps instead, each by itself.
#include "compiler/code/memory_code.h"
#include "compiler/code/native_rule.h"
#include "compiler/code/wide_code.h"
#include "language/doorbells.h"

namespace ringcheck::compiler {
namespace {

Value code_of(PieceStage stage) { return static_cast<int64_t>(stage); }

}  // namespace

void DirectionCode::push_pieces(const Post& post, const PostOperands& operands) const {
  for (uint32_t word = 0; !is_send(post.verb) && word < post.words; ++word) {
    const bool reads = is_read(post.verb);
    const PieceStage stage = is_inline(post.verb) ? PieceStage::kWord
                             : reads              ? PieceStage::kRead
                                                  : PieceStage::kUnfetched;
    const int64_t remote = (reads ? state_.sampled : state_.targets).base(post.remote.array) + word;
    Queue::Entry entry = {{Part::kKind, code_of(stage)},
                          {Part::kLast, word + 1 == post.words && post.notice == kNone ? 1 : 0},
                          {Part::kUnseen, unseen_now()},
                          {Part::kAddress, operands.remote + remote}};
    if (is_inline(post.verb)) {
      entry.emplace_back(Part::kValue, operands.values[word]);
    } else {
      entry.emplace_back(
          Part::kLocal,
          operands.local + ((reads ? state_.results : state_.sources).base(post.local.array) + word));
    }
    state_.pieces.push(code_, entry);
  }
  if (post.notice != kNone) {
    state_.pieces.push(code_, {{Part::kKind, code_of(PieceStage::kNotice)},
                               {Part::kLast, 1},
                               {Part::kValue, operands.notice},
                               {Part::kUnseen, unseen_now()}});
  }
}

void DirectionCode::set_piece(Value index, Value stage, Queue::Entry entry) const {
  entry.insert(entry.end(), {{Part::kKind, stage}, {Part::kLast, piece(index, Part::kLast)}});
  state_.pieces.replace(code_, index, entry);
}

// Whether the piece's request has yet to get a completion.
Value DirectionCode::is_owned(Value index) const {
  return !is_late(index) ||
         (state_.sending.total_bits() == 0 ? 0 : count_requests(state_.pieces, index) <= sending());
}

// The last two say whether all before it in its request are words that have arrived, or need no more steps.
Value DirectionCode::can_move(ActionKind kind, Value index, Value others_arrived, Value others_done) const {
  using enum PieceStage;
  if (kind == ActionKind::kPieceAtRequester) {
    return is_owned(index) &&
           ((piece_is(index, kUnfetched) && !state_.vanished.get(code_)) || piece_is(index, kResult));
  }
  if (kind == ActionKind::kCompleteAny) {
    return is_owned(index) && piece(index, Part::kLast) && others_done &&
           (piece_is(index, kArrived) || piece(index, Part::kKind) >= code_of(kDone));
  }
  if (kind == ActionKind::kNoticeOutruns) {
    return piece_is(index, kNotice) && others_arrived && can_miss_receives();
  }
  if (kind == ActionKind::kResendWord) {  // With the same value, it would be a repeat.
    const Value resends = !is_late(index) && !reaches_no_responder() && piece_is(index, kArrived) &&
                          piece(index, Part::kStrict);
    const Value source = select(piece(index, Part::kStrict), piece(index, Part::kLocal), 0);
    const Value now = local_memory().read(state_.sources, source);
    code_.when(resends,
               [&] { doubt_equality(codegen_, state_.sources, source, now, piece(index, Part::kValue)); });
    return resends && now != piece(index, Part::kValue);
  }
  const Value word =
      !reaches_no_responder() && piece_is(index, kind == ActionKind::kRepeatWord ? kArrived : kWord);
  const Value full = count_placing(Item::kWord) >= plan_.word_places;
  code_.reach_if(word && full, codegen_.program.points.full(end_ / 2, Points::kPlacementQueue));
  if (kind == ActionKind::kRepeatWord) {
    return word && !full;
  }
  const Value notice = !reaches_no_responder() && piece_is(index, kNotice) && others_arrived;
  const Value no_place = !pool_is_empty() && notices_fill_their_places();
  code_.reach_if(notice && no_place,
                 codegen_.program.points.full(end_ / 2, codegen_.program.queue_of_notices_from(end_)));
  const Value read = select(piece_is(index, kRead), piece(index, Part::kLast),
                            piece_is(index, kUnsampled) && !piece(index, Part::kAhead));
  return (word && !full) || (notice && (queue_pair_.rnr_fails || !(pool_is_empty() || no_place))) ||
         (read && !is_late(index) && !reaches_no_responder());
}

void DirectionCode::move_at_requester(Value index) const {
  const Value local = piece(index, Part::kLocal);
  const auto fetch = [&] {
    see_doorbells(codegen_, end_);
    set_piece(index, code_of(PieceStage::kWord),
              {{Part::kAddress, piece(index, Part::kAddress)},
               {Part::kValue, local_memory().read(state_.sources, local)},
               {Part::kLocal, plan_.resends ? local : 0},
               {Part::kStrict, plan_.resends ? 1 : 0}});
  };
  code_.when(!piece_is(index, PieceStage::kResult), fetch, [&] {
    codegen_.for_word(state_.results, local, [&](uint32_t array, Value word) {
      write_word(codegen_, array, word,
                 codegen_.fit(piece(index, Part::kValue), state_.pieces.range(Part::kValue),
                              codegen_.program.arrays[array].type));
    });
    set_piece(index, code_of(PieceStage::kDone), {});
  });
}

void DirectionCode::accept_word(Value index) const {
  state_.items.push(code_, {{Part::kKind, state_.item_kinds.code(Item::kWord)},
                            {Part::kLast, 1},
                            {Part::kAddress, piece(index, Part::kAddress)},
                            {Part::kValue, piece(index, Part::kValue)}});
  state_.placing.add(code_, 1);
  state_.pieces.set(code_, index, Part::kKind, code_of(PieceStage::kArrived));
}

void DirectionCode::queue_notice(Queue::Entry entry) const {
  take_receive();
  entry.insert(entry.end(), {{Part::kKind, state_.item_kinds.code(Item::kNotice)}, {Part::kLast, 1}});
  state_.items.push(code_, entry);
  state_.placing.add(code_, 1);
}

void DirectionCode::accept_notice(Value first, Value index, bool misses) const {
  misses ? note_missed_receives() : note_empty_pool();
  const Value refused = misses ? 1 : pool_is_empty() || notices_fill_their_places();
  code_.when(!refused, [&] {
    const Value words = queue_pair_.early_notice ? 0 : index - first;
    queue_notice({{Part::kAddress, select(words, piece(first, Part::kAddress), 0)},
                  {Part::kValue, piece(index, Part::kValue)},
                  {Part::kExpected, words}});
  });
  code_.for_range(first, index + 1, [&](Value each) {
    set_piece(each, select(refused, code_of(PieceStage::kRefused), code_of(PieceStage::kDone)), {});
  });
  code_.when(index < late_pieces(), [&] {  // Nothing more of it can arrive.
    code_.for_range(first, index + 1, [&](Value /*each*/) { state_.pieces.remove(code_, first); });
    state_.late_pieces.add(code_, first - index - 1);
  });
}

void DirectionCode::move_at_responder(Value first, Value index) const {
  const Value stage = piece(index, Part::kKind);
  const auto at = [&](PieceStage wanted, bool exists, const Emitter::Body& body) {
    code_.when(exists ? stage == code_of(wanted) : 0, body);
  };
  at(PieceStage::kWord, state_.item_kinds.has(Item::kWord), [&] { accept_word(index); });
  at(PieceStage::kNotice, state_.item_kinds.has(Item::kNotice), [&] { accept_notice(first, index); });
  at(PieceStage::kRead, state_.sampled.size() != 0, [&] {
    code_.for_range(first, index + 1, [&](Value each) {
      state_.pieces.set(code_, each, Part::kKind, code_of(PieceStage::kUnsampled));
      state_.pieces.set(code_, each, Part::kAhead, placing());
    });
  });
  at(PieceStage::kUnsampled, state_.sampled.size() != 0, [&] {
    see_doorbells(codegen_, peer_of(end_));
    set_piece(index, code_of(PieceStage::kResult),
              {{Part::kLocal, piece(index, Part::kLocal)},
               {Part::kValue, remote_memory().read(state_.sampled, piece(index, Part::kAddress))}});
  });
}

void DirectionCode::complete_alone(Value request, Value status) const {
  const Value completion = state_.completions.size(code_);
  complete(due(request, Part::kId));
  state_.completions.set(code_, completion, Part::kKind, status);
  state_.requests.remove(code_, request);
}

void DirectionCode::lose_late_pieces() const {
  code_.for_range(0, late_pieces(), [&](Value /*index*/) { state_.pieces.remove(code_, 0); });
  state_.late_pieces.set(code_, 0);
}

// What could still arrive of it joins the late pieces.
void DirectionCode::fail_request(Value request) const {
  code_.leave_if(request >= state_.requests.size(code_), kNoMoreChoices);
  const Value late = late_pieces();
  const Cell late_requests = code_.cell(0);
  const Cell requests = code_.cell(0);
  const Cell first = code_.cell(late);
  const Cell end = code_.cell(late);
  const Cell can_arrive = code_.cell(0);
  code_.for_range(0, pieces(), [&](Value index) {
    const Value last = piece(index, Part::kLast);
    late_requests.set(late_requests.get() + (last && index < late));
    first.set(first.get() + (index >= late && requests.get() < request));
    end.set(end.get() + (index >= late && requests.get() <= request));
    can_arrive.set(can_arrive.get() ||
                   (index >= late && requests.get() == request &&
                    (piece_is(index, PieceStage::kWord) || piece_is(index, PieceStage::kArrived) ||
                     piece_is(index, PieceStage::kNotice))));
    requests.set(requests.get() + (last && index >= late));
  });
  const Value lingers = !responder_error() && can_arrive.get();
  code_.when(lingers && late_requests.get() >= queue_pair_.unplaced, [&] {
    code_.reach(codegen_.program.points.full(end_ / 2, Points::kPlacementQueue));
    code_.leave(kTryNextChoice);
  });
  code_.for_range(first.get(), end.get(), [&](Value index) {
    const Value from = select(lingers, index, first.get());
    const Queue::Entry entry = state_.pieces.entry(code_, from);
    state_.pieces.remove(code_, from);
    code_.when(lingers, [&] {
      state_.pieces.insert(code_, late_pieces(), entry);
      state_.late_pieces.add(code_, 1);
    });
  });
  complete_alone(request, kRetryExceeded);
  state_.timed_out.set(code_, 1);
}

void DirectionCode::complete_any(Value first, Value index, Value request) const {
  const Value owner = plan_.late_errors
                          ? select(error(), sending() - count_requests(state_.pieces, index), request)
                          : request;
  complete_alone(owner, piece_is(index, PieceStage::kRefused) * kRnrExceeded);
  state_.sending.add(code_, 0 - (sending() != 0));
  code_.for_range(first, index + 1, [&](Value) { state_.pieces.remove(code_, first); });
  state_.vanished.set(code_, state_.vanished.get(code_) && pieces() != 0);
}

void DirectionCode::move_piece(ActionKind kind, Value choice) const {
  const Cell passed = code_.cell(0);
  const Cell request = code_.cell(0);
  const Cell first = code_.cell(0);
  const Cell arrived = code_.cell(1);
  const Cell done = code_.cell(1);
  code_.for_range(0, pieces(), [&](Value index) {
    const Value can = can_move(kind, index, arrived.get(), done.get());
    code_.when(can && (passed.get() == choice || (index | kByIndex) == choice), [&] {
      if (kSteps[kind].actor == StepRow::kPeer) {
        see_earlier_doorbells(state_.pieces, index);
      }
      if (kind == ActionKind::kPieceAtRequester) {
        move_at_requester(index);
      } else if (kind == ActionKind::kPieceAtResponder) {
        move_at_responder(first.get(), index);
      } else if (kind == ActionKind::kNoticeOutruns) {
        accept_notice(first.get(), index, true);
      } else if (kind == ActionKind::kCompleteAny) {
        complete_any(first.get(), index, request.get());
      } else {
        codegen_.spend(kLosses);
        code_.reach(Points::kLoss);
        kind == ActionKind::kResendWord ? move_at_requester(index) : accept_word(index);
      }
      code_.leave(wake_senders());
    });
    const Value last = piece(index, Part::kLast);
    const Value has_arrived = piece_is(index, PieceStage::kArrived);
    passed.set(passed.get() + can);
    request.set(request.get() + (last && index >= late_pieces()));
    first.set(select(last, index + 1, first.get()));
    arrived.set(last || (arrived.get() && has_arrived));
    done.set(last ||
             (done.get() && (has_arrived || piece(index, Part::kKind) >= code_of(PieceStage::kDone))));
  });
  code_.leave(kNoMoreChoices);
}

void DirectionCode::place_any(Value index) {
  code_.leave_if(index >= placing(), kNoMoreChoices);
  code_.when(item_is(index, Item::kNotice), [&] {
    code_.for_range(0, index, [&](Value earlier) {
      const Value offset = item(earlier, Part::kAddress) - item(index, Part::kAddress);
      code_.leave_if(item_is(earlier, Item::kWord) && below(offset, item(index, Part::kExpected)),
                     kTryNextChoice);
    });
    state_.notices.push(code_, {{Part::kValue, item(index, Part::kValue)}});
    remove_item(index);
    code_.leave(wake_receivers());
  });
  place_item(index);
}

// The rules.

namespace {

Offered offers_pieces(const Site& at) { return only_if(at.queue_pair().is_srd(), true); }

Offered offers_pieces_at_requester(const Site& at) {
  return only_if(at.queue_pair().is_srd() && at.state().sources.size() + at.state().results.size() != 0,
                 true);
}

Offered offers_repeat(const Site& at) {
  return only_if(at.queue_pair().is_srd() && !at.queue_pair().reliable && at.program.loss > 0 &&
                     at.posts_long(is_write, 1),
                 true);
}

Offered offers_outrunning_notice(const Site& at) {
  return only_if(
      at.queue_pair().is_srd() && at.planned().can_be_refused && can_outrun_doorbell(at.program, at.actor),
      true);
}

Value may_move_piece(const Writing& at) {
  return at.direction().pieces() > at.action.choice &&
         (is_fault(at.action.kind) ? at.layout.loss.get(at.code) : 1) &&
         (at.action.kind == ActionKind::kNoticeOutruns ? at.direction().can_miss_receives() : 1);
}

constexpr NativeRule piece_rule(ActionKind kind, Offered (*exists)(const Site&)) {
  return {.kind = kind,
          .exists = exists,
          .may_be_enabled = may_move_piece,
          .fire = [](const Writing& at, Value choice) { at.direction().move_piece(at.action.kind, choice); },
          .is_pulled = kind != ActionKind::kResendWord,
          .reorders_placement = kind == ActionKind::kPieceAtResponder || kind == ActionKind::kRepeatWord};
}

constexpr auto kSrdTable = std::to_array<NativeRule>({
    piece_rule(ActionKind::kPieceAtRequester, offers_pieces_at_requester),
    piece_rule(ActionKind::kPieceAtResponder, offers_pieces),
    piece_rule(ActionKind::kRepeatWord, offers_repeat),
    piece_rule(ActionKind::kCompleteAny, offers_pieces),
    piece_rule(ActionKind::kNoticeOutruns, offers_outrunning_notice),
    piece_rule(ActionKind::kResendWord, [](const Site& at) { return only_if(at.planned().resends, true); }),
});

}  // namespace

constinit const std::span<const NativeRule> kSrdRules = kSrdTable;

}  // namespace ringcheck::compiler

// The fabric's steps on one direction, from reading a source to returning a result.
#include "compiler/code/crash_code.h"
#include "compiler/code/native_rule.h"
#include "compiler/code/wide_code.h"

namespace ringcheck::compiler {

void DirectionCode::fetch_item(Value index) const {
  see_doorbells(codegen_, end_);
  const Value source = source_of(index);
  const Value value = local_memory().read(state_.sources, source);
  for_wide_word(codegen_, state_.sources, source,
                [&](const WideCode& wide, uint32_t array) { wide.doubt_blank(array, value); });
  state_.items.set(code_, index, Part::kValue, value);
  state_.items.set(code_, index, Part::kKind, state_.item_kinds.code(Item::kWord));
}

Value DirectionCode::first_untransmitted() const {
  const Value size = state_.items.size(code_);
  if (!plan_.fences && !state_.item_kinds.has(Item::kSource)) {
    return size;
  }
  const Cell first = code_.cell(size);
  code_.for_range(placing(), size, [&](Value index) {
    const Value waits = item(index, Part::kFence) || item_is(index, Item::kSource);
    first.set(select(waits && index < first.get(), index, first.get()));
  });
  return first.get();
}

void DirectionCode::fetch(Value choice) {
  code_.leave_if(answered() || (queue_pair_.placement == Placement::kWord ? choice : 0), kNoMoreChoices);
  const Cell skipped = code_.cell(0);
  code_.for_range(first_untransmitted(), state_.items.size(code_), [&](Value index) {
    code_.leave_if(item(index, Part::kFence), kNoMoreChoices);
    code_.when(item_is(index, Item::kSource), [&] {
      code_.when(skipped.get() == choice, [&] {
        fetch_item(index);
        note_late_transmission();
        code_.leave(kTaken);
      });
      skipped.set(skipped.get() + 1);
    });
    code_.leave_if(item(index, Part::kLast), kNoMoreChoices);
  });
  code_.leave(kNoMoreChoices);
}

// A late or forestalled packet has no request left to tell.
void DirectionCode::note_accepted() const {
  const Value is_forestalled = state_.forestalled.get(code_) != 0;
  state_.accepted.add(code_, !error() && !is_forestalled);
  state_.forestalled.add(code_, 0 - (!error() && is_forestalled));
}

void DirectionCode::accept_probe(Value at) const {
  state_.items.remove(code_, at);
  code_.leave_if(error(), 1);
  code_.for_range(state_.accepted.get(code_), state_.requests.size(code_), [&](Value index) {
    state_.requests.set(code_, index, Part::kAhead, at);
    remote_memory().note_queue(index);
    state_.accepted.add(code_, 1);
    code_.leave_if(due(index, Part::kLast), 1);
  });
}

Value DirectionCode::count_placing(Item kind) const {
  const Cell count = code_.cell(0);
  code_.for_range(0, placing(), [&](Value index) { count.set(count.get() + item_is(index, kind)); });
  return count.get();
}

void DirectionCode::accept() {
  const Value at = placing();
  code_.leave_if(!has_packets() || (!plan_.drops_packets && is_refused()) || item(at, Part::kFence) ||
                     runs_on_accept(at) || item_is(at, Item::kSource),
                 0);
  code_.leave_if(item_has_wrong_key(state_.items, at), 0);
  const Value revoked = select(item_is(at, Item::kNotice), item(at, Part::kRegion), 0);
  code_.when(state_.orphans.total_bits() != 0 && error() && item_is(at, Item::kProbe),
             [&] { add_orphan(state_.items, at, atomics_to_run() + 1); });
  clear_grant(state_.items, at);
  see_earlier_doorbells(state_.items, at);
  code_.when(item_is(at, Item::kProbe), [&] { accept_probe(at); });
  code_.when(plan_.defers_atomics ? item_is_atomic(at) : 0, [&] { accept_atomic(at); });
  const auto wait_if = [&](Value full, Points::Queue queue) {
    code_.when(full, [&] {
      code_.reach(codegen_.program.points.full(end_ / 2, queue));
      code_.leave(0);
    });
  };
  const Value immediate =
      state_.item_kinds.has(Item::kImmediate) ? item_is(at + !item(at, Part::kLast), Item::kImmediate) : 0;
  code_.when(item_is(at, Item::kNotice) || immediate, [&] {
    code_.leave_if(pool_is_empty(), 0);
    wait_if(notices_fill_their_places(), codegen_.program.queue_of_notices_from(end_));
    code_.when(codegen_.plan.usage.ends[end_].posts_revocations() ? revoked : 0,
               [&] { revoke_for(revoked); });
    // With a pool, an accept is a step of its own, so one that fails after this leaves no state.
    take_receive();
  });
  const auto raise_early = [&](Value index) {
    state_.notices.push(code_, {{Part::kValue, item(index, Part::kValue)}});
    state_.delayed.add(code_, plan_.late_notices);
    state_.items.remove(code_, index);
  };
  code_.when(queue_pair_.early_notice && item_is(at, Item::kNotice), [&] {
    raise_early(at);
    note_accepted();
    code_.leave(1);
  });
  const Value updates = plan_.defers_atomics ? has_update() : 0;  // Execute needs no place.
  const Value requests = state_.has_long_requests ? state_.placing_requests.get(code_) : at;
  wait_if(plan_.word_places == 0
              ? requests - updates >= queue_pair_.unplaced
              : !item_is(at, Item::kNotice) && count_placing(Item::kWord) >= plan_.word_places,
          Points::kPlacementQueue);
  const Cell last = code_.cell(item(at, Part::kLast));
  code_.when(immediate, [&] {
    if (queue_pair_.early_notice) {
      raise_early(at + 1);
      state_.items.set(code_, at, Part::kLast, 1);
    } else {
      state_.items.set(code_, at + 1, Part::kKind, state_.item_kinds.code(Item::kNotice));
      state_.placing.add(code_, 1);
    }
    last.set(1);
  });
  code_.when(plan_.word_places, [&] { state_.items.set(code_, at, Part::kLast, 1); });
  state_.placing.add(code_, 1);
  code_.when(state_.has_long_requests ? last.get() : 1, [&] {
    state_.placing_requests.add(code_, 1);
    note_accepted();
  });
  code_.leave(1);
}

Value DirectionCode::try_accept(bool is_alone) {
  const bool counts = state_.displaced.total_bits() != 0;
  const Cell is_probe = code_.cell(0);
  code_.when(counts ? has_packets() : 0, [&] { is_probe.set(item_is(placing(), Item::kProbe)); });
  const Queue::Entry packet =
      strays().copies == 0 ? Queue::Entry() : copy_of(select(has_packets(), placing(), 0));
  const Value taken = call(Routine::kAccept, 0, [&] { accept(); });
  code_.when(counts ? taken : 0, [&] {
    count_sequence_number(!is_probe.get());
    leave_copy(packet);
    if (!is_alone) blur_fits(StaleFit::kEarly);
  });
  code_.when(plan_.mixes_connections ? taken : 0, [&] { pass_earlier_connections(); });
  drop_marks();
  return taken;
}

Value DirectionCode::item_is_atomic(Value index) const {
  Value found = 0;
  for (const Verb verb : kVerbs) {
    found = found || item_is(index, atomic_item(verb));
  }
  return found;
}

// Whether that item, if it has this verb, updates a word that holds `old`, and to what.
std::pair<Value, Value> DirectionCode::update_of(Value at, Verb verb, Value old) const {
  const Value operand = item(at, Part::kValue);
  // clang-format off
  switch (verb) {
    case Verb::kFetchAdd: return {1, old + operand};
    case Verb::kCompareSwap: return {old == item(at, Part::kExpected), operand};
    case Verb::kWrite: case Verb::kWriteFrom: case Verb::kRead: case Verb::kFlush: case Verb::kSend: break;
  }
  // clang-format on
  return {0, 0};
}

Value DirectionCode::has_placed_all() const { return first_of_connection(placing()) == placing(); }

Value DirectionCode::has_update() const {
  if (!state_.item_kinds.has(Item::kUpdate)) return 0;
  return plan_.mixes_connections ? count_placing(Item::kUpdate) != 0
                                 : placing() != 0 && item_is(0, Item::kUpdate);
}

Value DirectionCode::update_waits() const {
  Value waits = 0;
  const Program& program = codegen_.program;
  for (EndId other = 0; other < program.ends(); ++other) {
    if (same_adapter(program, peer_of(other), peer_of(end_))) {
      const DirectionCode neighbour(codegen_, other);
      waits = waits || neighbour.has_update();
    }
  }
  return waits;
}

// That item is an atomic. It becomes its update, if it has one. Gives the word's old value.
Value DirectionCode::run_item(Value at) const {
  const Program& program = codegen_.program;
  const Value address = item(at, Part::kAddress);
  see_earlier_doorbells(state_.items, at);
  see_doorbells(codegen_, peer_of(end_));
  const Value old = remote_memory().read(state_.targets, address);
  code_.when(item_is(at, atomic_item(Verb::kCompareSwap)),
             [&] { doubt_equality(codegen_, state_.targets, address, old, item(at, Part::kExpected)); });
  Value updates = 0;
  Value update = 0;
  for (const Verb verb : kVerbs) {
    const auto [applies, value] = update_of(at, verb, old);
    updates = updates || (item_is(at, atomic_item(verb)) && applies);
    update = select(item_is(at, atomic_item(verb)), value, update);
  }
  const auto queue_update = [&](uint32_t array, Value /*index*/) {
    state_.items.replace(
        code_, at,
        {{Part::kKind, state_.item_kinds.code(Item::kUpdate)},
         {Part::kLast, 1},
         {Part::kAddress, address},
         {Part::kAwaited, item(at, Part::kAwaited)},
         {Part::kValue, codegen_.fit(update, Range(INT64_MIN, INT64_MAX), program.arrays[array].type)}});
    state_.placing.add(code_, 1);
    state_.placing_requests.add(code_, 1);
  };
  code_.when(
      updates, [&] { codegen_.for_word(state_.targets, address, queue_update); },
      [&] { state_.items.remove(code_, at); });
  return old;
}

void DirectionCode::run_atomic() {
  const Value at = first_of_connection(placing());
  code_.leave_if(!has_packets() || !item_is_atomic(at) || item(at, Part::kFence) || is_refused() ||
                     update_waits() || item_has_wrong_key(state_.items, at),
                 kNotEnabled);
  count_sequence_number(1);
  leave_copy(copy_of(at));
  blur_fits(StaleFit::kEarly);
  const Value old = run_item(at);
  code_.when(!error(), [&] {
    const Value index = state_.accepted.get(code_);
    code_.when(due_is(index, Due::kResult), [&] { state_.requests.set(code_, index, Part::kValue, old); });
  });
  note_accepted();
  drop_marks();
  code_.leave(wake_on_accept());
}

void DirectionCode::remove_item(Value index) {
  const Value leads =
      plan_.mixes_connections && plan_.defers_atomics ? first_of_connection(index) == index : 0;
  if (state_.has_long_requests) {
    code_.when(item(index, Part::kLast), [&] {
      const Value before = select(index > 0, index - 1, 0);
      code_.when(
          index > 0 && !item(before, Part::kLast), [&] { state_.items.set(code_, before, Part::kLast, 1); },
          [&] { state_.placing_requests.add(code_, -1); });
    });
  }
  code_.when(index > 0 && item(index, Part::kEndsConnection),
             [&] { state_.items.set(code_, index - 1, Part::kEndsConnection, 1); });
  state_.items.remove(code_, index);
  state_.placing.add(code_, -1);
  for (const auto& [thread, waiting] : state_.settles) {
    waiting.add(code_, 0 - (index < waiting.get(code_)));
  }
  code_.for_range(0, state_.pieces.range(Part::kAhead).bits() == 0 ? 0 : pieces(), [&](Value each) {
    state_.pieces.set(code_, each, Part::kAhead,
                      piece(each, Part::kAhead) - (index < piece(each, Part::kAhead)));
  });
  code_.for_range(0, unexecuted(), [&](Value atomic) {
    for (const Part part : {Part::kAhead, Part::kPlaces}) {
      const Value count = state_.unexecuted.get(code_, atomic, part);
      state_.unexecuted.set(code_, atomic, part,
                            select(leads && count == index + 1, 0, count - (index < count)));
    }
  });
  if (state_.item_kinds.has(Item::kProbe)) {
    code_.for_range(0, state_.accepted.get(code_), [&](Value request) {
      const Value ahead = due(request, Part::kAhead);
      state_.requests.set(code_, request, Part::kAhead, ahead - (index < ahead));
    });
  }
  pass_earlier_connections();
}

Value DirectionCode::next_notice() const {
  const Value first = first_of_connection(placing());
  const Value is_there = first < placing();
  const Value is_notice = item_is(plan_.mixes_connections ? select(is_there, first, 0) : 0, Item::kNotice);
  return select(is_there && is_notice, first, -1);
}

void DirectionCode::move_notice(Value index) {
  if (!plan_.mixes_connections) index = 0;
  state_.notices.push(code_, {{Part::kValue, item(index, Part::kValue)}});
  if (plan_.late_notices) {
    delay_notice(index);
  }
  remove_leading_item(index);
}

// The first of its connection.
void DirectionCode::remove_leading_item(Value index) {
  call(Routine::kRemoveItem, index, [&] { remove_item(plan_.mixes_connections ? code_.argument() : 0); });
}

void DirectionCode::place(Value index) {
  code_.leave_if(placing() <= index, kNoMoreChoices);
  const bool passes_notices = queue_pair_.words_pass_notices();
  const Value first = first_of_connection(index);
  code_.leave_if(passes_notices && index != first && item_is(index, Item::kNotice), kTryNextChoice);
  code_.for_range(first, index, [&](Value earlier) {
    const Value passed = item_is(earlier, Item::kWord) || (passes_notices && item_is(earlier, Item::kNotice));
    const Value ordered = queue_pair_.placement == Placement::kAny
                              ? 0
                              : queue_pair_.placement == Placement::kWord || item(earlier, Part::kLast);
    code_.leave_if(ordered || !passed || !item_is(index, Item::kWord),
                   plan_.mixes_connections ? kTryNextChoice : kNoMoreChoices);
  });
  place_item(index);
}

void DirectionCode::place_item(Value index) {
  const int64_t wakes = wake_on_accept();
  code_.when((index.is(0) || plan_.mixes_connections) && item_is(index, Item::kNotice), [&] {
    move_notice(index);
    code_.leave(wakes);
  });
  // Any other word was made to fit when it was posted, or when its atomic ran.
  Range unfitted;
  for (const uint32_t source : state_.sources.arrays()) {
    unfitted.include(codegen_.program.arrays[source].type.low, codegen_.program.arrays[source].type.high);
  }
  codegen_.for_word(state_.targets, item(index, Part::kAddress), [&](uint32_t array, Value word) {
    const Array& target = codegen_.program.arrays[array];
    const Value value = item(index, Part::kValue);
    const Value fitted = unfitted.empty ? value : codegen_.fit(value, unfitted, target.type);
    remote_memory().write(array, word, fitted, item(index, Part::kStrict));
    code_.when(target.persistent, [&] {
      const Value is_earlier = index < first_of_connection(placing());
      code_.when(!is_earlier, [&] { note_unflushed(codegen_, end_, array, word); });
    });
    code_.for_range(
        0, target.device && plan_.reads_device ? state_.accepted.get(code_) : 0, [&](Value request) {
          code_.when(index < due(request, Part::kAhead), [&] { remote_memory().note_queue(request); });
        });
  });
  remove_item(index);
  code_.leave(wakes);
}

void DirectionCode::finish_serving(Value index) const {
  state_.requests.set(code_, index, Part::kKind,
                      state_.due_kinds.code(plan_.fences ? Due::kReply : Due::kNothing));
}

// A flush that covers a range waits for the words, updates and atomics in that range, and for nothing else.
Value DirectionCode::is_held_up(Value index) const {
  const Value ahead = due(index, Part::kAhead);
  if (!plan_.flushes_ranges) {
    return ahead;
  }
  const Value first = due(index, Part::kExpected);
  const Value words = due(index, Part::kPlaces);
  const Cell waits = code_.cell(words == 0 && ahead != 0);
  if (state_.targets.arrays().empty()) {
    return waits.get();
  }
  const auto wait_if_covered = [&](Value address) {
    codegen_.for_word(state_.targets, address, [&](uint32_t array, Value word) {
      waits.set(waits.get() || below(word + codegen_.program.arrays[array].first - first, words));
    });
  };
  const Value own = first_of_connection(placing());
  code_.for_range(0, select(ahead < placing(), ahead, placing()), [&](Value each) {
    code_.when(each >= own && !item_is(each, Item::kNotice),
               [&] { wait_if_covered(item(each, Part::kAddress)); });
  });
  const Cell earlier = code_.cell(0);
  code_.for_range(0, plan_.defers_atomics ? index : 0, [&](Value request) {
    earlier.set(earlier.get() + (due_is(request, Due::kExecute) || due_is(request, Due::kExecuteOnly)));
  });
  code_.for_range(0, unexecuted(), [&](Value atomic) {
    code_.when(earlier.get() != 0 && !state_.unexecuted.get(code_, atomic, Part::kStale), [&] {
      wait_if_covered(state_.unexecuted.get(code_, atomic, Part::kAddress));
      earlier.set(earlier.get() - 1);
    });
  });
  return waits.get();
}

void DirectionCode::sample(Value choice) {
  code_.leave_if(is_refused(), kNoMoreChoices);
  const Cell skipped = code_.cell(0);
  const auto sample_at = [&](Value index) {
    code_.leave_if(state_.accepted.get(code_) <= index, kNoMoreChoices);
    // Without ranges, a later request waits for no less.
    code_.leave_if(is_held_up(index), plan_.flushes_ranges ? kTryNextChoice : kNoMoreChoices);
    code_.leave_if(has_wrong_key(state_.requests, index), kTryNextChoice);
    clear_grant(state_.requests, index);
    code_.leave_if(due(index, Part::kDeviceAhead), kTryNextChoice);
    code_.when(due_is(index, Due::kFlush), [&] {
      code_.when(due(index, Part::kPersists), [&] { flush_to_media(codegen_, end_, index); });
      for (const Part part : {Part::kAhead, Part::kExpected, Part::kPlaces, Part::kPersists}) {
        state_.requests.set(code_, index, part, 0);
      }
      finish_serving(index);
    });
    code_.when(due_is(index, Due::kSample), [&] {
      see_doorbells(codegen_, peer_of(end_));
      state_.requests.set(code_, index, Part::kValue,
                          remote_memory().read(state_.sampled, due(index, Part::kAddress)));
      state_.requests.set(code_, index, Part::kAddress, 0);
      state_.requests.set(code_, index, Part::kKind, state_.due_kinds.code(Due::kResult));
    });
    code_.leave(wake_on_accept());
  };
  code_.for_range(0, state_.requests.size(code_), [&](Value index) {
    code_.when(due_is(index, Due::kFlush) || due_is(index, Due::kSample), [&] {
      code_.when(skipped.get() == choice, [&] { sample_at(index); });
      skipped.set(skipped.get() + 1);
    });
  });
  code_.leave(kNoMoreChoices);
}

void DirectionCode::acknowledge_oldest() const {
  code_.when(
      due(0, Part::kSignaled), [&] { complete(due(0, Part::kId)); },
      [&] {
        // The count of places is blanked with dead completions, though a failed request may yet succeed.
        const Value freed = plan_.late_successes ? state_.places.get(code_) != 0 : 1;
        queue_pair_.holds_places() ? state_.unsignaled.add(code_, 1) : state_.places.add(code_, 0 - freed);
      });
  state_.requests.remove(code_, 0);
  state_.accepted.add(code_, -1);
  if (plan_.late_successes) {
    state_.sending.add(code_, 0 - (sending() != 0));
    code_.when(state_.silent.get(code_), [&] { fall_silent(); });  // That may have been its last request.
  }
}

Value DirectionCode::try_acknowledge() {
  return call(Routine::kAcknowledge, 0, [&] {
    code_.leave_if(state_.accepted.get(code_) == 0 || !due_is(0, Due::kNothing), 0);
    code_.leave_if(has_too_many_datagrams(), 0);
    see_earlier_doorbells(state_.requests, 0);
    acknowledge_oldest();
    code_.leave(1);
  });
}

void DirectionCode::return_result(Value choice) {
  code_.leave_if(state_.accepted.get(code_) == 0, kNoMoreChoices);
  code_.leave_if(plan_.lands_early ? !due_is(0, Due::kReply) : 0, kNoMoreChoices);
  const Cell words = code_.cell(0);
  code_.repeat_while(
      [&] {
        const Value index = words.get();
        code_.leave_if(!due_is(index, Due::kResult) && !due_is(index, Due::kReply), kNoMoreChoices);
        words.set(index + 1);
        return !due(index, Part::kLast);
      },
      [] {});
  code_.leave_if(choice >= words.get(), kNoMoreChoices);
  code_.when(due_is(choice, Due::kResult), [&] { write_result(choice); });
  code_.when(
      words.get() == 1,
      [&] {
        acknowledge_oldest();
        state_.answered.add(code_, 0 - (answered() != 0));
        code_.for_range(0, plan_.fences ? state_.items.size(code_) : 0, [&](Value index) {
          const Value fenced_by = item(index, Part::kFence);
          state_.items.set(code_, index, Part::kFence, fenced_by - (fenced_by != 0));
        });
        if (plan_.fences) note_late_transmission();
      },
      [&] {
        state_.requests.remove(code_, choice);
        state_.requests.set(code_, words.get() - 2, Part::kLast, 1);
        state_.accepted.add(code_, -1);
      });
  code_.leave(wake_on_accept() | wake_senders());
}

void DirectionCode::answer() {
  const Value held = first_untransmitted();
  code_.leave_if(held == state_.items.size(code_), kNotEnabled);
  code_.leave_if(item_is(held, Item::kSource), kNotEnabled);
  const Value replies = item(held, Part::kFence);
  const Cell seen = code_.cell(0);
  code_.for_range(0, state_.requests.size(code_), [&](Value index) {
    code_.when(seen.get() < replies && !due_is(index, Due::kNothing), [&] {
      const Value served = due_is(index, Due::kResult) || due_is(index, Due::kReply);
      code_.leave_if(!served || index >= state_.accepted.get(code_), kNotEnabled);
      seen.set(seen.get() + due(index, Part::kLast));
    });
  });
  state_.answered.set(code_, replies);
  code_.for_range(held, state_.items.size(code_), [&](Value index) {
    code_.when(item(index, Part::kFence) == replies,
               [&] { state_.items.set(code_, index, Part::kFence, 0); });
  });
  note_late_transmission();
  code_.leave(wake_on_accept());
}

void DirectionCode::take_eager_steps() {
  const Cell wakes = code_.cell(0);
  const Cell again = code_.cell(1);
  const auto took = [&](int64_t woken) {
    wakes.set(wakes.get() | woken);
    again.set(1);
  };
  const auto take_one_of_each = [&] {
    again.set(0);
    if (plan_.eager) {
      code_.when(try_accept(), [&] { took(queue_pair_.early_notice ? wake_receivers() : 0); });
      code_.for_range(0, state_.due_kinds.has(Due::kFlush) ? state_.accepted.get(code_) : 0,
                      [&](Value index) {
                        code_.when(due_is(index, Due::kFlush) && !due(index, Part::kAhead),
                                   [&] { finish_serving(index); });
                      });
      code_.when(try_acknowledge(), [&] { took(wake_senders()); });
    }
    const Value notice = next_notice();
    code_.when(moves_notices() && notice >= 0, [&] {
      move_notice(notice);
      took(wake_receivers());
    });
  };
  code_.repeat_while([&] { return again.get(); }, take_one_of_each);
  code_.leave(wakes.get());
}

// The rules.

namespace {

Offered offers_fetch(const Site& at) {
  return only_if(at.state().item_kinds.has(Item::kSource),
                 at.queue_pair().placement != Placement::kWord && at.posts_long(has_source, 2));
}

Offered offers_place(const Site& at) {
  const Placement order = at.queue_pair().placement;
  return only_if(
      true, at.queue_pair().has_pieces() || at.planned().mixes_connections ||
                (order != Placement::kWord && at.posts_long(is_write, order == Placement::kAny ? 1 : 2)));
}

Offered offers_sample(const Site& at) {
  const KindCodes<Due>& dues = at.state().due_kinds;
  return only_if(dues.has(Due::kSample) || (!at.planned().eager && dues.has(Due::kFlush)), true);
}

Offered offers_return(const Site& at) {
  const KindCodes<Due>& dues = at.state().due_kinds;
  return at.planned().lands_early
             ? only_if(dues.has(Due::kReply))
             : only_if(dues.has(Due::kResult) || dues.has(Due::kReply), at.posts_long(is_read, 2));
}

void fire_accept(const Writing& at, Value /*choice*/) {
  at.code.leave(select(at.direction().try_accept(), at.direction().wake_on_accept(), kNotEnabled));
}

void fire_place(const Writing& at, Value choice) {
  if (at.queue_pair().has_pieces()) {
    return at.direction().place_any(choice & (kByIndex - 1));
  }
  at.planned().word_places == 0 ? at.direction().place(choice) : at.direction().place_unordered(choice);
}

void fire_acknowledge(const Writing& at, Value /*choice*/) {
  DirectionCode& direction = at.direction();
  at.code.leave(select(direction.try_acknowledge(), direction.wake_on_accept() | direction.wake_senders(),
                       kNotEnabled));
}

constexpr auto kRequestTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kFetch,
     .exists = offers_fetch,
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire = [](const Writing& at, Value choice) { at.direction().fetch(choice); },
     .is_pulled = true},
    {.kind = ActionKind::kAnswer,
     .exists = [](const Site& at) { return only_if(at.planned().fences); },
     .may_be_enabled =
         [](const Writing& at) {
           return at.direction().has_packets() && at.state().accepted.get(at.code) != 0;
         },
     .fire = [](const Writing& at, Value) { at.direction().answer(); },
     .is_pulled = true},
    {.kind = ActionKind::kAccept,
     .exists = [](const Site& at) { return only_if(!at.planned().eager); },
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire = fire_accept,
     .is_pulled = true},
    {.kind = ActionKind::kAtomic,
     .exists =
         [](const Site& at) {
           return only_if(at.state().item_kinds.has(Item::kUpdate) && at.queue_pair().ordered_atomics);
         },
     .may_be_enabled =
         [](const Writing& at) {
           return at.direction().has_placed_all() && at.direction().has_packets() &&
                  at.direction().item_is_atomic(at.direction().placing());
         },
     .fire = [](const Writing& at, Value) { at.direction().run_atomic(); },
     .is_pulled = true},
    {.kind = ActionKind::kPlace,
     .exists = offers_place,
     .may_be_enabled = [](const Writing& at) { return at.direction().placing() > at.action.choice; },
     .fire = fire_place,
     .is_pulled = true,
     .reorders_placement = true},
    {.kind = ActionKind::kSample,
     .exists = offers_sample,
     .may_be_enabled = [](const Writing& at) { return at.state().requests.size(at.code) > at.action.choice; },
     .fire = [](const Writing& at, Value choice) { at.direction().sample(choice); },
     .is_pulled = true},
    {.kind = ActionKind::kAcknowledge,
     .exists = [](const Site& at) { return only_if(!at.planned().eager); },
     .may_be_enabled =
         [](const Writing& at) { return at.direction().has_requests() || at.direction().served() != 0; },
     .fire = fire_acknowledge,
     .is_pulled = true},
    {.kind = ActionKind::kReturn,
     .exists = offers_return,
     .may_be_enabled = [](const Writing& at) { return at.state().accepted.get(at.code) > at.action.choice; },
     .fire = [](const Writing& at, Value choice) { at.direction().return_result(choice); },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kRequestRules = kRequestTable;

}  // namespace ringcheck::compiler

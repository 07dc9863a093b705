// Atomics under `atomics = any`. Accepting one sets it aside, so that it holds up nothing. Running it puts
// its update ahead of all that its connection has in the placement queue, which is why it does not matter
// what was accepted meanwhile. One that has outlived its connection has kEndsConnection, and in kPlaces where
// the items of that connection end. If none is left, its update is a connection by itself.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {
namespace {

Queue::Entry atomic_at(Emitter& code, const Queue& queue, Value index, Part extra, Value value) {
  Queue::Entry entry = {{extra, value}};
  for (const Part part : {Part::kKind, Part::kAddress, Part::kValue, Part::kExpected, Part::kAwaited}) {
    entry.emplace_back(part, queue.get(code, index, part));
  }
  return entry;
}

}  // namespace

void DirectionCode::accept_atomic(Value at) const {
  const bool outlive_requests = codegen_.plan.usage.ends[end_].resets() || strays().copies != 0;
  code_.when(outlive_requests && unexecuted() >= queue_pair_.most_unexecuted(), [&] {
    code_.reach(codegen_.program.points.full(end_ / 2, Points::kStaleRequests));
    code_.leave(0);
  });
  const Cell ahead = code_.cell(0);
  code_.for_range(0, plan_.atomics_pass ? at : 0, [&](Value index) {
    const Value passes =
        item_is(index, Item::kWord) || (queue_pair_.words_pass_notices() && item_is(index, Item::kNotice));
    ahead.set(select(passes, ahead.get(), index + 1));
  });
  const Value awaited = plan_.atomics_pass ? select(item(at, Part::kStrict), at, ahead.get()) : at;
  state_.unexecuted.push(code_, atomic_at(code_, state_.items, at, Part::kAhead, awaited));
  state_.items.remove(code_, at);
  note_accepted();
  code_.leave(1);
}

void DirectionCode::execute(Value index) {
  const Queue& atomics = state_.unexecuted;
  code_.leave_if(unexecuted() <= index, kNoMoreChoices);
  code_.leave_if(update_waits(), kNoMoreChoices);
  code_.leave_if(atomics.get(code_, index, Part::kAhead),
                 plan_.atomics_pass || plan_.mixes_connections ? kTryNextChoice : kNoMoreChoices);
  const Value items = placing();
  const Value live = select(atomics.get(code_, index, Part::kStale), -1, index - stale_atomics_before(index));
  const Value parted = atomics.get(code_, index, Part::kEndsConnection);
  const Value own_end = atomics.get(code_, index, Part::kPlaces);
  const Value at =
      plan_.mixes_connections ? first_of_connection(select(parted, own_end - (own_end != 0), items)) : 0;
  state_.items.insert(code_, at, atomic_at(code_, atomics, index, Part::kLast, 1));
  advance_orphans(index);
  atomics.remove(code_, index);
  state_.abandoned.add(code_, 0 - (index < abandoned()));
  const Value old = run_item(at);
  const Value updates = placing() - items;
  code_.when(updates && parted && !own_end, [&] { state_.items.set(code_, at, Part::kEndsConnection, 1); });
  const auto with_update = [&](Value ahead, Value must_wait) {
    return select(updates && (must_wait || ahead > at), select(ahead > at, ahead, at) + 1, ahead);
  };

  const Cell passed = code_.cell(0);
  code_.for_range(0, state_.accepted.get(code_), [&](Value request) {
    code_.when(due_is(request, Due::kFlush) || due_is(request, Due::kSample), [&] {
      const Value is_later = codegen_.program.old.updates_hold_all_reads ? 1 : passed.get() > live;
      state_.requests.set(code_, request, Part::kAhead,
                          with_update(due(request, Part::kAhead), !parted && is_later));
    });
    const Value returns = due_is(request, Due::kExecute);
    const Value waits = returns || due_is(request, Due::kExecuteOnly);
    const Value chosen = waits && passed.get() == live;
    passed.set(passed.get() + waits);
    code_.when(chosen && due_is(request, Due::kExecuteOnly), [&] { finish_serving(request); });
    code_.when(chosen && returns, [&] {
      state_.requests.set(code_, request, Part::kValue, old);
      state_.requests.set(code_, request, Part::kKind, state_.due_kinds.code(Due::kResult));
    });
  });
  code_.for_range(0, unexecuted(), [&](Value other) {
    const Value must_wait = !parted && !atomics.get(code_, other, Part::kEndsConnection);
    atomics.set(code_, other, Part::kAhead, with_update(atomics.get(code_, other, Part::kAhead), must_wait));
    atomics.set(code_, other, Part::kPlaces, with_update(atomics.get(code_, other, Part::kPlaces), 0));
  });
  for (const auto& [thread, waiting] : state_.settles) {
    const Column& awaited = state_.settle_atomics.at(thread);
    const Value noted = index < awaited.get(code_);
    awaited.add(code_, 0 - noted);
    waiting.set(code_, with_update(waiting.get(code_), noted));
  }
  code_.leave(wake_on_accept());
}

void DirectionCode::abandon_atomics() const {
  code_.for_range(0, unexecuted(),
                  [&](Value index) { state_.unexecuted.set(code_, index, Part::kStale, 1); });
  state_.abandoned.set(code_, unexecuted());
}

void DirectionCode::drop_atomics() const {
  const Value dropped = abandoned();
  code_.for_range(0, dropped, [&](Value /*index*/) { state_.unexecuted.remove(code_, 0); });
  state_.abandoned.set(code_, 0);
  for (const auto& [thread, awaited] : state_.settle_atomics) {
    awaited.set(code_, select(awaited.get(code_) < dropped, 0, awaited.get(code_) - dropped));
  }
}

// The rules.

namespace {

constexpr auto kExecuteTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kExecute,
     .exists = [](const Site& at) { return only_if(at.planned().defers_atomics, true); },
     .may_be_enabled = [](const Writing& at) { return at.direction().unexecuted() > at.action.choice; },
     .fire = [](const Writing& at, Value choice) { at.direction().execute(choice); },
     .is_pulled = true},
    {.kind = ActionKind::kDropAtomics,
     .exists = [](const Site& at) { return only_if(at.state().abandoned.total_bits() != 0); },
     .may_be_enabled = [](const Writing& at) { return at.direction().abandoned(); },
     .fire =
         [](const Writing& at, Value) {
           at.direction().drop_atomics();
           at.code.leave(at.direction().wake_on_accept());
         },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kExecuteRules = kExecuteTable;

}  // namespace ringcheck::compiler

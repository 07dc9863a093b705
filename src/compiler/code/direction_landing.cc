// Results and notices under `landing = any`. A word of a result that has landed leaves `requests`, except
// that a request keeps one entry until it is acknowledged. A delayed notice already lies in `notices`.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {

void DirectionCode::write_result(Value index) const {
  codegen_.for_word(state_.results, due(index, Part::kLocal), [&](uint32_t array, Value word) {
    const Value result = codegen_.fit(due(index, Part::kValue), state_.requests.range(Part::kValue),
                                      codegen_.program.arrays[array].type);
    local_memory().write(array, word, result, 0);
  });
}

void DirectionCode::land(Value choice) const {
  const Cell skipped = code_.cell(0);
  const Cell first = code_.cell(0);  // Of the request in hand.
  const auto land_at = [&](Value index) {
    write_result(index);
    const Value must_fail = has_failed_requests() && index >= served();
    const Value last = due(index, Part::kLast);
    code_.when(
        last && index == first.get(),
        [&] {
          for (const Part part : {Part::kValue, Part::kLocal}) {
            state_.requests.set(code_, index, part, state_.requests.low(part));
          }
          code_.when(
              must_fail,
              [&] { state_.requests.replace(code_, index, failed_request(due(index, Part::kId))); },
              [&] { finish_serving(index); });
        },
        [&] {
          state_.requests.remove(code_, index);
          code_.when(last, [&] { state_.requests.set(code_, index - 1, Part::kLast, 1); });
          state_.accepted.add(code_, 0 - !must_fail);
        });
    code_.leave(wake_on_accept());
  };
  code_.for_range(0, entries_that_may_land(), [&](Value index) {
    code_.when(due_is(index, Due::kResult), [&] {
      code_.when(skipped.get() == choice, [&] { land_at(index); });
      skipped.set(skipped.get() + 1);
    });
    const Value last = due(index, Part::kLast);
    const Value awaited =
        !due_is(index, Due::kNothing) && !due_is(index, Due::kReply) && !due_is(index, Due::kFlush);
    code_.leave_if(queue_pair_.placement == Placement::kAny ? 0 : last && awaited, kNoMoreChoices);
    first.set(select(last, index + 1, first.get()));
  });
  code_.leave(kNoMoreChoices);
}

// That item has just been copied to `notices`.
void DirectionCode::delay_notice(Value index) const {
  state_.delayed.add(code_, 1);
  for (const auto& [thread, waiting] : state_.settle_notices) {
    waiting.set(code_, select(state_.settles.at(thread).get(code_) > index, delayed(), waiting.get(code_)));
  }
}

void DirectionCode::raise() const {
  const Queue& revocations = state_.revocations;
  const Value size = revocations.size(code_);
  code_.leave_if(size != 0 && revocations.get(code_, 0, Part::kAhead) == 0, kNotEnabled);
  code_.for_range(0, size, [&](Value index) {
    revocations.set(code_, index, Part::kAhead, revocations.get(code_, index, Part::kAhead) - 1);
  });
  state_.delayed.add(code_, -1);
  for (const auto& [thread, waiting] : state_.settle_notices) {
    waiting.add(code_, 0 - (waiting.get(code_) != 0));
  }
  code_.leave(wake_receivers());
}

void DirectionCode::drop_delayed_notices() const {
  if (plan_.late_notices) {
    state_.notices.truncate(code_, state_.notices.size(code_) - delayed());
    state_.delayed.set(code_, 0);
    state_.revocations.truncate(code_, 0);
    for (const auto& [thread, waiting] : state_.settle_notices) {
      waiting.set(code_, 0);
    }
  }
}

// A send that revokes is being accepted. `region` counts from 1, as an item holds it.
void DirectionCode::revoke_for(Value region) const {
  if (state_.revocations.capacity() != 0) {
    return state_.revocations.push(
        code_, {{Part::kRegion, region}, {Part::kAhead, delayed() + count_placing(Item::kNotice)}});
  }
  for (int64_t each = 0; each < state_.items.range(Part::kRegion).high; ++each) {
    code_.when(region == each + 1, [&] { change_key(codegen_, each); });
  }
}

void DirectionCode::invalidate() const {
  for (int64_t each = 0; each < state_.revocations.range(Part::kRegion).high; ++each) {
    code_.when(state_.revocations.get(code_, 0, Part::kRegion) == each + 1,
               [&] { change_key(codegen_, each); });
  }
  state_.revocations.remove(code_, 0);
}

// The rules.

namespace {

constexpr auto kLandingTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kLand,
     .exists = [](const Site& at) { return only_if(at.planned().lands_early, at.planned().lands_unordered); },
     .may_be_enabled =
         [](const Writing& at) { return at.direction().entries_that_may_land() > at.action.choice; },
     .fire = [](const Writing& at, Value choice) { at.direction().land(choice); },
     .is_pulled = true},
    {.kind = ActionKind::kRaise,
     .exists = [](const Site& at) { return only_if(at.planned().late_notices); },
     .may_be_enabled = [](const Writing& at) { return at.direction().delayed(); },
     .fire = [](const Writing& at, Value) { at.direction().raise(); },
     .is_pulled = true},
    {.kind = ActionKind::kInvalidate,
     .exists = [](const Site& at) { return only_if(at.state().revocations.capacity() != 0); },
     .may_be_enabled = [](const Writing& at) { return at.state().revocations.size(at.code); },
     .fire = [](const Writing& at, Value) { at.direction().invalidate(); }},
});

}  // namespace

constinit const std::span<const NativeRule> kLandingRules = kLandingTable;

}  // namespace ringcheck::compiler

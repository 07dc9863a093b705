// Writes under `arrival = any`. A word that overtakes moves to the end of the placement queue. If it was its
// request's last, it leaves a mark, so that requests still count as accepted in their order.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {

void DirectionCode::drop_marks() {
  if (plan_.word_places != 0) {
    call(Routine::kDropMarks, 0, [&] {
      code_.repeat_while([&] { return has_packets() && item_is(placing(), Item::kArrived); },
                         [&] {
                           state_.items.remove(code_, placing());
                           note_accepted();
                         });
    });
  }
}

// An end in error acknowledges nothing, so it needs neither marks nor the ends of requests that it has sent.
void DirectionCode::forget_marks() const {
  if (plan_.word_places == 0) {
    return;
  }
  const Value size = first_untransmitted();
  code_.for_range(placing(), size, [&](Value index) {
    const Value immediate = item_is(index + !item(index, Part::kLast), Item::kImmediate);
    code_.when(!immediate, [&] { state_.items.set(code_, index, Part::kLast, 1); });
  });
  code_.for_range(0, size - placing(), [&](Value from_end) {
    const Value index = size - 1 - from_end;
    code_.when(item_is(index, Item::kArrived), [&] { state_.items.remove(code_, index); });
  });
}

void DirectionCode::overtake(Value index) const {
  const Queue& items = state_.items;
  see_earlier_doorbells(items, index);
  const Queue::Entry word = {{Part::kKind, state_.item_kinds.code(Item::kWord)},
                             {Part::kLast, 1},
                             {Part::kAddress, item(index, Part::kAddress)},
                             {Part::kValue, item(index, Part::kValue)},
                             {Part::kStrict, item(index, Part::kStrict)}};
  const Value last = item(index, Part::kLast);
  code_.when(item_is(index + !last, Item::kImmediate),
             [&] { items.set(code_, index + 1, Part::kKind, state_.item_kinds.code(Item::kNotice)); });
  code_.when(
      last && !error(),
      [&] {
        items.replace(code_, index,
                      {{Part::kKind, state_.item_kinds.code(Item::kArrived)}, {Part::kLast, 1}});
      },
      [&] { items.remove(code_, index); });
  items.insert(code_, placing(), word);
  state_.placing.add(code_, 1);
}

Value DirectionCode::try_overtake(Value word) {
  const Value taken = call(Routine::kOvertake, word, [&] {
    code_.leave_if(is_refused(), 0);
    const Cell passed = code_.cell(0);
    code_.for_range(placing(), state_.items.size(code_), [&](Value index) {
      code_.leave_if(item(index, Part::kFence) || item_is(index, Item::kSource), 0);
      const Value is_word = item_is(index, Item::kWord) && !has_wrong_key(state_.items, index);
      code_.when(is_word && passed.get() == code_.argument(), [&] {
        const Value full = count_placing(Item::kWord) >= plan_.word_places;
        code_.reach_if(full, codegen_.program.points.full(end_ / 2, Points::kPlacementQueue));
        code_.leave_if(full, 0);
        count_sequence_number(index == placing());
        leave_copy(copy_of(index, false));
        blur_fits(StaleFit::kEarly);
        overtake(index);
        code_.leave(1);
      });
      passed.set(passed.get() + is_word);
    });
  });
  drop_marks();
  return taken;
}

void DirectionCode::place_unordered(Value choice) {
  if (choice.is(0)) {
    code_.leave_if(placing() == 0, kNotEnabled);
    return place_item(0);
  }
  const Cell is_held = code_.cell(item_is(0, Item::kUpdate));
  const Cell words = code_.cell(0);
  const Cell chosen = code_.cell(placing());
  code_.for_range(1, placing(), [&](Value index) {
    const Value leads = item(index - 1, Part::kEndsConnection);
    is_held.set(select(leads, item_is(index, Item::kUpdate), is_held.get()));
    const Value can_go = leads || (item_is(index, Item::kWord) && !is_held.get());
    words.set(words.get() + can_go);
    chosen.set(select(can_go && words.get() == choice, index, chosen.get()));
  });
  code_.leave_if(words.get() < choice, kNoMoreChoices);
  place_item(chosen.get());
}

// The rules.

namespace {

constexpr auto kArrivalTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kOvertake,
     .exists = [](const Site& at) { return only_if(at.planned().word_places != 0, true); },
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire =
         [](const Writing& at, Value choice) {
           at.code.leave(
               select(at.direction().try_overtake(choice), at.direction().wake_self(), kNoMoreChoices));
         },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kArrivalRules = kArrivalTable;

}  // namespace ringcheck::compiler

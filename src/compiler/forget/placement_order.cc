// Under `srd`, the order of a placement queue matters only between a notice and the words of its write, and
// across the point up to which a `settle` waits. Each place gets the least item that can be moved there.
#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

class PlacementSorter {
 public:
  PlacementSorter(const Codegen& codegen, EndId end)
      : program_(codegen.program),
        code_(codegen.code),
        direction_(codegen, end),
        state_(codegen.layout.directions[end]) {}

  void write() const {
    code_.for_range(0, direction_.placing() - 1, [&](Value place) {
      const Cell least = code_.cell(place);
      code_.for_range(place + 1, direction_.placing(), [&](Value index) {
        code_.when(is_less(index, least.get()),
                   [&] { least.set(select(can_move(index, place), index, least.get())); });
      });
      code_.when(least.get() != place, [&] {
        const Queue::Entry entry = state_.items.entry(code_, least.get());
        state_.items.remove(code_, least.get());
        state_.items.insert(code_, place, entry);
      });
    });
  }

 private:
  Value is_notice(Value index) const { return direction_.item_is(index, Item::kNotice); }

  // What the order goes by, with the address as the reference checker has it.
  std::array<Value, 4> rank(Value index) const {
    const Value own = direction_.item(index, Part::kAddress);
    const Value words = direction_.item(index, Part::kExpected);
    Value address = 0;
    for (const uint32_t array : state_.targets.arrays()) {
      const int64_t base = state_.targets.base(array);
      address = select(own >= base, own + (program_.arrays[array].first - base), address);
    }
    return {is_notice(index), select(is_notice(index) && !words, 0, address), words,
            direction_.item(index, Part::kValue)};
  }

  Value is_less(Value a, Value b) const {
    const auto of_a = rank(a);
    const auto of_b = rank(b);
    Value less = 0;
    for (size_t part = of_a.size(); part-- > 0;) {
      less = select(of_a[part] == of_b[part], less, of_a[part] < of_b[part]);
    }
    return less;
  }

  Value waits_for(Value notice, Value word) const {
    return !is_notice(word) &&
           below(direction_.item(word, Part::kAddress) - direction_.item(notice, Part::kAddress),
                 direction_.item(notice, Part::kExpected));
  }

  Value can_move(Value index, Value place) const {
    const Cell can = code_.cell(1);
    for (const auto& [thread, waiting] : state_.settles) {
      can.set(can.get() && (waiting.get(code_) <= place || waiting.get(code_) > index));
    }
    code_.for_range(place, index, [&](Value passed) {
      can.set(can.get() && !waits_for(index, passed) && !waits_for(passed, index));
    });
    return can.get();
  }

  const Program& program_;
  Emitter& code_;
  const DirectionCode direction_;
  const DirectionLayout& state_;
};

}  // namespace

void sort_datagrams(const Codegen& codegen, EndId end) {
  Emitter& code = codegen.code;
  const Queue& datagrams = codegen.layout.directions[end].pieces;
  code.for_range(1, datagrams.size(code), [&](Value index) {
    const Cell place = code.cell(index);
    const auto comes_after = [&](Value other) {
      const Value own = datagrams.get(code, index, Part::kValue);
      const Value others = datagrams.get(code, other, Part::kValue);
      return select(own == others,
                    datagrams.get(code, index, Part::kUnseen) < datagrams.get(code, other, Part::kUnseen),
                    own < others);
    };
    code.repeat_while([&] { return comes_after(select(place.get(), place.get() - 1, index)); },
                      [&] { place.set(place.get() - 1); });
    code.when(place.get() != index, [&] {
      const Queue::Entry entry = datagrams.entry(code, index);
      datagrams.remove(code, index);
      datagrams.insert(code, place.get(), entry);
    });
  });
}

void sort_placement(const Codegen& codegen, EndId end) { PlacementSorter(codegen, end).write(); }

}  // namespace ringcheck::compiler

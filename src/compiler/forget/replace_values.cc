// Finds the values of a source, wherever a state has them. Few change, since those of the last state had been
// replaced, so it first tests many at a time.
#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

class Replacer {
 public:
  Replacer(const Codegen& codegen, const ValueSource& source, const Replacement& replacement)
      : codegen_(codegen), code_(codegen.code), source_(source), replacement_(replacement) {}

  void in_memory() const {
    const Column& memory = codegen_.layout.memory[source_.array];
    const auto replace = [&](Value element) {
      const Value value = memory.get(code_, element);
      code_.when(below(element - source_.element, source_.words) && can_change(value),
                 [&] { memory.set(code_, element, replacement_.stand_in(value)); });
    };
    if (source_.words == 1 || memory.total_bits() == 0) {
      return replace(source_.element);
    }
    const RangeTest stored{replacement_.low - memory.low(), replacement_.high - memory.low()};
    memory.for_each_passing(code_, source_.element + source_.words,
                            {{{.bits = memory.bit_field().bits}, stored}}, replace);
  }

  void in_writes_of(EndId end) const {
    const DirectionLayout& state = codegen_.layout.directions[end];
    const int64_t first = state.targets.base(source_.array) + source_.element;
    for (const Queue* queue : {&state.items, &state.stale, &state.pieces}) {
      in_queue(*queue, {{Part::kAddress, {first, first + source_.words - 1}}}, [&](Value index) {
        const Value kind = queue->get(code_, index, Part::kKind);
        const Value is_word = queue == &state.pieces
                                  ? is(kind, PieceStage::kWord) || is(kind, PieceStage::kArrived)
                                  : state.item_kinds.is(kind, Item::kWord);
        return is_word && below(queue->get(code_, index, Part::kAddress) - first, source_.words);
      });
    }
  }

  void in_notices() const {
    const DirectionLayout& state = codegen_.layout.directions[peer_of(source_.end)];
    in_queue(state.notices, {}, [](Value /*index*/) { return Value(1); });
    Range kinds;
    for (const Item kind : {Item::kNotice, Item::kImmediate}) {
      if (state.item_kinds.has(kind)) {
        kinds.include(state.item_kinds.code(kind), state.item_kinds.code(kind));
      }
    }
    for (const Queue* queue : {&state.items, &state.stale}) {
      in_queue(*queue, {{Part::kKind, {kinds.low, kinds.high}}}, [&](Value index) {
        const Value kind = queue->get(code_, index, Part::kKind);
        return state.item_kinds.is(kind, Item::kNotice) || state.item_kinds.is(kind, Item::kImmediate);
      });
    }
    in_queue(state.pieces, {}, [&](Value index) {
      return codegen_.program.queue_pair_of(source_.end).is_ud() ||
             is(state.pieces.get(code_, index, Part::kKind), PieceStage::kNotice);
    });
  }

 private:
  static Value is(Value kind, PieceStage stage) { return kind == static_cast<int64_t>(stage); }

  // A word on its way need not fit its type yet.
  Value can_change(Value value) const { return value >= replacement_.low && value <= replacement_.high; }

  // The entries that it applies to must pass `tests`.
  void in_queue(const Queue& queue, std::vector<std::pair<Part, RangeTest>> tests,
                const std::function<Value(Value)>& applies) const {
    code_.when(queue.size(code_) && replacement_.low <= replacement_.high, [&] {
      const Range& held = queue.range(Part::kValue);
      if (held.has(source_.values.low) && held.has(source_.values.high)) {
        tests.emplace_back(Part::kValue, RangeTest{replacement_.low, replacement_.high});
      }
      queue.for_each_passing(code_, tests, [&](Value index) {
        const Value value = queue.get(code_, index, Part::kValue);
        code_.when(applies(index) && can_change(value),
                   [&] { queue.set(code_, index, Part::kValue, replacement_.stand_in(value)); });
      });
    });
  }

  const Codegen& codegen_;
  Emitter& code_;
  const ValueSource& source_;
  const Replacement& replacement_;
};

}  // namespace

void replace_values(const Codegen& codegen, const ValueSource& source, const Replacement& replacement) {
  const Replacer replacer(codegen, source, replacement);
  if (source.end != kNone) {
    return replacer.in_notices();
  }
  replacer.in_memory();
  for (EndId end = 0; end < codegen.program.ends(); ++end) {
    // A word that can be fetched again is compared with its source.
    if ((replacement.everywhere || codegen.plan.dead().ends[end].can_linger) &&
        !codegen.plan.directions[end].resends && codegen.layout.directions[end].targets.has(source.array)) {
      replacer.in_writes_of(end);
    }
  }
}

}  // namespace ringcheck::compiler

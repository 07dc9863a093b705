#include "compiler/code/codegen.h"

#include <algorithm>

#include "language/sequences.h"

namespace ringcheck::compiler {

Codegen::Codegen(const Plan& checked, const Layout& packed, Emitter& emitter)
    : plan(checked),
      program(checked.program),
      layout(packed),
      code(emitter),
      has_tags(most_tags(program) > 1) {
  for (const std::vector<bool>& eager : plan.eager) {
    wakes_.push_back(std::ranges::count(eager, true) > 0 ? 1 : 0);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const Direction& direction = plan.directions[end];
    const bool moves_notices =
        direction.eager_notices && layout.directions[end].item_kinds.has(Item::kNotice);
    wakes_.push_back(direction.used && (direction.eager || moves_notices) ? 1 : 0);
  }
  constexpr int64_t kBits = 55;
  const int64_t agents = std::ranges::count(wakes_, 1);
  int64_t seen = 0;
  for (int64_t& wake : wakes_) {
    if (wake != 0) {
      wake <<= kStatusBits + seen++ * std::min(agents, kBits) / agents;
    }
  }
}

int64_t Codegen::wake_threads(const ThreadSet& threads) const {
  int64_t wakes = 0;
  for (const uint32_t thread : threads) {
    wakes |= wake_thread(thread);
  }
  return wakes;
}

void Codegen::for_word(const AddressSpace& space, Value address,
                       const std::function<void(uint32_t, Value)>& body) const {
  const std::function<void(size_t)> from = [&](size_t index) {
    const uint32_t array = space.arrays()[index];
    const int64_t end = space.base(array) + program.arrays[array].size;
    code.when(
        end == space.size() ? 1 : address < end, [&] { body(array, address - space.base(array)); },
        [&] { from(index + 1); });
  };
  if (space.size() != 0) {
    from(0);
  }
}

void Codegen::spend(Budget budget) const {
  std::array{&layout.loss, &layout.link_failures, &layout.nic_failures, &layout.crashes}[budget]->add(code,
                                                                                                      -1);
  if (!keeps_tally(program)) return;
  const Value before = layout.tally.get(code);
  Value after = before;
  for (uint32_t tally = 0; tally < program.tally.size(); ++tally) {
    if (const uint32_t next = program.tally[tally][budget]; next != tally)
      after = select(before == tally, next, after);
  }
  layout.tally.set(code, after);
}

}  // namespace ringcheck::compiler

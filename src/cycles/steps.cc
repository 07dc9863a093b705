#include "cycles/steps.h"

namespace ringcheck::cycles {

using compiler::Layout;

Steps::Steps(const compiler::NativeModel& native)
    : model(native), stepper_(native.table, native.state_words(), native.program.points.count) {
  std::vector<uint64_t> mask(model.state_words());
  model.layout.deeds.mark(mask, 0, Layout::kServed + model.program.goals.size() - 1);
  for (size_t word = 0; word < mask.size(); ++word) {
    if (mask[word] != 0) words_of_deeds_.emplace_back(word, mask[word]);
  }
}

std::vector<uint64_t> Steps::initial_state() const {
  std::vector<uint64_t> state(model.initial_state().begin(), model.initial_state().end());
  take_deeds(state.data(), kNone);
  return state;
}

Steps::Deeds Steps::take_deeds(uint64_t* state, uint32_t goal) const {
  const compiler::Column& column = model.layout.deeds;
  const Deeds deeds{column.read(state, Layout::kMoved) != 0, column.read(state, Layout::kTriedGuard) != 0,
                    goal < model.program.goals.size() && column.read(state, Layout::kServed + goal) != 0};
  for (const auto& [word, mask] : words_of_deeds_) state[word] &= ~mask;
  return deeds;
}

}  // namespace ringcheck::cycles

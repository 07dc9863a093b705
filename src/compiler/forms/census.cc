// A dead value has the same bits as a live 0. To tell them apart, each such cell is set to 1, and those that
// forgetting blanks again are dead.
#include "compiler/forms/census.h"

#include <algorithm>

#include "language/sequences.h"
#include "language/tables/stages.h"

namespace ringcheck::compiler {
namespace {

// A blanked entry has the address 0, even where no word has it.
uint32_t class_at(const std::vector<uint32_t>& classes, int64_t address) {
  return address < std::ssize(classes) ? classes[address] : kNone;
}

}  // namespace

Census::Census(const NativeModel& model, Stepper& stepper, Of what)
    : classes(model.program.sequences.size()),
      what_(what),
      cells_(model, what == Of::kPhases),
      program_(cells_.program),
      least_mask_(what == Of::kPhases ? 1 : kWidest / 2),
      layout_(model.layout),
      stepper_(stepper),
      numbers_(layout_.words * (what == Of::kPhases ? 64 : 64 / kLevelBits)) {
  for (uint32_t array = 0; array < program_.arrays.size(); ++array) {
    if (program_.arrays[array].type.sequence != kNone) {
      arrays_.push_back(
          {array, what == Of::kCountsWithBlanks ? find_blanking(model.plan, layout_, array) : Blanking()});
    }
  }
}

// A narrower place can only hold a constant, which needs no shifting.
[[gnu::always_inline]] inline void Census::add(uint32_t sequence, const Place& place) {
  if (sequence != kNone && place.mask >= least_mask_) {
    const int64_t value = place.read(state_);
    *end_++ = {what_ == Of::kPhases ? value : without_tag(value), place.low,
               static_cast<uint16_t>(place.word), static_cast<uint16_t>(place.shift), sequence};
  }
}

void Census::add_each(uint32_t sequence, const Queue& queue, Part part) {
  if (sequence != kNone) {
    const Column values = queue.column(part);
    for (uint32_t index = queue.read_size(state_); index-- > 0;) {
      add(sequence, values.place(index));
    }
  }
}

void Census::add_words(const std::vector<uint32_t>& classes_by_address, const Queue& queue) {
  for (uint32_t index = queue.read_size(state_); index-- > 0;) {
    add(classes_by_address[queue.read(state_, index, Part::kAddress)], queue.place(index, Part::kValue));
  }
}

// Marks the words that a request has yet to fetch. Gives false if one of those is blank.
bool Census::keep_sources(uint32_t array) {
  for (const OfEnd& facts : cells_.ends) {
    const DirectionLayout& state = layout_.directions[facts.end];
    for (uint32_t index = state.sources.has(array) ? state.items.read_size(state_) : 0; index-- > 0;) {
      const int64_t word = state.items.read(state_, index, Part::kValue) - state.items.low(Part::kValue) -
                           state.sources.base(array);
      if (state.item_kinds.kind(state.items.read(state_, index, Part::kKind)) == Item::kSource && word >= 0 &&
          word < std::ssize(kept_)) {
        kept_[word] = 1;
        if (layout_.memory[array].read(state_, word) == program_.arrays[array].type.low) {
          return false;
        }
      }
    }
  }
  return true;
}

bool Census::add_array(const Blanked& of, uint64_t* state) {
  const auto& [id, blanking] = of;
  const Array& array = program_.arrays[id];
  bool keeps_all = true;
  if (blanking.stager != kNone) {
    const ThreadLayout& stager = layout_.threads[blanking.stager];
    keeps_all =
        blanking.is_staging[stager.position.read(state)] || stager.buffered.posts.read_size(state) != 0;
    kept_.assign(array.size, 0);
    if (!keep_sources(id)) {
      return false;
    }
  }
  const int64_t delivered =
      blanking.stream == kNone ? 0 : layout_.streams[blanking.stream].delivered.read(state);
  const bool has_stream = blanking.stream != kNone;
  const Column words = layout_.memory[id];
  for (uint32_t word = 0; word < array.size; ++word) {
    const Place place = words.place(word);
    const int64_t value = place.read(state);
    if (value == place.low && blanking.applies()) {
      continue;
    }
    if (has_stream ? without_tag(value) <= delivered && least_of(value) <= least_of(delivered)
                   : !keeps_all && kept_[word] == 0) {
      place.write(state, place.low);
    } else {
      add(array.type.sequence, place);
    }
  }
  return true;
}

void Census::add_thread(uint32_t thread) {
  const ThreadLayout& state = layout_.threads[thread];
  const OfThread& facts = cells_.threads[thread];
  if (!state.rests.empty()) {
    for (const Cell& cell : facts.variables[state.position.read(state_)]) {
      add(cell.sequence, cell.place);
    }
  }
  add_words(facts.stored, state.stores);
  for (uint32_t index = state.buffered.posts.read_size(state_); index-- > 0;) {
    size_t slot = 0;
    for (const Type& type : facts.operands[state.buffered.posts.read(state_, index, Part::kKind)]) {
      Place place = state.buffered.operands[slot++].place(index);
      place.low = type.low;
      add(type.sequence, place);
    }
  }
  for (const auto& [id, old] : state.old_values) {
    const Array& array = program_.arrays[id];
    for (uint32_t word = 0; array.type.sequence != kNone && !old.values.empty() && word < array.size;
         ++word) {
      for (int64_t age = old.counts.read(state_, word); age-- > 0;) {
        add(array.type.sequence, old.values[age].place(word));
      }
    }
  }
}

void Census::add_items(const OfEnd& facts, const Queue& queue) {
  const uint32_t size = queue.read_size(state_);
  if (size == 0) {
    return;
  }
  const KindCodes<Item>& codes = layout_.directions[facts.end].item_kinds;
  const Column kinds = queue.column(Part::kKind);
  const Column addresses = queue.column(Part::kAddress);
  const Column values = queue.column(Part::kValue);
  for (uint32_t index = 0; index < size; ++index) {
    const Item kind = codes.kind(kinds.read(state_, index));
    if (kind == Item::kWord || kind == Item::kUpdate) {
      add(facts.targets[addresses.read(state_, index)], values.place(index));
    } else if (kind == Item::kNotice || kind == Item::kImmediate) {
      add(facts.notices, values.place(index));
    } else if (kind == atomic_item(Verb::kCompareSwap)) {
      add(facts.targets[addresses.read(state_, index)], values.place(index));
      add(facts.targets[addresses.read(state_, index)], queue.place(index, Part::kExpected));
    }
  }
}

void Census::add_direction(const OfEnd& facts) {
  const DirectionLayout& state = layout_.directions[facts.end];
  for (const Queue* queue : {&state.items, &state.stale, &state.unexecuted}) {
    add_items(facts, *queue);
  }
  add_each(facts.notices, state.notices, Part::kValue);
  add_each(facts.ids, state.requests, Part::kId);
  add_each(facts.ids, state.completions, Part::kId);
  // An end in error keeps only results that were served.
  const uint32_t served =
      state.error.read(state_) != 0 ? state.requests.read_size(state_) : state.accepted.read(state_);
  for (uint32_t index = facts.results.empty() ? 0 : served; index-- > 0;) {
    if (state.due_kinds.kind(state.requests.read(state_, index, Part::kKind)) == Due::kResult) {
      add(facts.results[state.requests.read(state_, index, Part::kLocal)],
          state.requests.place(index, Part::kValue));
    }
  }
  for (uint32_t index = state.pieces.read_size(state_); index-- > 0;) {
    const auto part = [&](Part which) { return state.pieces.read(state_, index, which); };
    const auto stage = static_cast<PieceStage>(part(Part::kKind));
    add(stage == PieceStage::kWord || stage == PieceStage::kArrived
            ? class_at(facts.targets, part(Part::kAddress))
        : stage == PieceStage::kResult ? facts.results[part(Part::kLocal)]
        : stage == PieceStage::kNotice ? facts.notices
                                       : kNone,
        state.pieces.place(index, Part::kValue));
  }
}

// A dead value is blanked to the same bits as its lowest live one. It is dead if it is blanked again once
// set.
void Census::drop_dead_values() {
  const auto is_lowest = [](const Number& number) { return number.value == number.low; };
  Number* const first = std::find_if(numbers_.data(), end_, is_lowest);
  if (first == end_) {
    return;
  }
  probe_.assign(state_, state_ + layout_.words);
  for (const Number& number : std::span(first, end_)) {
    number.add(is_lowest(number) ? 1 : 0, probe_.data());
  }
  stepper_.forget(probe_.data());
  const auto is_set = [&](const Number& number) { return (probe_[number.word] >> number.shift & 1U) != 0; };
  live_.clear();
  for (const Number& number : std::span(first, end_)) {
    if (!is_lowest(number) || is_set(number)) {
      live_.push_back(number);
      number.add(is_lowest(number) ? -1 : 0, probe_.data());
    }
  }
  // If anything else has changed, entries may have moved.
  if (std::equal(probe_.begin(), probe_.end(), state_)) {
    end_ = std::ranges::copy(live_, first).out;
  }
}

void Census::sort_into_classes() {
  const std::span<const Number> all(numbers_.data(), end_);
  if (classes.size() == 1) {
    classes[0] = all;
    return;
  }
  live_.resize(all.size());
  auto end = live_.begin();
  for (uint32_t sequence = 0; sequence < classes.size(); ++sequence) {
    const auto first = end;
    end =
        std::ranges::copy_if(all, end, [&](const Number& number) { return number.sequence == sequence; }).out;
    classes[sequence] = {first, end};
  }
}

bool Census::take(uint64_t* state) {
  state_ = state;
  end_ = numbers_.data();
  for (uint32_t sequence = 0; what_ != Of::kPhases && sequence < classes.size(); ++sequence) {
    add(sequence, layout_.lengths[sequence].place());
  }
  for (size_t stream = 0; stream < program_.streams.size(); ++stream) {
    add(program_.streams[stream].sequence, layout_.streams[stream].delivered.place());
  }
  if (!std::ranges::all_of(arrays_, [&](const Blanked& array) { return add_array(array, state); })) {
    return false;
  }
  for (uint32_t thread = 0; thread < cells_.threads.size(); ++thread) {
    add_thread(thread);
  }
  for (const OfEnd& facts : cells_.ends) {
    add_direction(facts);
  }
  auto words = cells_.devices.begin();
  for (const auto& [end, device] : layout_.devices) {
    add_words(*words++, device.queue);
  }
  if (what_ != Of::kPhases) {
    drop_dead_values();
  }
  sort_into_classes();
  return true;
}

}  // namespace ringcheck::compiler

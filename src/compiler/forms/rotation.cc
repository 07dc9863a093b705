#include "compiler/forms/rotation.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace ringcheck::compiler {

Rotation::Rotation(const NativeModel& model, uint32_t sequence)
    : program_(model.program), layout_(model.layout), moves_(1) {
  const Symmetry symmetry = find_symmetry(model.plan, layout_, sequence);
  step_ = symmetry.step;
  modulus_of_phases_ = symmetry.modulus_of_phases;
  for (uint32_t address = 0; address < symmetry.moves.size(); ++address) {
    moves_[0].push_back({address});
  }
  while (std::ssize(moves_) * step_ < program_.sequences[sequence].period) {
    std::vector<WordMove> further = moves_.back();
    for (WordMove& move : further) {
      move = {symmetry.moves[move.to].to, move.flips != symmetry.moves[move.to].flips};
    }
    moves_.push_back(std::move(further));
  }
  for (uint32_t id = 0; moves_.size() > 1 && id < program_.arrays.size(); ++id) {
    const Array& array = program_.arrays[id];
    if (layout_.memory[id].total_bits() != 0 &&
        !std::equal(&moves_[0][array.first], &moves_[0][array.first] + array.size, &moves_[1][array.first])) {
      arrays_.push_back(id);
    }
  }
}

// The place holds an address of the space, above its lowest value. Says whether that word is flipped.
inline bool Rotation::move_address(Moves moves, const AddressSpace& space, const Place& place,
                                   uint64_t* state) const {
  const int64_t named = place.read(state);
  int64_t index = named - place.low;
  for (const uint32_t id : space.arrays()) {
    const Array& array = program_.arrays[id];
    if (index < array.size) {
      const WordMove& move = moves[array.first + index];
      place.write(state, named + move.to - (array.first + index));
      return move.flips;
    }
    index -= array.size;
  }
  return false;
}

inline void Rotation::move_write(Moves moves, const AddressSpace& space, const Place& address,
                                 const Place& value, uint64_t* state) const {
  if (move_address(moves, space, address, state)) {
    value.write(state, value.read(state) == 0 ? 1 : 0);
  }
}

void Rotation::move_direction(Moves moves, const DirectionLayout& direction, uint64_t* state) const {
  for (const Queue* queue : {&direction.items, &direction.stale, &direction.unexecuted}) {
    const Column kinds = queue->column(Part::kKind);
    const Column addresses = queue->column(Part::kAddress);
    const Column values = queue->column(Part::kValue);
    for (uint32_t index = queue->read_size(state); index-- > 0;) {
      const Item kind = direction.item_kinds.kind(kinds.read(state, index));
      if (kind == Item::kSource) {
        move_address(moves, direction.sources, values.place(index), state);
      }
      if (kind == Item::kWord || kind == Item::kSource || kind == Item::kUpdate || kind >= Item::kAtomic) {
        move_write(moves, direction.targets, addresses.place(index), values.place(index), state);
      }
    }
  }
  const Queue& requests = direction.requests;
  for (uint32_t index = direction.results.size() == 0 ? 0 : requests.read_size(state); index-- > 0;) {
    const Due due = direction.due_kinds.kind(requests.read(state, index, Part::kKind));
    if (due == Due::kSample) {
      move_address(moves, direction.sampled, requests.place(index, Part::kAddress), state);
    }
    if (has_local(due)) {
      move_address(moves, direction.results, requests.place(index, Part::kLocal), state);
    }
  }
}

void Rotation::turn(int64_t turns, uint64_t* state) const {
  const int64_t within = (turns % std::ssize(moves_) + std::ssize(moves_)) % std::ssize(moves_);
  if (within == 0) {
    return;
  }
  const Moves moves = moves_[within];
  constexpr size_t kUsualWords = 64;
  const boost::container::small_vector<uint64_t, kUsualWords> before(state, state + layout_.words);
  for (const uint32_t id : arrays_) {
    const Array& array = program_.arrays[id];
    const Column memory = layout_.memory[id];
    for (uint32_t word = 0; word < array.size; ++word) {
      const auto [to, flips] = moves[array.first + word];
      memory.place(to - array.first).write(state, memory.read(before.data(), word) ^ (flips ? 1 : 0));
    }
  }
  for (const ThreadLayout& thread : layout_.threads) {
    for (uint32_t index = thread.stores.read_size(state); index-- > 0;) {
      move_write(moves, thread.stored, thread.stores.place(index, Part::kAddress),
                 thread.stores.place(index, Part::kValue), state);
    }
  }
  for (const DirectionLayout& direction : layout_.directions) {
    if (direction.targets.size() + direction.sampled.size() != 0) {
      move_direction(moves, direction, state);
    }
  }
}

std::vector<Rotation> find_rotations(const NativeModel& model) {
  std::vector<Rotation> rotations;
  rotations.reserve(model.program.sequences.size());
  for (uint32_t sequence = 0; sequence < model.program.sequences.size(); ++sequence) {
    rotations.emplace_back(model, sequence);
  }
  return rotations;
}

}  // namespace ringcheck::compiler

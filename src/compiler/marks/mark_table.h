// What marking needs to know of a variant, whatever the state. Immutable, and it points into its model.
#pragma once

#include "compiler/marks/marks.h"
#include "compiler/native_model.h"

namespace ringcheck::compiler {

struct MarkTable {
  MarkTable(const NativeModel& native, Trust trusted);

  // What it takes for a step to commute with all that others can do.
  enum class Commuting : uint8_t { kNever, kIfEnabled, kIfTrue, kAlways, kIfMarked };

  // A placement queue or a store buffer whose writes can be taken before their time.
  struct Source {
    EndId end = kNone;
    uint32_t thread = kNone;
    const Queue* queue = nullptr;
    std::span<const uint32_t> words;  // By address.
    PullTable::Choices take;
    uint64_t bit = 0;  // In Marks::early. 0 if nothing else touches its words.
  };

  struct OfThread {
    uint32_t reader = kNone;
    std::vector<Commuting> steps;      // By pc.
    std::vector<uint32_t> actions;     // By position, how many start there.
    std::vector<bool> may_commute;     // By position.
    std::vector<uint64_t> parts_from;  // By position: the sources whose connection a `reset` there can end.
    std::vector<bool> may_race;        // By position: a step there can touch a marked word in memory.
    std::vector<std::vector<uint32_t>>
        remembered;  // By position: arrays of which a write leaves it an old value.
    std::vector<std::pair<uint32_t, uint64_t>> locals;  // The bits of its position and variables, by word.
    std::vector<EndId> channels;                        // Of a reader: where its outputs are counted.
    std::vector<uint32_t> buffered_outputs;             // At most, for each of Plan::buffered_posts.
    uint64_t bit = 0;                                   // Of its buffer as a source.
  };

  uint32_t array_of(uint32_t word) const { return model.pulls.array_of[word]; }
  const Type& type_of(uint32_t word) const { return model.program.arrays[array_of(word)].type; }
  uint64_t values_of(uint32_t word) const { return type_of(word).high - type_of(word).low + 1; }
  Place place_of(uint32_t word) const {
    return model.layout.memory[array_of(word)].place(word - model.program.arrays[array_of(word)].first);
  }
  Item kind_of(EndId end, const Queue& queue, const uint64_t* state, uint32_t index) const {
    return model.pulls.directions[end].item_kinds[queue.read(state, index, Part::kKind)];
  }
  bool has_moved(uint32_t thread, const uint64_t* state, const uint64_t* next) const;
  bool has_error(EndId end, const uint64_t* state) const;    // At either end.
  uint32_t flushes(EndId end, const uint64_t* state) const;  // That have yet to be served.
  bool buffers(uint32_t thread, uint32_t word, const uint64_t* state) const;

  const NativeModel& model;
  const Trust trust;
  std::vector<Source> sources;
  std::vector<uint64_t> bit_of_end;
  // For each array: the sources that write it, if they have a rival there.
  std::vector<uint64_t> contested;
  std::vector<bool> is_marked;  // For each array: it can be.

  std::vector<EndId> writing_ends;  // That can write such an array.
  std::vector<OfThread> threads;

 private:
  void find_sources();
  uint64_t sources_parted_by(const Instruction& at) const;
  void describe(uint32_t id);
  Commuting commuting(uint32_t id, Pc pc) const;
};

}  // namespace ringcheck::compiler

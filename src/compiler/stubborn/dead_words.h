// Forgets send buffers that nothing will read before they are written again.
//
// A buffer keeps the traces of messages long gone, so states that behave alike differ in them. An array
// counts as a buffer if it is the source of some write, only threads write it, and only loads and sources
// read it. A word of it is dead if no posted request has yet to fetch it, and every thread would store to it
// before it loads it or posts it. Immutable once built.
#pragma once

#include <unordered_map>

#include "compiler/layout/layout.h"
#include "compiler/stubborn/word_liveness.h"

namespace ringcheck::compiler {

// By array.
std::vector<bool> find_buffers(const Plan& plan);

class DeadWords {
 public:
  DeadWords(const Plan& plan, const Layout& layout);

  // Gives each dead word the lowest value of its type. `scratch` is the caller's, for speed.
  void forget(uint64_t* state, std::vector<uint64_t>& scratch) const;

  // The bits of a state that it may ever change; or none at all.
  const std::vector<uint64_t>& buffers() const { return buffers_; }

 private:
  using Bits = std::vector<uint64_t>;  // Of a state.

  // What a thread may read from one position on, by the sum of some of its variables times their weights.
  struct Position {
    std::vector<std::pair<const Column*, uint64_t>> weights;
    std::unordered_map<uint64_t, Bits> live;
  };
  // A post that can wait in a store buffer.
  struct Site {
    const Post* post = nullptr;
    const Column* source = nullptr;  // Its index, less `low`.
    int64_t low = 0;
  };
  struct Reader {
    const ThreadLayout* layout = nullptr;
    std::vector<Position> positions;
    std::vector<Site> sites;
  };

  Position position_of(const Plan& plan, uint32_t thread, Pc pc, std::span<const LiveWords> points) const;
  bool mark_reader(const Reader& reader, const uint64_t* state, Bits& live) const;
  void mark_unfetched(const DirectionLayout& direction, const uint64_t* state, Bits& live) const;

  const Layout& layout_;
  std::vector<std::pair<uint32_t, uint32_t>> words_;  // Array and element, as live_words() numbers them.
  Bits buffers_;
  std::vector<Reader> readers_;
};

}  // namespace ringcheck::compiler

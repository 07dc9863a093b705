// Forgets send buffers that nothing will read before they are written again.
//
// A buffer keeps the traces of messages long gone, so states that behave alike differ in them. An array
// counts as a buffer if it is the source of some write, only threads write it, and only loads and sources
// read it. A word of it is dead if no posted request has yet to fetch it, and every thread would store to it
// before it loads it or posts it. Immutable once built.
#pragma once

#include "compiler/layout/layout.h"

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

  struct Reader {
    uint32_t thread = 0;
    std::vector<Bits> live;  // By position.
  };

  void mark(Bits& bits, uint32_t array, uint32_t element) const {
    layout_.memory[array].mark(bits, element, element);
  }

  const Layout& layout_;
  Bits buffers_;  // Empty if there are none.
  std::vector<Reader> readers_;
};

}  // namespace ringcheck::compiler

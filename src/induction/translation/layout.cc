#include "induction/translation/layout.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"

namespace ringcheck::induction {

Layout::Layout(const Program& program, const std::vector<Address>& addresses) : program_(program) {
  std::set<std::pair<uint32_t, int64_t>> taken;
  // Rings come first, since a constant index may name a slot of one.
  for (const bool of_constants : {false, true}) {
    for (const Address& address : addresses) {
      if (address.index.constant().has_value() != of_constants) continue;
      const MemoryLocation location = place(address).first;
      if (std::ranges::count(locations_, location) != 0) continue;
      const Array& array = program.arrays[location.array];
      if (location.slots > array.size)
        refuse(fmt::format("an index that may pass the end of '{}'", array.name));
      for (int64_t slot = 0; slot < std::max<int64_t>(location.slots, 1); ++slot) {
        if (!taken.emplace(location.array, location.first + location.stride * slot).second) {
          refuse(fmt::format("'{}', which is indexed in two ways", array.name));
        }
      }
      locations_.push_back(location);
    }
  }
}

Cell Layout::cell_of(const Address& address) const {
  const auto [location, cursor] = place(address);
  const auto found = std::ranges::find(locations_, location);
  ensure(found != locations_.end(), "a word is not in the layout");
  return {static_cast<uint32_t>(found - locations_.begin()), cursor};
}

// An index that is outside its array has raised an alarm, so it may be put anywhere.
std::pair<MemoryLocation, Term> Layout::place(const Address& address) const {
  const int64_t size = program_.arrays[address.array].size;
  const int64_t offset = address.index.offset();
  const std::vector<TermNode::Part> parts = address.index.summands();
  if (parts.empty()) {
    for (const MemoryLocation& ring : locations_) {
      if (ring.array != address.array || offset < ring.first || offset >= size) continue;
      const int64_t slot = (offset - ring.first) / ring.stride;
      if (slot < ring.slots && ring.first + slot * ring.stride == offset) return {ring, slot};
    }
    return {{address.array, offset}, 0};
  }
  const auto [node, stride] = parts[0];
  if (parts.size() == 1 && stride > 0 && stride <= size && offset >= 0 && offset < size) {
    if (node->kind == TermNode::kMod) {
      return {{address.array, offset, stride, node->number}, Term(node->parts[0].node)};
    }
    if (size % stride == 0) {
      return {{address.array, offset % stride, stride, size / stride}, Term(node) + offset / stride};
    }
  }
  return {{address.array, 0, 1, size}, address.index};
}

}  // namespace ringcheck::induction

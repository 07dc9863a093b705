#include "compiler/pull/ties.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "language/tables/stages.h"

namespace ringcheck::compiler {
namespace {

struct Write {
  int64_t address;  // -1 for a notice.
  int64_t value;
  bool operator==(const Write&) const = default;
};

Write write_at(const Queue& queue, const uint64_t* state, uint32_t index) {
  return {queue.read(state, index, Part::kAddress), queue.read(state, index, Part::kValue)};
}

uint64_t last_like(std::span<const Write> queued, const Write& write) {
  const auto found = std::find(queued.rbegin(), queued.rend(), write);
  return found == queued.rend() ? 0 : uint64_t{1} << (queued.rend() - found - 1);
}

bool is_among(int64_t address, int64_t first, int64_t words) {
  return first <= address && address < first + words;
}

uint64_t all_among(std::span<const Write> queued, int64_t first, int64_t words) {
  uint64_t found = 0;
  for (size_t item = 0; item < queued.size(); ++item) {
    found |= is_among(queued[item].address, first, words) ? uint64_t{1} << item : 0;
  }
  return found;
}

PieceStage stage_at(const Queue& pieces, const uint64_t* state, uint32_t index) {
  return static_cast<PieceStage>(pieces.read(state, index, Part::kKind));
}

// Whether a word that is not among the pieces from `first` to `notice` can still arrive where one of those
// does.
bool overlaps(const Layout& layout, const Queue& pieces, const uint64_t* state, uint32_t first,
              uint32_t notice) {
  const int64_t address = pieces.read(state, first, Part::kAddress);
  for (uint32_t other = pieces.read_size(state); other-- > 0;) {
    if ((other < first || other > notice) &&
        is_among(pieces.read(state, other, Part::kAddress), address, notice - first)) {
      const PieceStage stage = stage_at(pieces, state, other);
      if (stage == PieceStage::kUnfetched || stage == PieceStage::kWord ||
          (stage == PieceStage::kArrived && layout.loss.read(state) != 0)) {
        return true;
      }
    }
  }
  return false;
}

void add_ties_of_pieces(const PullTable& table, EndId end, const uint64_t* state, Key& key) {
  const DirectionLayout& own = table.layout.directions[end];
  const uint32_t items = own.items.read_size(state);
  if (items > kMostTiedItems) {
    return;
  }
  std::array<Write, kMostTiedItems>
      all;  // NOLINT(cppcoreguidelines-pro-type-member-init): it is set as it is used.
  for (uint32_t item = 0; item < items; ++item) {
    const std::span<const Write> ahead(all.data(), item);
    all[item] = write_at(own.items, state, item);
    if (table.directions[end].item_kinds[own.items.read(state, item, Part::kKind)] == Item::kWord) {
      key.add(last_like(ahead, all[item]));
    } else {
      key.add(all_among(ahead, std::exchange(all[item].address, -1),
                        own.items.read(state, item, Part::kExpected)));
    }
  }
  const std::span<const Write> queued(all.data(), items);
  const bool notices_wait = !table.program.queue_pair_of(end).early_notice;
  for (uint32_t piece = 0, first = 0, pieces = own.pieces.read_size(state); piece < pieces; ++piece) {
    const PieceStage stage = stage_at(own.pieces, state, piece);
    if (stage == PieceStage::kNotice && piece != first && notices_wait) {
      key.add(all_among(queued, own.pieces.read(state, first, Part::kAddress), piece - first) |
              (overlaps(table.layout, own.pieces, state, first, piece) ? kOverlaps : 0));
    } else {
      key.add(stage == PieceStage::kWord ? last_like(queued, write_at(own.pieces, state, piece)) : 0);
    }
    first = own.pieces.read(state, piece, Part::kLast) != 0 ? piece + 1 : first;
  }
}

void add_ties_of_atomics(const PullTable& table, EndId end, const uint64_t* state, Key& key) {
  const DirectionLayout& own = table.layout.directions[end];
  boost::container::small_vector<Write, 64> earlier;
  const auto add = [&](const Write& atomic) {
    const auto found = std::find(earlier.rbegin(), earlier.rend(), atomic);
    key.add(found == earlier.rend() ? 0 : found - earlier.rbegin() + 1);
    earlier.push_back(atomic);
  };
  for (uint32_t index = 0, count = own.unexecuted.read_size(state); index < count; ++index) {
    add(write_at(own.unexecuted, state, index));
  }
  for (uint32_t index = own.placing.read(state), count = own.items.read_size(state); index < count; ++index) {
    if (table.directions[end].item_kinds[own.items.read(state, index, Part::kKind)] >= Item::kAtomic) {
      add(write_at(own.items, state, index));
    }
  }
}

}  // namespace

size_t most_ties(const PullTable& table) {
  size_t most = 0;
  for (const DirectionLayout& own : table.layout.directions) {
    most = std::max<size_t>(most, own.items.capacity() + own.pieces.capacity() + own.unexecuted.capacity());
  }
  return most;
}

void add_ties(const PullTable& table, EndId end, const uint64_t* state, Key& key) {
  table.program.queue_pair_of(end).is_srd() ? add_ties_of_pieces(table, end, state, key)
                                            : add_ties_of_atomics(table, end, state, key);
}

}  // namespace ringcheck::compiler

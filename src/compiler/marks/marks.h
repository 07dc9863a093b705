// The marks that go with a state. docs/design/reductions.md says what they are for.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace ringcheck::compiler {

// A reader has gone on from a word, as it would have from each of the values `first` to `first + more`. Those
// count from the lowest of the word's type, and go round at its end.
struct Mark {
  static constexpr uint32_t kMostOutputs = (1 << 12) - 1;
  static constexpr uint32_t kMostMore = (1 << 12) - 1;
  static constexpr uint64_t kValues = 1 << 20;
  static constexpr uint32_t kWords = 1 << 16;

  // `values` is how many the type has.
  bool allows(uint64_t from, uint64_t further, uint64_t values) const {
    return is_unread != 0 || more + uint64_t{1} == values ||
           (from + values - first) % values + further <= more;
  }

  uint64_t outputs : 12 = 0;  // At most so many that the reader gave before it are still under way.
  uint64_t more : 12 = 0;
  uint64_t first : 20 = 0;
  uint64_t is_unread : 1 = 0;  // The reader only needed a write of the word to be over.
  uint64_t reader : 3 = 0;     // An index in Readers::threads.
  uint64_t word : 16 = 0;
};

struct Marks {
  static constexpr uint32_t kMostSources = 48;

  // Leaves out what says no more than another mark does.
  void add(Mark mark, uint64_t values);
  std::span<const Mark> on(uint32_t word) const;

  // Packed, they take a word each and one more.
  void unpack(const uint64_t* words);
  void pack(std::span<uint64_t> words) const;

  std::vector<Mark> all;  // By word.
  uint64_t early = 0;     // A bit for each source of which a write may have been taken before its time.
};

}  // namespace ringcheck::compiler

// Where values lie among the bits of a state, and the code that reaches them.
//
// A value is stored less the lowest of its range, in as few bits as the range needs, and never across two
// words. Whatever is not in use is all zeros, so that equal states have equal bits.
//
// No write reaches a neighbour. A value that its bits cannot hold, an index past its column and an entry past
// its queue's capacity are *spills* (Emitter::confined), and a step that has one gives no state.
//
// A queue's *width* is the number of entries that have bits, and may be less than its capacity. Every guard
// and test goes by the capacity, so a width is never taken for a full queue. An entry past it is not added:
// the one place that adds entries first reaches Points::kTooNarrow, and then abandons the step. So a search
// that has not reached that point has left out no step for a width, and one that has must
// be repeated.
#pragma once

#include <array>
#include <bit>
#include <initializer_list>
#include <vector>

#include "base/error.h"
#include "compiler/jit/emitter.h"
#include "compiler/model.h"

namespace ringcheck::compiler {

// It starts empty.
struct Range {
  Range() = default;
  Range(int64_t lowest, int64_t highest) : low(lowest), high(highest), empty(false) {}
  void include(int64_t lowest, int64_t highest);
  bool has(int64_t value) const { return low <= value && value <= high; }
  uint32_t bits() const { return std::bit_width(static_cast<uint64_t>(high) - static_cast<uint64_t>(low)); }

  int64_t low = 0;
  int64_t high = 0;
  bool empty = true;
};

// Where one value lies in a state, for code that is not generated.
struct Place {
  int64_t read(const uint64_t* state) const {
    return static_cast<int64_t>((state[word] >> shift & mask) + low);
  }
  void write(uint64_t* state, int64_t value) const {
    ensure(mask == 0 || static_cast<uint64_t>(value) - low <= mask, "a value fits its place in a state");
    state[word] = (state[word] & ~(mask << shift)) | (static_cast<uint64_t>(value) - low) << shift;
  }

  uint32_t word = 0;
  uint32_t shift = 0;
  uint64_t mask = 0;
  int64_t low = 0;
};

// What an element's bits, or some of them, are tested for: to lie in a range.
struct RangeTest {
  Value low;
  Value high;
};

// `size` values of one range. Those that do not fit in one word go on from bit 0 of the next ones.
class Column {
 public:
  Column() = default;
  explicit Column(Range range, uint32_t size = 1)
      : low_(range.low),
        bits_(range.bits()),
        size_(size),
        mask_(total_bits() == 0 ? 0 : UINT64_MAX >> (64 - bits_)),
        per_word_(bits_ == 0 ? 1 : 64 / bits_),
        inverse_(total_bits() <= 64 ? 0 : (uint64_t{1} << 32) / per_word_ + 1) {}

  Value get(Emitter& code, Value index = 0) const;
  void set(Emitter& code, Value index, Value value) const;
  void set(Emitter& code, Value value) const { set(code, 0, value); }
  // Sets columns of one value each, with one store a word.
  static void set_all(Emitter& code, const std::vector<std::pair<const Column*, Value>>& columns);
  void add(Emitter& code, Value amount) const;
  void remove(Emitter& code, Value index) const { remove(code, index, size_); }
  void remove(Emitter& code, Value index, Value used) const;  // No element from `used` on has a bit set.
  void truncate(Emitter& code, Value size) const;
  // Runs `body` for each index below `size` whose stored bits pass the tests, each of some of those bits. It
  // tests a word of elements at a time. `body` may change only its own element.
  using Tests = std::vector<std::pair<BitField, RangeTest>>;
  void for_each_passing(Emitter& code, Value size, const Tests& tests,
                        const std::function<void(Value)>& body) const;

  // These work on a state itself, and write no code.
  int64_t read(const uint64_t* state) const {
    return static_cast<int64_t>((state[word_] >> shift_ & mask_) + low_);
  }
  int64_t read(const uint64_t* state, uint32_t index) const {
    const uint32_t word = index * inverse_ >> 32;
    const uint64_t from = state[word_ + word] >> (shift_ + (index - word * per_word_) * bits_);
    return static_cast<int64_t>((from & mask_) + low_);
  }
  Place place(uint32_t index = 0) const {
    const uint32_t word = index * inverse_ >> 32;
    return {word_ + word, shift_ + (index - word * per_word_) * bits_, mask_, low_};
  }
  void initialise(std::vector<uint64_t>& state, int64_t value) const;
  // Sets the bits of the elements `first` to `last`.
  void mark(std::vector<uint64_t>& mask, uint32_t first, uint32_t last) const;
  BitField bit_field(uint32_t index = 0) const {
    return {word_ + index / per_word_, shift_ + index % per_word_ * bits_, bits_};
  }
  int64_t low() const { return low_; }
  uint64_t total_bits() const { return uint64_t{bits_} * size_; }

 private:
  friend class Packer;
  friend class Queue;
  // The bits must fit an element. For the second, the index must be that of one that is not in use.
  void set_bits(Emitter& code, Value index, Value bits) const;
  void fill_bits(Emitter& code, Value index, Value bits) const;
  uint32_t per_word() const { return per_word_; }
  uint32_t words() const { return total_bits() == 0 ? 0 : (size_ + per_word() - 1) / per_word(); }
  uint32_t elements_in(uint32_t word) const;
  int64_t mask_of(uint32_t word) const;
  Value mask_below(Value word, uint32_t like, Value index) const;
  // Runs `body` at least for each word from the element's on. It also gets a word that has the same layout.
  void for_words_from(Emitter& code, Value index, const std::function<void(Value, uint32_t)>& body) const;
  std::pair<Value, Value> locate(Value index) const;
  Value passing(Value elements, BitField field, const RangeTest& test) const;

  int64_t low_ = 0;
  uint32_t bits_ = 0;
  uint32_t size_ = 0;
  uint32_t word_ = 0;
  uint32_t shift_ = 0;
  uint64_t mask_ = 0;
  uint32_t per_word_ = 1;
  uint64_t inverse_ = 0;  // Of `per_word_`, times 2^32; or 0 if one word holds all.
};

// Gives columns their places.
class Packer {
 public:
  uint32_t queue_width = 0;  // Of the queues that are laid out next, or 0 for their capacities.

  // The column must stay where it is until pack().
  void add(Column& column, size_t component) { columns_.emplace_back(&column, component); }

  // Gives the width of a state in words, and fills in the mask of each component. Past `max_words` it gives
  // up, and gives the width so far.
  size_t pack(std::vector<Component>& components, size_t max_words);
  // The component whose columns have the most bits, and how many.
  std::pair<size_t, uint64_t> largest() const;

 private:
  std::vector<std::pair<Column*, size_t>> columns_;
};

// The parts that an entry of a queue can have.
enum class Part : uint8_t {
  kKind,
  kLast,
  kAddress,
  kValue,
  kExpected,
  kFence,
  kSignaled,
  kId,
  kLocal,
  kAhead,
  kPlaces,
  kPersists,
  kRegion,  // Plus 1, so that none is 0.
  kKey,
  kStrict,
  kDeviceAhead,
  kAwaited,         // By a `revoke` of its region.
  kUnseen,          // The unseen receives before its post, as language/doorbells.h packs them.
  kEndsConnection,  // What is behind it in the placement queue came on a fresh one.
  kStale
};
inline constexpr size_t kParts = static_cast<size_t>(Part::kStale) + 1;

// A bounded queue, oldest first. A part that is given no range takes no bits.
class Queue {
 public:
  static constexpr int64_t kTooNarrow = 6;  // The status that a step leaves with if it outgrows the width.

  Range& range(Part part) { return ranges_[static_cast<size_t>(part)]; }
  const Range& range(Part part) const { return ranges_[static_cast<size_t>(part)]; }
  int64_t low(Part part) const { return range(part).low; }
  void lay_out(uint32_t capacity, Packer& packer, size_t component);

  Value size(Emitter& code) const { return size_.get(code); }
  // The index must be below the capacity. An entry that is not in use reads as its lowest values.
  Value get(Emitter& code, Value index, Part part) const;
  void set(Emitter& code, Value index, Part part, Value value) const;
  using Entry = std::vector<std::pair<Part, Value>>;
  // Parts that are left out take their lowest value.
  void push(Emitter& code, const Entry& entry) const;
  Entry entry(Emitter& code, Value index) const;  // All its parts.
  void insert(Emitter& code, Value index, const Entry& entry) const;
  void replace(Emitter& code, Value index, const Entry& entry) const;
  void remove(Emitter& code, Value index) const;
  void truncate(Emitter& code, Value size) const;
  // Runs `body` for each entry whose parts pass the tests, and perhaps for others. The bounds must be in
  // range.
  void for_each_passing(Emitter& code, const std::vector<std::pair<Part, RangeTest>>& tests,
                        const std::function<void(Value)>& body) const;
  uint32_t capacity() const { return capacity_; }
  // The entries that have bits. Below the capacity the last is never in use, and stands for all past it.
  uint32_t width() const { return width_; }

  // As in Column.
  const Column& size_column() const { return size_; }
  BitField size_field() const { return size_.bit_field(); }
  BitField bit_field(uint32_t index, Part part) const;
  uint32_t read_size(const uint64_t* state) const { return size_.read(state); }
  int64_t read(const uint64_t* state, uint32_t index, Part part) const {
    const auto [lane, shift] = places_[static_cast<size_t>(part)];
    const uint64_t mask = masks_[static_cast<size_t>(part)];
    return static_cast<int64_t>(
        (mask == 0 ? 0 : static_cast<uint64_t>(lanes_[lane].read(state, index)) >> shift & mask) + low(part));
  }
  // One part of every entry, which only read() and place() can use. A copy makes a loop over them quick.
  Column column(Part part) const {
    const auto [lane, shift] = places_[static_cast<size_t>(part)];
    Column view = lanes_[lane];
    view.mask_ &= masks_[static_cast<size_t>(part)];
    view.shift_ += view.mask_ == 0 ? 0 : shift;
    view.low_ = low(part);
    return view;
  }
  Place place(uint32_t index, Part part) const { return column(part).place(index); }

 private:
  Value grow(Emitter& code) const;
  Value pack(Emitter& code, size_t lane, const Entry& entry) const;

  // The parts of an entry lie side by side in lanes of at most 64 bits, each a column.
  struct Seat {
    uint32_t lane = 0;
    uint32_t shift = 0;
  };
  std::array<Range, kParts> ranges_;
  std::array<Seat, kParts> places_;
  std::array<uint64_t, kParts> masks_{};
  std::vector<Column> lanes_;
  Column size_;
  uint32_t capacity_ = 0;
  uint32_t width_ = 0;
};

}  // namespace ringcheck::compiler

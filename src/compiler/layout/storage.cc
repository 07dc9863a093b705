#include "compiler/layout/storage.h"

#include <algorithm>
#include <map>

#include "language/program.h"

namespace ringcheck::compiler {
namespace {

constexpr uint32_t kMostUnrolledWords = 64;     // Of a column. The code for a longer one is a loop.
constexpr uint32_t kMostWordsAlwaysMoved = 16;  // A longer queue moves only the words that are in use.

int64_t ones(uint32_t bits) { return bits >= 64 ? -1 : static_cast<int64_t>((uint64_t{1} << bits) - 1); }

}  // namespace

void Range::include(int64_t lowest, int64_t highest) {
  ensure(low <= high && lowest <= highest, "a range that is widened does not wrap");
  *this = empty ? Range(lowest, highest) : Range(std::min(low, lowest), std::max(high, highest));
}

uint32_t Column::elements_in(uint32_t word) const { return std::min(per_word(), size_ - word * per_word()); }

int64_t Column::mask_of(uint32_t word) const { return ones(elements_in(word) * bits_) << shift_; }

// The bits of one of the column's words that belong to the elements before `index`.
Value Column::mask_below(Value word, uint32_t like, Value index) const {
  const Value within = index - word * per_word();
  const Value some = ((Value(1) << within * bits_) - 1) << shift_;
  const Value mask = select(within >= elements_in(like), mask_of(like), some);
  return word.is(0) ? mask : select(within <= 0, 0, mask);
}

void Column::for_words_from(Emitter& code, Value index,
                            const std::function<void(Value, uint32_t)>& body) const {
  const uint32_t looped = words() > kMostUnrolledWords ? words() - 1 : 0;
  if (looped != 0) {
    code.for_range(index / per_word(), looped, [&](Value word) { body(word, 0); });
  }
  for (uint32_t word = looped; word < words(); ++word) {
    body(word, word);
  }
}

std::pair<Value, Value> Column::locate(Value index) const {
  if (size_ == 1) {
    return {word_, shift_};
  }
  if (words() == 1) {
    return {word_, index * bits_ + shift_};
  }
  // This product gives the quotient for 2^26 elements, and a state has fewer bits than that.
  const Value word = index * static_cast<int64_t>(inverse_) >> 32;
  return {word + word_, (index - word * per_word()) * bits_};
}

Value Column::get(Emitter& code, Value index) const {
  if (words() == 0) {
    return low_;
  }
  const auto [word, shift] = locate(index);
  return (code.state_word(word) >> shift & ones(bits_)) + low_;
}

void Column::set(Emitter& code, Value index, Value value) const {
  if (words() != 0) {
    set_bits(code, index, code.confined(value - low_, mask_));
  }
}

void Column::set_bits(Emitter& code, Value index, Value bits) const {
  if (words() != 0) {
    const auto [word, shift] = locate(code.confined(index, size_ - 1));
    code.set_state_word(word, (code.state_word(word) & ~(ones(bits_) << shift)) | bits << shift);
  }
}

void Column::set_all(Emitter& code, const std::vector<std::pair<const Column*, Value>>& columns) {
  std::map<uint32_t, std::pair<int64_t, Value>>
      changes;  // For each word, the bits that change and their values.
  for (const auto& [column, value] : columns) {
    if (column->words() != 0) {
      auto& [mask, bits] = changes[column->word_];
      mask |= column->mask_of(0);
      bits = bits | code.confined(value - column->low_, column->mask_) << column->shift_;
    }
  }
  for (const auto& [word, change] : changes) {
    code.set_state_word(word, (code.state_word(word) & ~change.first) | change.second);
  }
}

void Column::add(Emitter& code, Value amount) const {
  if (!amount.is(0)) {
    set(code, get(code) + amount);
  }
}

void Column::fill_bits(Emitter& code, Value index, Value bits) const {
  if (words() != 0 && !bits.is(0)) {
    const auto [word, shift] = locate(index);
    code.set_state_word(word, code.state_word(word) | bits << shift);
  }
}

void Column::remove(Emitter& code, Value index, Value used) const {
  const auto close_up = [&](Value word, uint32_t like, Value kept) {
    const Value old = code.state_word(word + word_);
    Value moved = elements_in(like) == 1 ? 0 : (old & mask_of(like)) >> bits_;
    if (like + 1 < words()) {
      moved = moved | (code.state_word(word + word_ + 1) & ones(bits_)) << (per_word() - 1) * bits_;
    }
    const Value changed = ~kept & mask_of(like);
    code.set_state_word(word + word_, (old & ~changed) | (moved & changed));
  };
  const auto close_up_from_index = [&](Value word, uint32_t like) {
    close_up(word, like, mask_below(word, like, index));
  };
  if (words() <= kMostWordsAlwaysMoved) {
    return for_words_from(code, index, close_up_from_index);
  }
  const uint32_t last = words() - 1;
  const Value first = locate(index).first - word_;
  const Value top = locate(used).first - word_;
  code.when(first < last, [&] { close_up_from_index(first, 0); });
  code.for_range(first + 1, select(top < last, top + 1, last), [&](Value word) { close_up(word, 0, 0); });
  close_up_from_index(last, last);
}

void Column::truncate(Emitter& code, Value size) const {
  for_words_from(code, size, [&](Value word, uint32_t like) {
    code.set_state_word(word + word_,
                        code.state_word(word + word_) & (mask_below(word, like, size) | ~mask_of(like)));
  });
}

// Gives the lowest bit of each element that passes. `elements` begin at bit 0.
Value Column::passing(Value elements, BitField field, const RangeTest& test) const {
  uint64_t lowest = 0;
  for (uint32_t index = 0; index < elements_in(0); ++index) {
    lowest |= uint64_t{1} << index * bits_;
  }
  // With its top bit set aside, a field can be added to or taken from and leave the next one alone.
  const auto top = static_cast<int64_t>(lowest << (field.bits - 1));
  const auto rest = static_cast<int64_t>(top - lowest);
  const auto at_least = [&](Value a, Value b) {
    return (a & ~b) | (~(a ^ b) & (((a & rest) | top) - (b & rest)));
  };
  const Value fields = elements >> field.shift;
  const Value low = test.low * static_cast<int64_t>(lowest);
  const bool is_one_value = test.low.is_same_as(test.high);
  const Value inside =
      is_one_value ? ~((((fields ^ low) & rest) + rest) | (fields ^ low))
                   : at_least(fields, low) & at_least(test.high * static_cast<int64_t>(lowest), fields);
  return (inside & top) >> (field.bits - 1);
}

void Column::for_each_passing(Emitter& code, Value size, const Tests& tests,
                              const std::function<void(Value)>& body) const {
  if (words() == 0 || tests.empty()) {
    return code.for_range(0, size, body);
  }
  code.for_range(0, words() == 1 ? 1 : (size + (per_word() - 1)) / per_word(), [&](Value word) {
    const Value first = word * per_word();
    const Value elements = code.state_word(word + word_) >> shift_;
    Value all = select(size - first >= elements_in(0), -1, (Value(1) << (size - first) * bits_) - 1);
    for (const auto& [field, test] : tests) {
      all = all & passing(elements, field, test);
    }
    const Cell left = code.cell(all);
    code.repeat_while([&] { return left.get(); },
                      [&] {
                        body(first + code.trailing_zeros(left.get()) / bits_);
                        left.set(left.get() & (left.get() - 1));
                      });
  });
}

void Column::initialise(std::vector<uint64_t>& state, int64_t value) const {
  for (uint32_t index = 0; bits_ != 0 && index < size_; ++index) {
    state[word_ + index / per_word()] |= (static_cast<uint64_t>(value) - low_)
                                         << (shift_ + index % per_word() * bits_);
  }
}

void Column::mark(std::vector<uint64_t>& mask, uint32_t first, uint32_t last) const {
  for (uint32_t index = first; bits_ != 0 && index <= last; ++index) {
    mask[word_ + index / per_word()] |= static_cast<uint64_t>(ones(bits_))
                                        << (shift_ + index % per_word() * bits_);
  }
}

size_t Packer::pack(std::vector<Component>& components, size_t max_words) {
  // Columns of several words go first. Each other one takes the tightest gap, the widest first.
  std::multimap<uint64_t, std::pair<Column*, size_t>, std::greater<>> by_width;
  for (const auto& entry : columns_) {
    by_width.emplace(entry.first->total_bits(), entry);
  }
  std::vector<uint32_t> used_bits;
  for (const auto& [width, entry] : by_width) {
    const auto [column, component] = entry;
    if (column->words() == 0 || used_bits.size() > max_words) {
      continue;
    }
    column->word_ = used_bits.size();
    for (uint32_t word = 0; column->words() == 1 && word < used_bits.size(); ++word) {
      if (used_bits[word] + column->total_bits() <= 64 && used_bits[word] >= column->shift_) {
        column->word_ = word;
        column->shift_ = used_bits[word];
      }
    }
    used_bits.resize(std::max<size_t>(used_bits.size(), column->word_ + column->words()));
    components[component].mask.resize(used_bits.size());
    for (uint32_t word = 0; word < column->words(); ++word) {
      used_bits[column->word_ + word] += column->elements_in(word) * column->bits_;
      components[component].mask[column->word_ + word] |= column->mask_of(word);
    }
  }
  const size_t words = std::max<size_t>(used_bits.size(), 1);
  for (Component& component : components) {
    component.mask.resize(std::min(words, max_words));
  }
  return words;
}

std::pair<size_t, uint64_t> Packer::largest() const {
  std::map<size_t, uint64_t> bits;
  for (const auto& [column, component] : columns_) {
    bits[component] += column->words() > 1 ? uint64_t{64} * column->words() : column->total_bits();
  }
  return *std::ranges::max_element(bits, {}, [](const auto& each) { return each.second; });
}

void Queue::lay_out(uint32_t capacity, Packer& packer, size_t component) {
  capacity_ = capacity;
  width_ = packer.queue_width == 0 ? capacity : std::min(capacity, packer.queue_width + 1);
  std::vector<uint32_t> lane_bits = {0};
  for (size_t part = 0; part < kParts; ++part) {
    if (lane_bits.back() + ranges_[part].bits() > 64) {
      lane_bits.push_back(0);
    }
    places_[part] = {static_cast<uint32_t>(lane_bits.size() - 1), lane_bits.back()};
    lane_bits.back() += ranges_[part].bits();
    masks_[part] = ones(ranges_[part].bits());
  }
  for (const uint32_t bits : lane_bits) {
    lanes_.emplace_back(Range(0, ones(bits)), width_);
  }
  size_ = Column(Range(0, capacity));
  packer.add(size_, component);
  for (Column& lane : lanes_) {
    packer.add(lane, component);
  }
}

BitField Queue::bit_field(uint32_t index, Part part) const {
  const auto [lane, shift] = places_[static_cast<size_t>(part)];
  const BitField entry = lanes_[lane].bit_field(index);
  return range(part).bits() == 0 ? BitField() : BitField{entry.word, entry.shift + shift, range(part).bits()};
}

Value Queue::get(Emitter& code, Value index, Part part) const {
  const Range& range = ranges_[static_cast<size_t>(part)];
  if (range.bits() == 0) {
    return range.low;
  }
  const auto [lane, shift] = places_[static_cast<size_t>(part)];
  const Value held = width_ == capacity_ ? index : select(below(index, width_), index, width_ - 1);
  return (lanes_[lane].get(code, held) >> shift & ones(range.bits())) + range.low;
}

void Queue::set(Emitter& code, Value index, Part part, Value value) const {
  if (const uint32_t bits = ranges_[static_cast<size_t>(part)].bits(); bits != 0) {
    const auto [lane, shift] = places_[static_cast<size_t>(part)];
    const Value rest = lanes_[lane].get(code, index) & ~(ones(bits) << shift);
    lanes_[lane].set_bits(code, index, rest | pack(code, lane, {{part, value}}));
  }
}

Value Queue::pack(Emitter& code, size_t lane, const Entry& entry) const {
  Value packed = 0;
  for (const auto& [part, value] : entry) {
    const auto index = static_cast<size_t>(part);
    if (places_[index].lane == lane && ranges_[index].bits() != 0) {
      packed = packed | code.confined(value - ranges_[index].low, masks_[index]) << places_[index].shift;
    }
  }
  return packed;
}

// Gives the index of the new entry.
Value Queue::grow(Emitter& code) const {
  code.when(width_ == capacity_ ? 0 : size(code) >= width_ - 1, [&] {
    code.reach(Points::kTooNarrow);
    code.abandon(kTooNarrow);
  });
  const Value index = capacity_ == 0 ? 0 : code.confined(size(code), width_ - 1);
  size_.set_bits(code, 0, index + 1);
  return index;
}

void Queue::push(Emitter& code, const Entry& entry) const {
  const Value index = grow(code);
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    lanes_[lane].fill_bits(code, index, pack(code, lane, entry));
  }
}

Queue::Entry Queue::entry(Emitter& code, Value index) const {
  Entry parts;
  for (size_t part = 0; part < kParts; ++part) {
    parts.emplace_back(static_cast<Part>(part), get(code, index, static_cast<Part>(part)));
  }
  return parts;
}

void Queue::insert(Emitter& code, Value index, const Entry& entry) const {
  const Value end = grow(code);
  code.for_range(0, end - index, [&](Value moved) {
    for (const Column& lane : lanes_) {
      lane.set_bits(code, end - moved, lane.get(code, end - moved - 1));
    }
  });
  replace(code, index, entry);
}

void Queue::replace(Emitter& code, Value index, const Entry& entry) const {
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    lanes_[lane].set_bits(code, index, pack(code, lane, entry));
  }
}

void Queue::remove(Emitter& code, Value index) const {
  for (const Column& lane : lanes_) {
    lane.remove(code, index, size(code));
  }
  size_.add(code, -1);
}

void Queue::for_each_passing(Emitter& code, const std::vector<std::pair<Part, RangeTest>>& tests,
                             const std::function<void(Value)>& body) const {
  Column::Tests of_lane;
  for (const auto& [part, test] : tests) {
    if (const auto [lane, shift] = places_[static_cast<size_t>(part)]; lane == 0 && range(part).bits() != 0) {
      of_lane.push_back(
          {{.shift = shift, .bits = range(part).bits()}, {test.low - low(part), test.high - low(part)}});
    }
  }
  lanes_[0].for_each_passing(code, size(code), of_lane, body);
}

void Queue::truncate(Emitter& code, Value size) const {
  for (const Column& lane : lanes_) {
    lane.truncate(code, size);
  }
  size_.set(code, size);
}

}  // namespace ringcheck::compiler

#include "compiler/marks/marks.h"

#include <algorithm>
#include <bit>

namespace ringcheck::compiler {

std::span<const Mark> Marks::on(uint32_t word) const {
  const auto [first, last] =
      std::ranges::equal_range(all, word, {}, [](Mark mark) { return static_cast<uint32_t>(mark.word); });
  return {first, last};
}

void Marks::add(Mark mark, uint64_t values) {
  const auto implies = [&](Mark strong, Mark weak) {
    return strong.word == weak.word && strong.reader == weak.reader && strong.outputs >= weak.outputs &&
           strong.is_unread <= weak.is_unread && weak.allows(strong.first, strong.more, values);
  };
  if (std::ranges::any_of(on(mark.word), [&](Mark old) { return implies(old, mark); })) return;
  std::erase_if(all, [&](Mark old) { return implies(mark, old); });
  const auto bits = [](Mark each) { return std::bit_cast<uint64_t>(each); };
  all.insert(std::ranges::lower_bound(all, bits(mark), {}, bits), mark);
}

void Marks::unpack(const uint64_t* words) {
  early = words[0] % (uint64_t{1} << kMostSources);
  all.resize(words[0] >> kMostSources);
  std::transform(words + 1, words + 1 + all.size(), all.begin(),
                 [](uint64_t bits) { return std::bit_cast<Mark>(bits); });
}

void Marks::pack(std::span<uint64_t> words) const {
  words[0] = all.size() << kMostSources | early;
  const auto bits = [](Mark mark) { return std::bit_cast<uint64_t>(mark); };
  std::fill(std::ranges::transform(all, words.begin() + 1, bits).out, words.end(), 0);
}

}  // namespace ringcheck::compiler

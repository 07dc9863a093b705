// Seeded choices that do not depend on the compiler or its library.
#pragma once

#include <random>
#include <string>
#include <vector>

namespace ringcheck::generator {

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  int between(int low, int high) { return low + static_cast<int>(engine_() % (high - low + 1)); }
  bool chance(int percent) { return between(1, 100) <= percent; }

  template <typename Item>
  Item among(const std::vector<Item>& items) {
    return items[engine_() % items.size()];
  }
  template <typename Item>
  Item one_of(std::initializer_list<Item> items) {
    return items.begin()[engine_() % items.size()];
  }
  std::string maybe(int percent, const std::string& text) { return chance(percent) ? text : ""; }

 private:
  std::mt19937_64 engine_;
};

// Like fmt::format, but braces are literal, `$1` to `$9` are the parts, and the parts are evaluated in order.
inline std::string fill(std::string_view pattern, const std::vector<std::string>& parts) {
  std::string text;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i] == '$') {
      text += parts.at(pattern[++i] - '1');
    } else {
      text += pattern[i];
    }
  }
  return text;
}

}  // namespace ringcheck::generator

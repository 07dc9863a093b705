#include "language/smaller_sizes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ranges>
#include <set>

#include "base/error.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/syntax/lexer.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

using language::Token;
using SmallValues = std::map<int64_t, int64_t>;  // For each value of a size.

constexpr int64_t kLeastSize = 2;
constexpr int64_t kLargestConstant = 3;
constexpr int64_t kLapsOfALength = 4;
constexpr int64_t kOffset = 3;  // See SmallerSizes::scale.
constexpr int64_t kLargestSize = int64_t{1} << 40U;
constexpr int64_t kMostSkipped = 256;  // To find a value that keeps its relations.

// How the text uses its names.
struct NameUses {
  std::set<std::string> derived;   // Parameters whose default names another.
  std::set<std::string> switches;  // As in `BUG == 4` or `BUGS & 4`. A size may be compared with 0 or 1.
  std::set<std::string> wraps;     // As in `mod WRAP`.
  std::set<int64_t> divisors;      // As in `taken % 2`.
  std::set<int64_t> fixed_wraps;   // As in `mod 256`.
  bool masks_by_size = false;      // As in `index & (SLOTS - 1)`, which needs a power of two.
};

void note_use(std::span<const Token> tokens, size_t at, NameUses& uses) {
  const auto is = [&](ptrdiff_t offset, std::initializer_list<std::string_view> symbols) {
    const size_t index = at + offset;
    return index < tokens.size() && tokens[index].kind != Token::kString &&
           std::ranges::count(symbols, tokens[index].text) != 0;
  };
  const std::string& name = tokens[at].text;
  for (const ptrdiff_t side : {-1, 1}) {
    if (at + 2 * side >= tokens.size() || tokens[at + 2 * side].kind != Token::kNumber) continue;
    const int64_t number = language::parse_integer(tokens[at + 2 * side].text).value_or(0);
    // In `sent % SLOTS == 2` it is not what is compared.
    const bool is_whole_operand = !is(-side, {"%", "/", "*", "+", "-"});
    if (is_whole_operand && (is(side, {"&"}) || (is(side, {"==", "!="}) && number > 1)))
      uses.switches.insert(name);
  }
  uses.masks_by_size |= (is(-1, {"&"}) || (is(-2, {"&"}) && is(-1, {"("}))) && is(1, {"-"});
  if (is(-1, {"mod"})) uses.wraps.insert(name);
  if (!is(-1, {"param"})) return;
  const auto rest = tokens.subspan(at);
  const auto end = std::ranges::find(rest, ";", &Token::text);
  const auto value = std::ranges::find(rest.begin(), end, "=", &Token::text);
  if (std::ranges::count(value, end, Token::kWord, &Token::kind) != 0) uses.derived.insert(name);
}

NameUses name_uses(const Variant& variant) {
  NameUses uses;
  for (uint32_t file = 0; file < variant.files.size(); ++file) {
    const std::vector<Token> tokens = language::tokenize(variant.files[file].text, file);
    for (size_t at = 0; at < tokens.size(); ++at) {
      if (tokens[at].kind == Token::kWord) note_use(tokens, at, uses);
      const int64_t number =
          tokens[at].kind == Token::kNumber ? language::parse_integer(tokens[at].text).value_or(0) : 0;
      if (number > 1 && at > 0 && tokens[at - 1].text == "%") uses.divisors.insert(number);
      if (number > 1 && at > 0 && tokens[at - 1].text == "mod") uses.fixed_wraps.insert(number);
    }
  }
  return uses;
}

auto faults_of(const Program& program) {
  return std::tuple(program.loss, program.link_failures, program.nic_failures, program.crashes);
}

// Sizes keep their relations within each of these.
enum Family : uint8_t { kCapacities, kActors, kFamilies };

std::optional<Family> family_of(const Program& program, const std::string& name, int64_t value) {
  std::optional<Program> less = program_at_sizes(program, {{name, value - 1}});
  if (!less) less = program_at_sizes(program, {{name, value / 2}});
  if (!less) return kCapacities;  // Others must shrink with it.
  if (faults_of(*less) != faults_of(program)) return {};
  if (less->threads.size() == program.threads.size() &&
      less->queue_pairs.size() == program.queue_pairs.size())
    return kCapacities;
  return kActors;
}

std::array<Sizes, kFamilies> sizes_of(const Program& program, const NameUses& uses) {
  std::array<Sizes, kFamilies> sizes;
  for (const auto& [name, text] : program.params) {
    const int64_t value = language::parse_integer(text).value_or(0);
    const bool follows = uses.derived.contains(name) && !program.variant.defines.contains(name);
    if (value <= kLargestConstant || value > kLargestSize || follows || uses.switches.contains(name) ||
        name.starts_with(kSettingPrefix))
      continue;
    if (const std::optional<Family> family = family_of(program, name, value)) sizes.at(*family)[name] = value;
  }
  return sizes;
}

std::set<int64_t> values_of(const Sizes& sizes) {
  const auto values = sizes | std::views::values;
  return {values.begin(), values.end()};
}

// A counter must still wrap where its slots do, if the text has a number for either.
bool fits_text(int64_t value, int64_t small, const Sizes& sizes, const NameUses& uses) {
  const auto is_power = [](int64_t number) { return std::has_single_bit(static_cast<uint64_t>(number)); };
  const bool wraps = std::ranges::any_of(
      sizes, [&](const auto& size) { return size.second == value && uses.wraps.contains(size.first); });
  const auto leaves_rest = [&](int64_t divisor) {
    return value % divisor == 0 && (small % divisor != 0 || small == divisor);
  };
  const auto is_left_a_rest = [&](int64_t wrap) { return wrap % value == 0 && wrap % small != 0; };
  return !(uses.masks_by_size && is_power(value) && !is_power(small)) &&
         !(wraps && std::ranges::any_of(uses.divisors, leaves_rest)) &&
         std::ranges::none_of(uses.fixed_wraps, is_left_a_rest);
}

bool keeps_relations(int64_t value, int64_t small, const SmallValues& lower) {
  return std::ranges::all_of(lower, [&](const auto& other) {
    return (small % other.second == 0) == (value % other.first == 0) &&
           (small >= 2 * other.second || value < 2 * other.first);
  });
}

// The lowest becomes `least`, and each next is at most `widest` times the last, if its relations allow that.
SmallValues shrunken(const Sizes& sizes, int64_t least, int64_t widest, const NameUses& uses) {
  SmallValues small;
  for (const int64_t value : values_of(sizes)) {
    int64_t wanted = least;
    if (!small.empty()) {
      const auto [last, its_small] = *small.rbegin();
      const double ratio = std::min<double>(static_cast<double>(value) / static_cast<double>(last), widest);
      wanted = std::max<int64_t>(its_small + 1, std::llround(ratio * static_cast<double>(its_small)));
    }
    const int64_t end = std::min(value, wanted + kMostSkipped);
    while (wanted < end && !(keeps_relations(value, wanted, small) && fits_text(value, wanted, sizes, uses)))
      ++wanted;
    small[value] = wanted < end ? wanted : value;
  }
  return small;
}

// A largest size that is far beyond the next, and no more than a stream has, is a length. It becomes a few
// times that, and keeps its remainders if it can. Gives the factor.
double cut_length(const Program& program, const NameUses& uses, Sizes& sizes) {
  const std::set<int64_t> values = values_of(sizes);
  if (values.empty()) return 1;
  const int64_t length = *values.rbegin();
  const int64_t lap = values.size() > 1 ? *std::next(values.rbegin()) : kLargestConstant;
  const auto is_as_long = [&](const Stream& stream) { return stream.messages >= length; };
  if (length < 2 * kLapsOfALength * lap || std::ranges::none_of(program.streams, is_as_long)) return 1;
  int64_t cut = kLapsOfALength * lap + length % lap;
  for (int64_t skipped = 0; !fits_text(length, cut, sizes, uses); cut += lap) {
    if (++skipped > kMostSkipped) return 1;
  }
  for (auto& [name, value] : sizes) value = std::min(value, cut);
  return static_cast<double>(length - lap) / static_cast<double>(cut - lap);
}

// A queue that is far deeper than the other sizes only makes a state wide.
void shrink_depth(const Program& program, Sizes& sizes) {
  constexpr int64_t kPlacesOfASize = 8;
  const auto depth = program.variant.defines.find("fabric.depth");
  if (depth == program.variant.defines.end()) return;
  const int64_t ample = kPlacesOfASize * std::ranges::max(sizes | std::views::values);
  if (language::parse_integer(depth->second) > ample) sizes[depth->first] = ample;
}

}  // namespace

std::vector<SmallerSizes> smaller_sizes(const Program& program) {
  if (has_any_length(program)) return {};
  const NameUses uses = name_uses(program.variant);
  std::array<Sizes, kFamilies> families = sizes_of(program, uses);
  const double repeats = cut_length(program, uses, families[kCapacities]);
  int64_t largest = 0;
  for (const Sizes& family : families) {
    for (const auto& [name, value] : family) largest = std::max(largest, value);
  }
  std::vector<SmallerSizes> all;
  const auto add = [&](int64_t least, int64_t widest) {
    SmallerSizes copy{.repeats = repeats};
    for (const Sizes& family : families) {
      const SmallValues small = shrunken(family, least, widest, uses);
      for (const auto& [name, value] : family) {
        copy.sizes[name] = small.at(value);
        copy.scale +=
            std::log(static_cast<double>(small.at(value) + kOffset) / static_cast<double>(value + kOffset));
      }
    }
    copy.scale /= static_cast<double>(copy.sizes.size());
    shrink_depth(program, copy.sizes);
    if ((copy.scale < 0 || repeats > 1) && (all.empty() || copy.scale > all.back().scale))
      all.push_back(std::move(copy));
  };
  const auto next = [](int64_t number) { return number + std::max<int64_t>(number / 4, 1); };
  for (int64_t widest = 2; widest <= largest; widest = next(widest)) add(kLeastSize, widest);
  for (int64_t least = kLeastSize; least < largest; least = next(least)) add(least, kLargestSize);
  return all;
}

std::optional<Program> program_at_sizes(const Program& program, const Sizes& sizes) {
  Variant variant = program.variant;
  for (const auto& [name, value] : sizes) variant.defines[name] = std::to_string(value);
  try {
    Program smaller = build_program(variant);
    require_goal(smaller);
    return smaller;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace ringcheck

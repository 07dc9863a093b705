#include "cli/growth.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <regex>
#include <utility>

#include "base/error.h"
#include "base/rung.h"
#include "language/frontend.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kLongestFormula = 1000;

bool names(const std::string& formula, const std::string& parameter) {
  static const std::regex kName(R"([\w.]+)");
  const std::sregex_token_iterator end;
  return formula.size() <= kLongestFormula &&
         std::find(std::sregex_token_iterator(formula.begin(), formula.end(), kName), end, parameter) != end;
}

// The language works it out, as the default of a parameter.
std::optional<std::string> value_of_formula(const std::string& formula, const Defines& known) {
  std::string text;
  for (const auto& [other, value] : known) {
    if (names(formula, other)) text += fmt::format("param {} = {};\n", other, value);
  }
  text += fmt::format("param tied_value = {};\n", formula);
  text += "fabric { } host tied_host { } process tied_process on tied_host { }";
  try {
    const Program program = build_program({{{"formula", text}}, {}});
    return Defines(program.params.begin(), program.params.end()).at("tied_value");
  } catch (const InputError&) {
    return {};
  }
}

}  // namespace

std::vector<uint64_t> Growth::sizes() const {
  constexpr uint64_t kEverySizeUpTo = 8;
  std::vector<uint64_t> all = {from};
  while (all.back() < to) {
    const uint64_t step = all.back() < kEverySizeUpTo ? 1 : std::bit_floor(all.back()) / 2;
    all.push_back(std::min((all.back() / step + 1) * step, to));
  }
  return all;
}

Defines Growth::defines_at(uint64_t size, Defines defines) const {
  if (!defines.emplace(parameter, std::to_string(size)).second)
    throw InputError(fmt::format("{} cannot both grow and be set", parameter));
  const auto names_any = [](const std::string& formula, const Defines& among) {
    return std::ranges::any_of(among, [&](const auto& other) { return names(formula, other.first); });
  };
  Defines tied;
  for (size_t before = SIZE_MAX; std::exchange(before, tied.size()) != tied.size();) {
    for (const auto& [name, value] : defines) {
      if (names(value, parameter) || names_any(value, tied)) tied.emplace(name, value);
    }
  }
  while (!tied.empty()) {
    const auto next =
        std::ranges::find_if(tied, [&](const auto& tie) { return !names_any(tie.second, tied); });
    if (next == tied.end())
      throw InputError(fmt::format("{}={} needs a value that is tied to itself", tied.begin()->first,
                                   tied.begin()->second));
    const std::optional<std::string> value = value_of_formula(next->second, defines);
    if (!value) {
      throw InputError(fmt::format(
          "with {}={}, {}={} must give a whole number, from parameters that are set to numbers beside it",
          parameter, size, next->first, next->second));
    }
    defines[next->first] = *value;
    tied.erase(next);
  }
  return defines;
}

std::optional<Growth> parse_growth(const std::string& text) {
  static const std::regex kForm(R"(([\w.]+)=(\d{1,10})\.\.(\d{1,10}))");
  std::smatch parts;
  if (text.size() > kLongestFormula || !std::regex_match(text, parts, kForm)) return {};
  Growth growth{parts[1], std::stoull(parts[2]), std::stoull(parts[3])};
  if (growth.from > growth.to || growth.to > kLargestRung) return {};
  return growth;
}

}  // namespace ringcheck::cli

#include "language/sweep.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <ranges>
#include <regex>

#include "base/error.h"

namespace ringcheck {
namespace {

// Whether a list such as 2,500 may be meant as one number. One whose values double, as 64,128, is not.
bool may_be_one_number(const std::string& list, const std::vector<std::string>& values) {
  static const std::regex kThousands(R"([-+]?\d{1,3}(,\d{3}){1,6})");
  constexpr size_t kLongestNumber = 28;
  const auto breaks_doubling = [](const std::string& one, const std::string& next) {
    return std::stoi(next) != 2 * std::stoi(one);
  };
  return list.size() <= kLongestNumber && std::regex_match(list, kThousands) &&
         std::ranges::adjacent_find(values, breaks_doubling) != values.end();
}

// A comma in parentheses belongs to a formula, as in min(SLOTS,16).
std::vector<std::string_view> items_of_list(std::string_view list) {
  std::vector<std::string_view> items;
  size_t start = 0;
  int open = 0;
  for (size_t at = 0; at < list.size(); ++at) {
    open += list[at] == '(' ? 1 : list[at] == ')' ? -1 : 0;
    if (list[at] != ',' || open > 0) continue;
    items.push_back(list.substr(start, at - start));
    start = at + 1;
  }
  items.push_back(list.substr(start));
  return items;
}

}  // namespace

Sweep parse_sweep(const std::vector<std::string>& options) {
  Sweep sweep;
  for (const std::string& option : options) {
    const size_t equals = option.find('=');
    if (equals == 0 || equals == std::string::npos || equals + 1 == option.size()) {
      throw InputError(fmt::format("-D {}: error: expected NAME=VALUE", option));
    }
    const std::string name = option.substr(0, equals);
    if (std::ranges::count(sweep | std::views::keys, name) > 0) {
      throw InputError(fmt::format("-D {}: error: {} is set twice", option, name));
    }
    std::vector<std::string> values;
    const std::string list = option.substr(equals + 1);
    const size_t brackets = list.size() > 2 && list.starts_with('[') && list.ends_with(']') ? 1 : 0;
    for (const auto value :
         items_of_list(std::string_view(list).substr(brackets, list.size() - 2 * brackets))) {
      if (value.empty()) throw InputError(fmt::format("-D {}: error: one of the values is empty", option));
      const std::string& text = values.emplace_back(value.begin(), value.end());
      if (values.size() > 1 && text.size() > 1 && text[0] == '0' &&
          std::isdigit(static_cast<unsigned char>(text[1])) != 0) {
        throw InputError(fmt::format(
            "-D {}: error: a comma separates the values of a sweep, so write a number without one", option));
      }
    }
    if (may_be_one_number(list, values)) {
      throw InputError(
          fmt::format("-D {}: error: this could be one number or a sweep; write {}={} or '{}=[{}]'", option,
                      name, fmt::join(values, ""), name, list));
    }
    sweep.emplace_back(name, values);
  }
  return sweep;
}

std::vector<Defines> expand_sweep(const Sweep& sweep) {
  std::vector<Defines> all(1);
  for (const auto& [name, values] : sweep) {
    if (all.size() * values.size() > kMaxSweptVariants) {
      throw InputError(
          fmt::format("A sweep makes more than {} variants", fmt::group_digits(kMaxSweptVariants)));
    }
    std::vector<Defines> longer;
    for (const Defines& defines : all) {
      for (const std::string& value : values) longer.emplace_back(defines)[name] = value;
    }
    all = std::move(longer);
  }
  return all;
}

}  // namespace ringcheck

#include "cli/command.h"

#include <algorithm>
#include <string_view>

namespace ringcheck::cli {
namespace {

std::vector<const Command*>& table() {
  static std::vector<const Command*> entries;
  return entries;
}

}  // namespace

Command::Command(const char* name, Section section, const char* summary, Action (*define)(CLI::App&)) noexcept
    : name(name), section(section), summary(summary), define(define) {
  table().push_back(this);
}

std::vector<const Command*> commands() {
  std::vector<const Command*> sorted = table();
  std::ranges::sort(sorted, {},
                    [](const Command* c) { return std::pair(c->section, std::string_view(c->name)); });
  return sorted;
}

}  // namespace ringcheck::cli

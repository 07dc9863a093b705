#include "support/expectations.h"

#include <algorithm>
#include <cctype>
#include <fstream>
#include <sstream>

#include "language/excluded.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

// Any other error is left to the tests of that combination.
bool is_excluded(const std::filesystem::path& file, const Defines& defines) {
  try {
    build_program(load_variant(file, defines));
    return false;
  } catch (const InputError& error) {
    return dynamic_cast<const Excluded*>(&error) != nullptr;
  }
}

}  // namespace

std::string Expectation::name() const {
  std::string name = file.stem().string();
  for (const auto& [key, value] : defines) {
    name.append("_").append(key).append("_").append(value);
  }
  std::ranges::replace_if(name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  return name;
}

std::vector<Expectation> read_expectations(const std::filesystem::path& file) {
  std::vector<Expectation> expectations;
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  for (const ExpectLine& line : parse_expect_lines(file, text.str())) {
    std::vector<Defines> combinations = expand_sweep(line.sweep());
    const auto is_skipped = [&](const Defines& defines) { return is_excluded(file, defines); };
    // A line with nothing else to check stays, so that its tests fail.
    if (combinations.size() > 1 && !std::ranges::all_of(combinations, is_skipped)) {
      std::erase_if(combinations, is_skipped);
    }
    for (Defines& defines : combinations) {
      expectations.emplace_back(Expectation{line, file}).defines = std::move(defines);
    }
  }
  return expectations;
}

std::vector<Expectation> all_expectations() {
  std::vector<Expectation> all;
  for (const char* folder : {"litmus", "field-bugs"}) {
    const std::filesystem::directory_iterator entries(std::filesystem::path(RINGCHECK_SOURCE_DIR) / "tests" /
                                                      folder);
    for (const std::filesystem::path& file : std::set<std::filesystem::path>(begin(entries), end(entries))) {
      if (file.extension() == ".ring") {
        std::ranges::move(read_expectations(file), std::back_inserter(all));
      }
    }
  }
  return all;
}

Variant litmus_test(uint64_t seed) {
  static const std::vector<Expectation> kAll = all_expectations();
  return load_variant(kAll[seed % kAll.size()].file, kAll[seed % kAll.size()].defines);
}

}  // namespace ringcheck

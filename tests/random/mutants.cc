#include "random/mutants.h"

#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <set>

#include "base/error.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

using Change = std::pair<std::string_view, std::string_view>;

// clang-format off
constexpr auto kEdits = std::to_array<Change>({
    {" < ", " <= "}, {" > ", " >= "}, {" >= ", " > "}, {" == ", " != "}, {" != ", " == "}, {" != ", " > "}, {" == ", " >= "},
    {" + 1", ""}, {" - 1", ""}, {" && ", " || "}, {"+= 1", "+= 0"}, {"await (", "await (!"}, {"signaled = false", "signaled = true"},
    {"signaled = false", "fence = true"}, {"service ", "process "}, {"process ", "service "}, {", 1)", ", 0)"}, {"= 1;", "= 0;"},
    {"write(", "mfence; write("}, {"settle(", "close("}, {"close(", "settle("}});
constexpr auto kSettings = std::to_array<Change>({
    {"loss", "1"}, {"link_failures", "1"}, {"nic_failures", "1"}, {"cpu", "sc"}, {"stores", "1"}, {"depth", "1"}, {"depth", "3"},
    {"unplaced", "1"}, {"frees", "ack"}, {"frees", "poll"}, {"atomics", "ordered"}, {"atomics", "any"}, {"placement", "any"},
    {"placement", "word"}, {"notice", "early"}, {"when_full", "overflow"}, {"reliable", "false"}});
// clang-format on

// clang-format off
constexpr auto kSmallProtocols = std::to_array<Change>({
    {"duplex-credits", "MESSAGES=1 REPLIES=0"}, {"duplex-credits", "MESSAGES=2 REPLIES=0 SLOTS=1 LAZY=1"},
    {"duplex-credits", "MESSAGES=2 FAULTS=0"}, {"faa-revoke", "MESSAGES=2 WINDOW=1"},
    {"faa-revoke", "MESSAGES=2 SLOTS=1 BATCH=1 WINDOW=1"}, {"faa-revoke", "MESSAGES=1 FAULTS=2"},
    {"failback-arm", "MESSAGES=2"}, {"failback-arm", "MESSAGES=3 SLOTS=1 WINDOW=1 SIGNAL=1"},
    {"failback-arm", "MESSAGES=1 FAULTS=2"}, {"mpsc-tickets", "PRODUCERS=1 MESSAGES=2 SLOTS=1"},
    {"mpsc-tickets", "PRODUCERS=1 FAULTS=2"}, {"mpsc-tickets", "FAULTS=0 SLOTS=1"},
    {"srd-reorder", "MESSAGES=2"}, {"srd-reorder", "MESSAGES=3 WINDOW=1"}, {"srd-reorder", "MESSAGES=1 FAULTS=2"},
    {"stripes-flush", "MESSAGES=1"}, {"stripes-flush", "MESSAGES=1 SLOTS=1"}, {"stripes-flush", "MESSAGES=2 SLOTS=1 FAULTS=0"}});
// What the protocols rely on, and the other mutants seldom have.
constexpr auto kProtocolEdits = std::to_array<Change>({
    {"link_failures =", "loss ="}, {"link_failures =", "nic_failures ="}, {"loss =", "link_failures ="},
    {"reuse = fresh", "reuse = same"}, {"rnr = fail", "rnr = wait"}, {"reliable = true", "reliable = false"}});
// clang-format on

constexpr auto kTriggers = std::to_array<std::string_view>(
    {"abort-does-not-excuse-a-hang-behind-a-poll", "abort-does-not-excuse-a-hang-behind-an-old-value",
     "arm-recv-orders-no-write-before-its-post-recv", "record-id-of-an-error-fits-its-variable",
     "record-notice-keeps-a-value-that-was-sent", "srd-values-at-the-top-of-64-bits",
     "stuck-once-a-count-closes-the-guard-behind-its-test", "ticket-wraps-at-64-bits",
     "time-out-flushes-a-pool-under-a-notice", "watched-write-waits-for-ever"});

bool is_valid(const Variant& variant) try {
  build_program(variant);
  return true;
} catch (const InputError&) {
  return false;
}

void edit_a_line(std::string& text, std::mt19937_64& dice) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char c) { return c == '\n'; });
  const auto is_statement = [](const std::string& line) {
    return line.starts_with("  ") && line.ends_with(';');
  };
  for (int tries = 0; tries < 1000 && boost::join(lines, "\n") == text; ++tries) {
    const size_t at = dice() % (lines.size() - 1);
    const uint64_t kind = dice() % 32;
    const auto [from, to] = kEdits[dice() % kEdits.size()];
    if (kind == 0 && is_statement(lines[at])) {
      lines[at].clear();
    } else if (kind == 1 && is_statement(lines[at]) && is_statement(lines[at + 1])) {
      std::swap(lines[at], lines[at + 1]);
    } else if (kind == 2 && is_statement(lines[at])) {
      lines[at] += lines[at];
    } else if (!lines[at].starts_with("//")) {
      boost::replace_first(lines[at], from, to);
    }
  }
  text = boost::join(lines, "\n");
}

}  // namespace

Variant mutated(Variant variant, std::mt19937_64& dice) {
  for (uint64_t edits = dice() % 3; edits > 0; --edits) {
    edit_a_line(variant.files[0].text, dice);
  }
  for (uint64_t settings = dice() % 4; settings > 0; --settings) {
    const auto [name, value] = kSettings[dice() % kSettings.size()];
    variant.defines["fabric." + std::string(name)] = value;
  }
  return variant;
}

Variant mutant_of_protocol(uint64_t seed) {
  const auto [name, size] = kSmallProtocols[seed % kSmallProtocols.size()];
  Variant original = load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/" + std::string(name) + ".ring");
  std::vector<std::string> defines;
  for (const std::string& define : boost::split(defines, size, [](char c) { return c == ' '; })) {
    original.defines[define.substr(0, define.find('='))] = define.substr(define.find('=') + 1);
  }
  for (std::mt19937_64 dice(seed);;) {
    Variant variant = mutated(original, dice);
    variant.defines["BUG"] = std::to_string(dice() % 4 == 0 ? dice() % 4 : 0);
    const auto [from, to] = kProtocolEdits[dice() % kProtocolEdits.size()];
    boost::replace_first(variant.files[0].text, from, to);
    if (is_valid(variant)) {
      return variant;
    }
  }
}

Variant mutant_of_outsider(uint64_t seed) {
  std::set<std::filesystem::path> rings;
  for (const auto& file : std::filesystem::directory_iterator(RINGCHECK_SOURCE_DIR "/bench/outsider")) {
    if (file.path().extension() == ".ring") rings.insert(file.path());
  }
  const Variant original = load_variant(std::next(rings.begin(), seed % rings.size())->string());
  for (std::mt19937_64 dice(seed);;) {
    Variant variant = mutated(original, dice);
    if (dice() % 8 != 0) variant.defines["SLOTS"] = std::to_string(1 + dice() % 2);
    variant.defines["MESSAGES"] = std::to_string(2 + dice() % 2);
    variant.defines["BUG"] = dice() % 4 == 0 ? "true" : "false";
    const auto [from, to] = kProtocolEdits[dice() % kProtocolEdits.size()];
    boost::replace_first(variant.files[0].text, from, to);
    if (is_valid(variant)) return variant;
  }
}

Variant mutant_of_trigger(uint64_t seed) {
  const Variant original = load_variant(RINGCHECK_SOURCE_DIR "/tests/litmus/" +
                                        std::string(kTriggers[seed % kTriggers.size()]) + ".ring");
  for (std::mt19937_64 dice(seed);;) {
    if (Variant variant = mutated(mutated(original, dice), dice); is_valid(variant)) {
      return variant;
    }
  }
}

}  // namespace ringcheck

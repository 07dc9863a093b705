// What Summary says of a crash.
#include <fmt/format.h>

#include "language/crashes.h"
#include "reference/fabric/names.h"
#include "reference/trace/summary.h"

namespace ringcheck {
namespace {

// Empty for no words.
std::string sentence_on_words(std::vector<std::string> words, std::string_view fate) {
  constexpr size_t kMostNamed = 4;
  if (words.empty()) return "";
  if (const size_t count = words.size(); count > kMostNamed) {
    words.resize(kMostNamed);
    words.back() += fmt::format(" and {} more", count - kMostNamed);
  }
  return fmt::format(" {} {} {}.", fmt::join(words, ", "), words.size() == 1 ? "was" : "were", fate);
}

}  // namespace

void Summary::watch_crash(const State& before, const Event& event, uint32_t index) {
  const Program& program = fabric_.program();
  const uint32_t host = event.step.actor;
  const auto is_on_host = [&](uint32_t address) {
    return program.arrays[fabric_.array_of(address)].host == host;
  };
  const std::string crashed = program.hosts[host] + " crashed";
  for (const EndId end : ends_of_host(program, host)) {
    why_in_error_[end] = crashed;
    failed_by_[end] = event.step;
  }
  std::erase_if(holdings_, [&](const auto& holding) { return is_on_host(holding.first); });
  for (const Event::Write& write : event.writes) {
    Word& word = words_[write.address] = Word();
    word.written = index;
    word.writer = "the crash";
  }

  std::vector<std::string> kept;
  std::vector<std::string> lost;
  for (uint32_t address = 0; address < program.words; ++address) {
    const Array& array = program.arrays[fabric_.array_of(address)];
    if (!array.persistent || !is_on_host(address)) continue;
    const int64_t durable = before.durable[address].value;
    if (durable != array.initial) kept.push_back(word_is(fabric_, address, durable));
    if (durable != before.memory[address]) lost.push_back(word_is(fabric_, address, before.memory[address]));
  }
  std::string text = fmt::format("{}.{}{}", crashed, sentence_on_words(kept, "durable"),
                                 sentence_on_words(lost, "visible but not durable"));
  if (!event.lost.empty()) {
    text += fmt::format(" {} was accepted but not yet visible.", named(event.lost.front()));
  }
  lasting_faults_.push_back({text, {index, text}});
}

}  // namespace ringcheck

#include "merge/dead/leftovers.h"

#include <algorithm>

#include "merge/plan.h"

namespace ringcheck {
namespace {

// All that decides whether a word is dead.
struct Fate {
  std::vector<bool> is_read;  // By each prospect of each thread.
  std::set<EndId> readers;
  bool can_die = true;
  bool operator==(const Fate&) const = default;
};

Fate fate_of(const Plan& plan, std::span<const Prospects> threads, uint32_t address) {
  Fate fate;
  for (const Prospects& thread : threads) {
    const auto reads = [&](const Prospect& prospect) { return prospect.words.contains(address); };
    std::ranges::transform(thread.all, std::back_inserter(fate.is_read), reads);
    fate.can_die = fate.can_die && !std::ranges::all_of(thread.all, reads);
    for (const auto& [end, first, last] : thread.adapter_reads) {
      if (first <= address && address <= last) {
        fate.readers.insert(end);
        fate.can_die = fate.can_die && plan.can_fail[end];  // No prospect tells of any other.
      }
    }
  }
  return fate;
}

}  // namespace

std::vector<Leftover> find_leftovers(const Plan& plan, std::span<const Prospects> threads, uint32_t array) {
  const Array& declared = plan.program.arrays[array];
  std::vector<Leftover> found;
  Fate before;
  for (uint32_t element = 0; element < declared.size; ++element) {
    Fate fate = fate_of(plan, threads, declared.first + element);
    if (fate.can_die && fate == before) {
      ++found.back().source.words;
    } else if (fate.can_die) {
      found.push_back({{array, element, kNone, declared.type}, fate.readers});
    }
    before = std::move(fate);
  }
  return found;
}

}  // namespace ringcheck

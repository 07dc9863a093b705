// A search drops a state whose numbering an earlier one includes, so a wrong `includes` can give a false
// `safe`.
#include "reference/trace/numbering.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "language/frontend.h"
#include "reference/checker/numbered_states.h"

namespace ringcheck {
namespace {

struct NumberingUse {
  Numbering numbering;
  std::vector<std::pair<State, Step>> allowed;
};

// All that a search meets if it drops none: by the lengths of the queues, and then by key.
auto all_numberings(const Fabric& fabric) {
  std::map<std::vector<size_t>, std::map<std::string, NumberingUse>> groups;
  std::set<std::pair<std::string, std::string>> seen;
  std::vector<std::pair<State, Numbering>> open;
  fabric.start(open.emplace_back(State(), Numbering(fabric)).first);
  while (!open.empty()) {
    const auto [state, numbering] = std::move(open.back());
    open.pop_back();
    std::string bytes;
    std::string key;
    encode(state, bytes);
    numbering.put_key(key);
    if (!seen.emplace(bytes, key).second) continue;
    std::vector<size_t> lengths;
    for (const EndState& end : state.ends) {
      for (const size_t length : {end.in_flight.size(), end.stale.size()}) lengths.push_back(length);
    }
    NumberingUse& use = groups[lengths].try_emplace(key, NumberingUse{numbering, {}}).first->second;
    std::vector<Step> steps;
    fabric.list_all(state, steps);
    for (const Step step : steps) {
      std::pair next(state, numbering);
      if (!next.second.apply(next.first, step)) continue;
      if (step.kind != StepKind::kThread) use.allowed.emplace_back(state, step);
      open.push_back(std::move(next));
    }
  }
  return groups;
}

// Whether a search drops the second behind the first.
bool drops_soundly(const Fabric& fabric, const Numbering& first, const NumberingUse& second) {
  NumberedStates states(fabric, Numbering::kExact);
  EXPECT_TRUE(states.add(0, first));
  if (states.add(0, second.numbering)) return false;
  EXPECT_TRUE(std::ranges::all_of(second.allowed, [&](std::pair<State, Step> taken) {
    return Numbering(first).apply(taken.first, taken.second);
  }));
  return true;
}

TEST(Numbering, IsDroppedOnlyForOneThatAllowsAllItsSteps) {
  for (const char* ends : {"a <-> b", "b <-> a"}) {
    const std::string text = fmt::format(
        "fabric {{ cpu = sc; }} host a {{ }} host b {{ mem x: 0..2; }} qp q: {}; process sender on a {{ "
        "write(q, b.x, 1, imm = 1); reset(q); write(q, b.x, 2); }} process receiver on b {{ reset(q); }}",
        ends);
    const Program program = build_program({{{"t.ring", text}}, {}});
    const Fabric fabric(program);
    int dropped = 0;
    for (const auto& [lengths, group] : all_numberings(fabric)) {
      for (const auto& [key, first] : group) {
        for (const auto& [other, second] : group)
          dropped += key != other && drops_soundly(fabric, first.numbering, second) ? 1 : 0;
      }
    }
    EXPECT_GT(dropped, 0) << ends;
  }
}

TEST(Numbering, AUnionIsIncludedOnlyIfEachOfItsZonesIs) {
  const auto apart = [](int32_t least, int32_t most) {
    Unknowns two;
    const Unknown low = two.add();
    const Unknown high = two.add();
    two.require(low, high, least);
    two.require(high, low, -most);
    return two;
  };
  Unknowns either = apart(0, 1);
  either.unite(apart(3, 4));
  EXPECT_TRUE(apart(0, 4).includes(either));
  EXPECT_TRUE(either.includes(apart(3, 3)));
  EXPECT_FALSE(apart(0, 3).includes(either));
  EXPECT_FALSE(apart(1, 4).includes(either));
  EXPECT_FALSE(either.includes(apart(1, 3)));
}

}  // namespace
}  // namespace ringcheck

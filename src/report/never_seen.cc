#include "report/never_seen.h"

#include <fmt/core.h>

#include <algorithm>

#include "language/frontend.h"
#include "report/words.h"

namespace ringcheck {

std::vector<std::string> never_seen(const Program& program, const std::vector<bool>& reached) {
  constexpr size_t kMostOfAKind = 4;
  const Points& points = program.points;
  std::vector<std::string> phrases;
  // Of the items that lack what it asks about, it gives the name, and of the others "".
  const auto add = [&](std::string_view lead, const auto& items, const auto& name_if_unseen) {
    std::vector<std::string> names;
    for (uint32_t index = 0; index < items.size(); ++index) {
      std::string name = name_if_unseen(items[index], index);
      if (!name.empty() && std::ranges::count(names, name) == 0) names.push_back(std::move(name));
    }
    if (!names.empty()) phrases.push_back(fmt::format("{} {}", lead, listed(names, kMostOfAKind)));
  };
  if (!reached[program.has_progress ? Points::kProgress : Points::kDone])
    phrases.emplace_back(program.has_progress ? "any progress" : "a run that finished");
  add("the cover", points.goals, [&](const Points::Goal& cover, uint32_t) {
    return reached[cover.point] ? "" : fmt::format("\"{}\"", cover.name);
  });
  const std::array faults = {std::tuple("`loss`", program.loss, Points::kLoss),
                             std::tuple("`link_failures`", program.link_failures, Points::kLinkFailure),
                             std::tuple("`nic_failures`", program.nic_failures, Points::kNicFailure)};
  add("a use of", faults, [&](const auto& fault, uint32_t) {
    const auto [name, budget, point] = fault;
    return budget == 0 || reached[point] ? "" : name;
  });
  add("a wrap of", points.mods, [&](const Points::Mod& mod, uint32_t index) {
    const bool counts = mod.is_computed && !mod.is_sink && mod.lowered_at.empty();
    return counts && !reached[points.wrapped(index)] ? mod.name : "";
  });
  // A post that takes the last place leaves no mark, and the next would be a violation.
  add("a lack of room in the send queue of", program.queue_pairs, [&](const QueuePair& pair, uint32_t index) {
    const bool can_lack = !pair.overflows || has_step(program, Code::kHasRoom);
    return pair.states_depth && can_lack && !reached[points.full(index, Points::kSendQueue)] ? pair.name : "";
  });
  add("a lack of receives on", program.queue_pairs, [&](const QueuePair& pair, uint32_t index) {
    return pair.states_notices && !reached[points.full(index, Points::kNoticeQueue)] ? pair.name : "";
  });
  add("the code at", points.statements, [&](const Points::Statement& statement, uint32_t) {
    return reached[statement.point] ? "" : file_and_line(program.variant, statement.where);
  });
  return phrases;
}

}  // namespace ringcheck

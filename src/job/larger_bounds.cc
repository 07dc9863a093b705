#include "job/larger_bounds.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "compiler/compile.h"
#include "job/lone_search.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "report/caveats.h"
#include "report/result.h"

namespace ringcheck {
namespace {

using nlohmann::json;

constexpr uint64_t kWorkOfAllSearches = 16'000'000;
constexpr uint64_t kLeastStatesToDecide = 10'000;

// `-D` gives all queue pairs one value, which must not lower that of any.
int64_t largest_value(const json& bounds, const std::string& name) {
  int64_t value = bounds.at("fabric").value(name, 0);
  for (const json& pair : bounds.at("queue_pairs")) value = std::max<int64_t>(value, pair.value(name, 0));
  return value;
}

void raise_if_waited(const json& bounds, const std::string& name, LargerBounds& larger) {
  const auto is_named = [&](const json& wait) { return wait.at("bound") == name; };
  const std::optional<uint32_t> value = larger_value(name, largest_value(bounds, name));
  if (value && std::ranges::any_of(bounds.at("waited"), is_named)) larger.settings[name] = *value;
}

}  // namespace

std::vector<LargerBounds> larger_bounds_to_try(const json& result) {
  if (result.at("verdict") != "safe") return {};
  // `depth` is a size of the real queue, so the other two are judged at the depth that the variant gives.
  std::vector<LargerBounds> searches(2);
  raise_if_waited(result.at("bounds"), "stores", searches[0]);
  raise_if_waited(result.at("bounds"), "unplaced", searches[0]);
  raise_if_waited(result.at("bounds"), "depth", searches[1]);
  std::erase_if(searches, [](const LargerBounds& larger) { return larger.settings.empty(); });
  for (LargerBounds& larger : searches) larger.work = kWorkOfAllSearches / searches.size();
  return searches;
}

json search_with(Variant variant, Bounds raised, const LargerBounds& larger) {
  if (larger.settings.contains("unplaced")) forget_bounds_of_pairs(variant.defines, "unplaced");
  std::erase_if(
      raised, [&](const auto& bound) { return larger.settings.contains(std::string(kind_of(bound.first))); });
  const Program written = build_program(with_bounds(std::move(variant), larger.settings));
  const Program program = with_haste(with_bounds(written, raised));
  const std::shared_ptr<const Model> model = compile(program);
  LoneSearch search(model);
  while (search.standing() == LoneSearch::Standing::kSearching) {
    if (search.work_done() > larger.work) return nullptr;
    search.work();
  }
  if (search.standing() == LoneSearch::Standing::kSafe) {
    const json safe = parse_result(make_result(program, search.outcome(), 0).json);
    Needs needs;
    add_needs(needs, written, program, safe.at("bounds"));
    return needs.empty() ? safe : json();
  }
  if (has_any_length(program)) return nullptr;  // An alarm is no violation.
  // To go on past such a state would take work that nothing counts.
  if (search.standing() == LoneSearch::Standing::kUndecided) return nullptr;
  // Only the full search decides `stuck`, and gives a path to replay. It need not go much further.
  ThreadOptions options;
  options.threads = 1;
  options.limits.max_states = std::max(2 * search.states(), kLeastStatesToDecide);
  return parse_result(make_result(program, search_on_threads(model, options), 0).json);
}

void add_finding(json& result, const LargerBounds& larger, const json& found) {
  const json verdict = found.is_null() ? json("incomplete") : found.at("verdict");
  // A raised bound that still makes a step wait has a new caveat, since that names its value.
  const auto is_old = [&](const json& caveat) {
    return std::ranges::count(result.at("caveats"), caveat) != 0;
  };
  // A variant can break at just one depth, by what `has_room` gives, so a larger one speaks for no other.
  const bool clears = verdict == "safe" && !larger.settings.contains("depth") &&
                      std::ranges::all_of(found.at("caveats"), is_old);
  result["larger_bounds"].push_back(
      {{"settings", larger.settings},
       {"verdict", verdict},
       {"kind", verdict == "violation" ? found.at("violation").at("kind") : json()},
       {"clears", clears}});
  result["caveats"] = caveats(result);
}

}  // namespace ringcheck

#include "simulator/catalog.h"

#include <fmt/ranges.h>

#include <array>
#include <mutex>
#include <stdexcept>

#include "compiler/compile.h"
#include "hunt/hunt.h"
#include "job/final_progress.h"
#include "job/plan.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"
#include "report/result.h"
#include "search/proof/setback.h"
#include "search/test_group.h"

namespace ringcheck::simulator {
namespace {

// Small jobs take more memory the more partitions they have, and a group of 12 can have this many.
constexpr uint32_t kMostPartitions = 96;
constexpr uint64_t kWorkOfAHunt = 2'000'000;
constexpr uint64_t kShortStates = 20;  // So that a part can use up its first turn.

struct Recipe {
  Shelf shelf;
  std::string example;
  std::map<std::string, std::string> defines;
  SearchLimits limits;
  bool in_full = false;  // With optimised code and random runs, which are dear.
};

// The clock only paces random runs beside a search.
struct StoppedClock final : MemberClock {
  uint64_t now_us() override { return 0; }
};

const std::vector<Recipe>& recipes() {
  static const std::vector<Recipe> all = {
      {Shelf::kUsual, "credit-ring", {{"MESSAGES", "3"}}},
      {Shelf::kUsual, "credit-ring", {{"BATCH", "3"}}},
      {Shelf::kUsual, "credit-ring", {{"BUG", "EARLY_CREDIT"}}},
      {Shelf::kUsual, "credit-ring", {}, {.max_states = 300}},
      {Shelf::kUsual, "fetch-add-tail", {}},
      {Shelf::kUsual, "fetch-add-tail", {{"FAULTS", "2"}, {"WINDOW", "2"}}},
      {Shelf::kUsual, "fetch-add-tail", {{"BUG", "NO_SETTLE"}}},
      {Shelf::kUsual, "standby-replay", {{"MESSAGES", "3"}}},
      {Shelf::kUsual, "standby-replay", {{"BUG", "VALID_FLAG"}}},
      {Shelf::kUsual, "standby-replay", {}, {.max_depth = 14}},
      {Shelf::kUsual, "striped-flush", {{"RAILS", "3"}, {"MESSAGES", "2"}}},
      {Shelf::kUsual, "lanes", {{"LANES", "4"}, {"STATES", "6"}}},
      {Shelf::kUsual, "fetch-add-tail", {{"BUG", "BLIND_RETRY"}}},
      {Shelf::kShallow, "lanes", {{"LANES", "5"}, {"STATES", "3"}}},
      {Shelf::kShallow,
       "cursor-rewind",
       {{"BUG", "NO_VALIDATION"}, {"ADAPTER_FAILURES", "1"}, {"MESSAGES", "3"}}},
      {Shelf::kWide, "cursor-rewind", {{"BUG", "NO_SKIP"}}},
      {Shelf::kWide, "lanes", {{"LANES", "7"}, {"STATES", "4"}}},
      {Shelf::kDefault, "credit-ring", {{"RINGS", "2"}, {"MESSAGES", "3"}}},
      {Shelf::kDefault, "credit-ring", {{"RINGS", "2"}, {"BATCH", "3"}}},
      {Shelf::kDefault, "standby-replay", {{"RINGS", "2"}}},
      {Shelf::kDefault, "fetch-add-tail", {{"RINGS", "2"}, {"BUG", "BLIND_RETRY"}}},
      {Shelf::kDefault, "standby-replay", {{"BUG", "VALID_FLAG"}}},
      {Shelf::kDefault, "fetch-add-tail", {{"FAULTS", "2"}, {"WINDOW", "2"}}},
      {Shelf::kDefault, "fetch-add-tail", {{"RINGS", "2"}, {"BUG", "NO_SETTLE"}}, {}, true},
      {Shelf::kDefault, "credit-ring", {{"MESSAGES", "any"}}},
      {Shelf::kProofs, "credit-ring", {{"MESSAGES", "24"}}},
      {Shelf::kProofs, "credit-ring", {{"MESSAGES", "12"}, {"RINGS", "2"}}},
      {Shelf::kProofs, "credit-ring", {{"MESSAGES", "40"}}, {.max_states = 600}},
      {Shelf::kProofs, "standby-replay", {{"MESSAGES", "12"}}, {}, true},
      {Shelf::kProofs, "fetch-add-tail", {{"MESSAGES", "16"}}},
      {Shelf::kProofs, "fetch-add-tail", {{"MESSAGES", "10"}, {"BUG", "NO_SETTLE"}}},
      {Shelf::kProofs, "standby-replay", {{"MESSAGES", "10"}, {"BUG", "VALID_FLAG"}}},
      {Shelf::kHunts, "credit-ring", {{"MESSAGES", "24"}}},
      {Shelf::kHunts, "fetch-add-tail", {{"MESSAGES", "16"}}},
      {Shelf::kHunts, "credit-ring", {{"SLOTS", "6"}, {"MESSAGES", "14"}, {"BUG", "EARLY_CREDIT"}}},
      {Shelf::kHunts, "fetch-add-tail", {{"MESSAGES", "10"}, {"BUG", "NO_SETTLE"}}},
      {Shelf::kHunts, "standby-replay", {{"MESSAGES", "10"}, {"BUG", "VALID_FLAG"}}},
  };
  return all;
}

// So cells are held against levels, and not against themselves.
SearchOutcome as_by_cells(SearchOutcome by_levels, const SearchLimits& limits) {
  if (by_levels.verdict != Verdict::kSafe || by_levels.states > limits.max_states ||
      has_reached_stop(limits, by_levels))
    return search::alarm_outcome(search::stops_in(limits, by_levels.coverage));
  by_levels.unordered = true;
  by_levels.depth = 0;
  by_levels.level_widths.clear();
  return by_levels;
}

const SearchOutcome& add_search(Specimen& specimen, std::shared_ptr<const Model> model,
                                const SearchLimits& limits, bool hunts = false, uint64_t progress = 0) {
  MemberConfig config = small_config();
  config.limits = limits;
  config.tuning.large_states = 1;
  config.tuning.partitions = kMostPartitions;
  TestGroup group(model, config);
  group.add_members(1);
  group.assign();
  group.run_until([&] {
    specimen.peak_memory_bytes = std::max(specimen.peak_memory_bytes, group.leader().status().memory_bytes);
    return false;
  });
  SearchOutcome outcome = group.finish();
  if (limits.any_order && progress >= kLongProgress) outcome = as_by_cells(std::move(outcome), limits);
  if (hunts) {
    StoppedClock clock;
    for (Hunt hunt(model, limits, clock); !hunt.finish(outcome);) {
    }
  }
  specimen.searches.push_back({std::move(model), limits, std::move(outcome), hunts, progress});
  return specimen.outcome();
}

Result add_chain(Specimen& specimen, const Recipe& recipe) {
  PlanOptions options{.limits = recipe.limits, .second_search = false, .states_before_parts = kShortStates};
  options.hunts = recipe.shelf == Shelf::kHunts;
  options.work_of_a_hunt = kWorkOfAHunt;
  if (recipe.shelf >= Shelf::kProofs)
    options.proofs = {.states_before = kShortStates, .least_limit_for_any_order = 0};
  for (JobPlan plan(std::make_shared<const Program>(specimen.program), options);;) {
    const ringcheck::Search& due = plan.due();
    const std::shared_ptr<const Model> model = compile(*due.program, due.compile);
    if (recipe.in_full) model->optimise();
    const SearchOutcome& outcome = add_search(
        specimen, model, due.limits, recipe.in_full && plan.has_random_runs(), final_progress(*due.program));
    JobPlan::Step step = plan.is_alone() ? plan.search_alone(Errands()) : plan.next(outcome, Errands());
    specimen.searches.back().plan = plan;
    if (auto* verdict = std::get_if<JobVerdict>(&step)) return result_of(std::move(*verdict), 0);
    plan = plan.after(std::get<NextSearch>(step));
  }
}

Result add_only_search(Specimen& specimen, const Recipe& recipe) {
  const JobPlan plan(std::make_shared<const Program>(specimen.program),
                     {.limits = recipe.limits, .chosen = {{.compile = {kSmallSteps}, .every_step = true}}});
  const SearchOutcome& outcome =
      add_search(specimen, compile(specimen.program, plan.due().compile), recipe.limits);
  return result_of(plan.only(outcome, Errands()), 0);
}

void hold_against_reference(const Specimen& specimen, const SearchLimits& limits) {
  const auto too_deep = [&](const ReferenceResult& so_far) {
    return std::string(so_far.levels.size() > limits.depth_limit() ? "too deep" : "");
  };
  const ReferenceResult reference = check_reference(*merged_semantics(specimen.program),
                                                    {.max_states = limits.max_states, .why_stop = too_deep});
  const SearchOutcome& calm = specimen.outcome();
  const Verdict verdict = reference.verdict == ReferenceResult::kSafe        ? Verdict::kSafe
                          : reference.verdict == ReferenceResult::kViolation ? Verdict::kViolation
                                                                             : Verdict::kIncomplete;
  if (calm.verdict != verdict || calm.states != reference.states || calm.depth != reference.depth ||
      calm.level_widths != reference.levels || specimen.result.trace.empty() != reference.traces.empty()) {
    throw std::logic_error(fmt::format("a calm run of {} has the levels {}, and the reference checker {}; {}",
                                       specimen.name, calm.level_widths, reference.levels, calm.reason));
  }
}

void prepare(Specimen& specimen, const Recipe& recipe) {
  specimen.name = fmt::format("{} {}", recipe.example, recipe.defines);
  // The frozen designs keep their sizes when the examples change.
  const std::string file =
      fmt::format("{}/{}/{}.ring", RINGCHECK_SOURCE_DIR,
                  recipe.example == "lanes" ? "examples" : "bench/wide-night", recipe.example);
  specimen.spec = {.variant = load_variant(file, recipe.defines),
                   .max_states = recipe.limits.max_states,
                   .max_depth = recipe.limits.max_depth.value_or(0)};
  specimen.program = build_program(specimen.spec.variant);
  // Without pulls, it has the reference's levels.
  const bool pulls = recipe.shelf >= Shelf::kDefault;
  Result result = pulls ? add_chain(specimen, recipe) : add_only_search(specimen, recipe);
  specimen.result = {std::move(result.json), std::move(result.trace)};
  if (!pulls) hold_against_reference(specimen, recipe.limits);
}

}  // namespace

const Specimen& specimen(Shelf shelf, uint32_t any_number) {
  struct Cached {
    std::mutex mutex;
    std::unique_ptr<Specimen> specimen;
  };
  static std::vector<Cached> cache(recipes().size());
  const auto on_shelf = std::ranges::equal_range(recipes(), shelf, {}, &Recipe::shelf);
  const size_t index = on_shelf.begin() - recipes().begin() + any_number % on_shelf.size();
  const std::lock_guard lock(cache[index].mutex);
  if (!cache[index].specimen) {
    auto made = std::make_unique<Specimen>();
    prepare(*made, recipes()[index]);
    cache[index].specimen = std::move(made);
  }
  return *cache[index].specimen;
}

std::string difference(const SearchOutcome& right_outcome, const SearchOutcome& outcome) {
  const auto facts = [](const SearchOutcome& of) {
    constexpr std::array kVerdicts = {"safe", "violation", "incomplete"};
    const FoundViolation found = of.violation.value_or(FoundViolation{});
    return std::array{
        fmt::format("the verdict {} ({})", kVerdicts.at(static_cast<size_t>(of.verdict)), of.reason),
        fmt::format("{} states to depth {}", of.states, of.depth),
        fmt::format("the levels {}", of.level_widths),
        fmt::format("the digest {:x}", of.digest),
        fmt::format("{} runs", of.runs),
        fmt::format("the trace {} {} {}", name_of(found.kind), found.depth, found.path)};
  };
  const auto got = facts(outcome);
  const auto wanted = facts(right_outcome);
  const auto [wrong, right] = std::ranges::mismatch(got, wanted);
  return wrong == got.end() ? "" : fmt::format("{}, not {}", *wrong, *right);
}

}  // namespace ringcheck::simulator

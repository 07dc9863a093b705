#include "job/length/points.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "compiler/compile.h"
#include "hunt/simulate.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "language/length/length.h"

namespace ringcheck {
namespace {

constexpr uint64_t kSampledSteps = 200'000;

// For each point, a name that does not depend on the length.
std::vector<std::string> point_names(const Program& program) {
  const Points& points = program.points;
  std::vector<std::string> names(points.count);
  const auto place = [](Location where) {
    return fmt::format("{}:{}:{}", where.file, where.line, where.column);
  };
  for (uint32_t point = 0; point < Points::kFixed; ++point) names[point] = std::to_string(point);
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    for (uint32_t queue = 0; queue < Points::kQueues; ++queue) {
      names[points.full(pair, Points::Queue(queue))] =
          fmt::format("full {} {}", program.queue_pairs[pair].name, queue);
    }
  }
  for (uint32_t mod = 0; mod < points.mods.size(); ++mod) {
    names[points.wrapped(mod)] = "mod " + place(points.mods[mod].where);
  }
  for (const auto& [point, where] : points.statements) names[point] = "statement " + place(where);
  for (const auto& [point, name] : points.goals) names[point] = "cover " + name;
  return names;
}

}  // namespace

void add_points(const Program& fixed, std::span<const uint8_t> reached, const Program& program,
                std::vector<uint8_t>& flags) {
  const std::vector<std::string> fixed_names = point_names(fixed);
  std::set<std::string> found;
  for (size_t point = 0; point < reached.size(); ++point) {
    if (reached[point] != 0 && !fixed_names[point].empty()) found.insert(fixed_names[point]);
  }
  const std::vector<std::string> names = point_names(program);
  for (size_t point = 0; point < names.size(); ++point) flags[point] |= found.contains(names[point]) ? 1 : 0;
}

void add_short_points(const Program& fixed, std::span<const uint8_t> reached, const Program& program,
                      std::vector<ShortPoint>& known) {
  const std::vector<std::string> fixed_names = point_names(fixed);
  const std::vector<std::string> names = point_names(program);
  const std::set<std::string> in_forms(names.begin(), names.end());
  const auto key = [](const ShortPoint& it) {
    return std::tie(it.kind, it.where.file, it.where.line, it.where.column, it.name);
  };
  const auto note = [&](const ShortPoint& point, uint32_t flag) -> ShortPoint& {
    const auto old = std::ranges::find(known, key(point), key);
    ShortPoint& noted = old == known.end() ? known.emplace_back(point) : *old;
    noted.reached |= reached[flag] != 0;
    return noted;
  };
  const Points& points = fixed.points;
  for (const auto& [point, where] : points.statements) {
    if (!in_forms.contains(fixed_names[point])) note({ShortPoint::kStatement, where}, point);
  }
  for (const auto& [point, name] : points.goals) {
    if (!in_forms.contains(fixed_names[point])) note({.kind = ShortPoint::kCover, .name = name}, point);
  }
  for (uint32_t each = 0; each < points.assumptions.size(); ++each) {
    note({ShortPoint::kAssume, points.assumptions[each].where}, points.assumed(each, true)).cut |=
        reached[points.assumed(each, false)] != 0;
  }
}

namespace {

std::vector<uint8_t> points_of_runs(const Program& program, const Program& fixed) {
  const Simulation runs = simulate(*compile(fixed), {}, [](const hunt::RunCounts& so_far, bool) {
    return so_far.steps + so_far.started >= kSampledSteps;
  });
  std::vector<uint8_t> flags(program.points.count);
  add_points(fixed, runs.outcome.coverage, program, flags);
  return flags;
}

}  // namespace

std::vector<uint8_t> sample_points(const Program& program, uint32_t depth) {
  std::vector<uint8_t> flags(program.points.count);
  const auto is_reached = [&](const Points::Goal& goal) { return flags[goal.point] != 0; };
  const int64_t telling = telling_length(program);
  for (const int64_t length : {telling + depth, 2 * telling, telling, least_length(program)}) {
    try {
      std::ranges::transform(points_of_runs(program, build_program(at_length(program, length))), flags,
                             flags.begin(), std::bit_or());
    } catch (const InputError&) {
      continue;  // The variant does not have that length.
    }
    if (std::ranges::all_of(program.points.goals, is_reached)) break;
  }
  return flags;
}

// Random runs keep their paths, and so end long before the last message. Plain walks do not.
std::vector<uint32_t> seek_covers(const Program& program, const Program& fixed,
                                  std::vector<uint32_t> covers) {
  constexpr uint64_t kWorkOfRuns = 2'000'000'000;
  constexpr uint64_t kMostMessagesToWalk = 100'000'000;
  constexpr uint64_t kStepsOfAMessage = 100;
  constexpr uint64_t kMostIdleSteps = 32;
  constexpr uint64_t kWalks = 3;
  const auto model = compile(fixed);
  const auto has_all = [&](std::span<const uint8_t> reached) {
    std::vector<uint8_t> flags(program.points.count);
    add_points(fixed, reached, program, flags);
    std::erase_if(covers, [&](uint32_t cover) { return flags[program.points.goals[cover].point] != 0; });
    return covers.empty();
  };
  for (const uint64_t work : {kWorkOfRuns / 100, kWorkOfRuns}) {
    if (has_all(simulate(*model, {.work = work}).outcome.coverage)) return {};
  }
  const uint64_t messages = final_progress(fixed);
  if (messages > kMostMessagesToWalk) return covers;
  model->for_runs().optimise();
  hunt::Runner runner(*model);
  for (uint64_t seed = 0; seed < kWalks && !has_all(runner.coverage()); ++seed) {
    walking::Walk walk = runner.walker.start(runner.start(), seed);
    for (uint64_t steps = 0; steps < kStepsOfAMessage * messages && walk.idle <= kMostIdleSteps; ++steps) {
      const walking::Move move = runner.walker.step(walk, false);
      if (move.step == 0 || move.violation) break;
    }
  }
  has_all(runner.coverage());
  return covers;
}

}  // namespace ringcheck

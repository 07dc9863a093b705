#include "report/grounds.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "language/frontend.h"
#include "language/tables/settings.h"
#include "merge/usage.h"
#include "reference/checker/remainders.h"
#include "reference/checker/reuse.h"
#include "reference/fabric/names.h"
#include "report/model_limits.h"
#include "report/verdict.h"
#include "report/words.h"

namespace ringcheck {
namespace {

using nlohmann::json;

// A result is stored with its job, so its lists are bounded.
constexpr size_t kMostStatementsListed = 100;
constexpr size_t kMostSourceBytes = 200;

template <typename Test>
bool any_instruction(const Program& program, Test test) {
  return std::ranges::any_of(program.threads,
                             [&](const Thread& thread) { return std::ranges::any_of(thread.code, test); });
}

json unreached_statements(const Program& program, const std::vector<bool>& reached) {
  std::set<std::array<uint32_t, 3>> places;
  for (const auto& [point, where] : program.points.statements) {
    if (!reached[point]) places.insert({where.file, where.line, where.column});
  }
  json list = json::array();
  for (const auto& [file, line, column] : places) {
    json entry = {{"file", program.variant.files[file].name}, {"line", line}, {"column", column}};
    if (list.size() < kMostStatementsListed) {
      std::string text = source_line(program.variant, {file, line, column});
      text.erase(0, text.find_first_not_of(" \t"));
      entry["source"] = text.substr(0, kMostSourceBytes);
    }
    list.push_back(entry);
  }
  return list;
}

json settings_json(const auto& rows, const auto& owner) {
  json settings;
  for (const auto& row : rows) {
    const int64_t value = row.field.get(owner);
    if (!row.reported || (value == 0 && !row.reported_if_zero)) continue;
    settings[row.name] = row.kind == row.kChoice ? json(row.choices[value])
                         : row.kind == row.kFlag ? json(value != 0)
                                                 : json(value);
  }
  return settings;
}

// For each array that some verb writes remotely, or takes messages from: whether one of its words got a
// second message. An array that nothing reads holds no slot, and the fast engine does not keep its values.
json remote_targets(const Program& program, bool complete) {
  const Usage usage = find_usage(program);
  std::set<uint32_t> targets = source_arrays(program);
  std::set<uint32_t> landings;
  for (const Thread& thread : program.threads) {
    for (const Instruction& step : thread.code) {
      const bool writes = step.code == Code::kPost && has_target(step.post.verb);
      if (writes && usage.arrays[step.post.remote.array].read) targets.insert(step.post.remote.array);
      const uint32_t landing =
          step.code == Code::kPost && is_read(step.post.verb) ? step.post.local.array : kNone;
      if (landing != kNone && usage.arrays[landing].read && !program.arrays[landing].shape.empty())
        landings.insert(landing);
    }
  }
  landings.insert(targets.begin(), targets.end());
  const std::set<uint32_t> reused = complete ? reused_arrays(program, landings) : std::set<uint32_t>();
  targets.insert(reused.begin(), reused.end());  // What reads land in counts as slots only if it is reused.
  json list = json::array();
  for (const uint32_t index : targets) {
    const Array& array = program.arrays[index];
    list.push_back({{"name", program.hosts[array.host] + "." + array.name},
                    {"is_array", !array.shape.empty()},
                    {"rewritten", reused.contains(index)}});
  }
  return list;
}

// Adds `mods`, which leaves out mere copies that did not wrap, and `mod_wrapped`.
void add_mods(const Program& program, const std::vector<bool>& reached, json& coverage) {
  json& list = coverage["mods"] = json::array();
  json& any_wrapped = coverage["mod_wrapped"];
  const auto may_wrap_by_hand = [&](const Points::Mod& mod) {
    return !mod.is_sink &&
           std::ranges::any_of(mod.lowered_at, [&](uint32_t point) { return reached[point]; });
  };
  for (uint32_t index = 0; index < program.points.mods.size(); ++index) {
    const Points::Mod& mod = program.points.mods[index];
    const bool wrapped = reached[program.points.wrapped(index)];
    if (mod.is_sink || (may_wrap_by_hand(mod) && !wrapped)) continue;
    any_wrapped = wrapped || any_wrapped == true;
    if (!wrapped && !mod.is_computed) continue;
    const bool has_twin = std::ranges::count(program.points.mods, mod.name, &Points::Mod::name) > 1;
    list.push_back(
        {{"name",
          has_twin ? fmt::format("{} ({})", mod.name, file_and_line(program.variant, mod.where)) : mod.name},
         {"wrapped", wrapped}});
  }
  if (any_wrapped == false && std::ranges::any_of(program.points.mods, may_wrap_by_hand))
    any_wrapped = nullptr;
}

void add_unwrapped_remainders(const Program& program, const std::vector<bool>& reached, json& coverage) {
  const std::set<uint32_t> wrapping = wrapping_remainders(program);
  std::map<Location, Op> unwrapped;
  for (uint32_t index = 0; index < program.points.remainders.size(); ++index) {
    const auto [where, op, statement] = program.points.remainders[index];
    if (statement != kNone && reached[statement] && !wrapping.contains(index)) unwrapped[where] = op;
  }
  for (const auto& [where, op] : unwrapped | std::views::take(kMostStatementsListed)) {
    coverage["unwrapped"].push_back({{"file", program.variant.files[where.file].name},
                                     {"line", where.line},
                                     {"column", where.column},
                                     {"operator", op == Op::kMod ? "%" : "&"}});
  }
}

struct Assumed {
  Location where;
  bool held = false;
  bool cut = false;
};

// Each `assume` that some run reached, whichever thread that was.
std::map<std::array<uint32_t, 3>, Assumed> assumed(const Program& program, const std::vector<bool>& reached) {
  std::map<std::array<uint32_t, 3>, Assumed> found;
  for (uint32_t index = 0; index < program.points.assumptions.size(); ++index) {
    const Location where = program.points.assumptions[index].where;
    const bool held = reached[program.points.assumed(index, true)];
    const bool cut = reached[program.points.assumed(index, false)];
    const std::array place = {where.file, where.line, where.column};
    if ((held || cut) && (found.size() < kMostStatementsListed || found.contains(place))) {
      Assumed& seen = found[place];
      seen = {where, seen.held || held, seen.cut || cut};
    }
  }
  return found;
}

}  // namespace

json bounds_json(const Program& program, const std::vector<bool>& reached) {
  constexpr std::array kQueueNames = {"send", "placement", "notice", "notice", "stale"};
  json queue_pairs = json::array();
  json waited = json::array();
  for (const BoundWait& wait : waits_of(program, reached)) {
    json item = {{"bound", wait.setting}, {"value", wait.value}};
    const bool has_devices = std::ranges::any_of(program.arrays, &Array::device);
    if (wait.pair != kNone) {
      item.update({{"queue_pair", program.queue_pairs[wait.pair].name}, {"queue", kQueueNames[wait.queue]}});
      if (wait.queue == Points::kPooledNotices) item["pool"] = true;
    } else if (program.cpu == Cpu::kArm || has_devices) {
      item["what"] =
          fmt::format("a store buffer{}{}", program.cpu == Cpu::kArm ? " or a word's old values" : "",
                      has_devices ? " or a device queue" : "");
    }
    waited.push_back(std::move(item));
  }
  for (const QueuePair& pair : program.queue_pairs) {
    queue_pairs.push_back(settings_json(kQueuePairSettings, pair));
    queue_pairs.back()["name"] = pair.name;
    if (pair.has_pieces()) queue_pairs.back()["transport"] = pair.is_srd() ? "srd" : "ud";
  }
  json bounds = {
      {"fabric", settings_json(kFabricSettings, program)}, {"queue_pairs", queue_pairs}, {"waited", waited}};
  for (uint32_t q = 0; q < program.queue_pairs.size(); ++q) {
    if (reached[program.points.full(q, Points::kEmptyPool)])
      bounds["missed_receives"].push_back(program.queue_pairs[q].name);
  }
  return bounds;
}

json assumptions_json(const Program& program, const std::vector<bool>& reached) {
  json list = model_limits(program);
  for (const auto& [place, seen] : assumed(program, reached)) {
    list.push_back(fmt::format("`{}` at {}", statement_at(program.variant, seen.where),
                               file_and_line(program.variant, seen.where)));
  }
  list.push_back(
      has_fair_goal(program)
          ? "threads and adapters keep moving, and only a `fair` goal need be served on every such schedule"
          : "progress stays possible, though not every schedule need make it");
  if (reached[Points::kDrainedTrue]) list.push_back("`drained` outwaits the lifetime of every packet");
  return list;
}

json coverage_json(const Program& program, const std::vector<bool>& reached, bool complete) {
  json unfired = json::array();
  if (program.loss > 0 && !reached[Points::kLoss]) unfired.push_back("loss");
  if (program.link_failures > 0 && !reached[Points::kLinkFailure]) unfired.push_back("link_failures");
  if (program.nic_failures > 0 && !reached[Points::kNicFailure]) unfired.push_back("nic_failures");
  json covers = json::array();
  for (const Points::Goal& goal : program.points.goals) {
    covers.push_back({{"name", goal.name}, {"reached", reached[goal.point]}});
  }
  const bool tests_drained =
      any_instruction(program, [](const auto& step) { return step.code == Code::kDrained; });
  json coverage = {{"complete", complete},
                   {"statements", program.points.statements.size()},
                   {"unreached_statements", unreached_statements(program, reached)},
                   {"fault_fired", reached[Points::kLoss] || reached[Points::kLinkFailure] ||
                                       reached[Points::kNicFailure] || program.crashes > 0},
                   {"unfired_faults", unfired},
                   {"remote_targets", remote_targets(program, complete)},
                   {"drained_true", tests_drained ? json(reached[Points::kDrainedTrue]) : json()},
                   {"covers", covers}};
  for (const auto& [place, seen] : assumed(program, reached)) {
    coverage["assumed"].push_back({{"file", program.variant.files[seen.where.file].name},
                                   {"line", seen.where.line},
                                   {"held", seen.held},
                                   {"cut", seen.cut}});
  }
  for (const auto& [point, where] : program.points.held_loads) {
    if (reached[point])
      coverage["held_loads"].push_back(
          {{"file", program.variant.files[where.file].name}, {"line", where.line}});
  }
  if (program.crashes == 0 && std::ranges::any_of(program.arrays, &Array::is_crash_mark))
    coverage["lacks_crashes"] = true;
  add_mods(program, reached, coverage);
  if (complete) add_unwrapped_remainders(program, reached, coverage);
  return coverage;
}

}  // namespace ringcheck

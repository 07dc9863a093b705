#include "report/caveats.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "language/tables/settings.h"
#include "report/stored_result.h"
#include "report/words.h"

namespace ringcheck {
namespace {

using nlohmann::json;
using Sentences = std::vector<std::string>;

constexpr size_t kMostNamed = 5;

void note_faults(const json& result, Sentences& out) {
  const json& fabric = result.at("bounds").at("fabric");
  std::vector<std::string> unfired;
  for (const std::string key : result.at("coverage").at("unfired_faults")) {
    unfired.push_back(fmt::format("`{} = {}`", key, fabric.at(key).dump()));
  }
  const bool some_fired = result.at("coverage").at("fault_fired");
  if (!unfired.empty()) {
    out.push_back(some_fired ? fmt::format("No run used {}.", listed(unfired))
                             : fmt::format("No fault fired: no run could use {}.", listed(unfired)));
  } else if (!some_fired && !result.at("bounds").at("queue_pairs").empty()) {
    out.emplace_back("No fault fired: `loss`, `link_failures` and `nic_failures` are all 0.");
  }
  if (result.at("coverage").contains("lacks_crashes"))
    out.emplace_back("No host crashed: one is declared with `crashes`, but the fabric has `crashes = 0`.");
}

void note_covers(const json& coverage, Sentences& out) {
  for (const json& cover : coverage.at("covers")) {
    if (cover.at("reached")) continue;
    out.push_back(
        fmt::format("The cover \"{}\" was never reached{}.", cover.at("name").get<std::string>(),
                    cover.contains("possible") ? " by a sample of runs, though the proof allows it" : ""));
  }
}

void note_statements(const json& coverage, Sentences& out) {
  const json& unreached = coverage.at("unreached_statements");
  std::vector<std::string> lines;
  for (const json& statement : unreached) {
    const auto line =
        fmt::format("{}:{}", statement.at("file").get<std::string>(), statement.at("line").dump());
    if (lines.empty() || lines.back() != line) lines.push_back(line);
  }
  if (lines.empty()) return;
  out.push_back(fmt::format("{} of {} {} never reached, at {}.", unreached.size(),
                            counted(coverage.at("statements"), "statement"),
                            unreached.size() == 1 ? "was" : "were", listed(lines, kMostNamed)));
}

// Where the assumptions are that cut some run. With `always`, only those that never held.
std::vector<std::string> cutting(const json& coverage, bool always) {
  std::vector<std::string> places;
  for (const json& assumed : coverage.value("assumed", json::array())) {
    if (assumed.at("cut") && !(always && assumed.at("held"))) {
      places.push_back(
          fmt::format("{}:{}", assumed.at("file").get<std::string>(), assumed.at("line").dump()));
    }
  }
  return places;
}

bool allows_crashes(const json& result) { return result.at("bounds").at("fabric").value("crashes", 0) > 0; }

void note_assumptions(const json& result, Sentences& out) {
  const json& coverage = result.at("coverage");
  if (const Sentences some = cutting(coverage, false); !some.empty()) {
    const std::string places = listed(some, kMostNamed);
    const bool aborts = result.at("aborts_reached");
    const char* others = allows_crashes(result)
                             ? (aborts ? " that did not abort or crash" : " without a crash")
                             : (aborts ? " that did not abort" : "");
    out.push_back(StoredResult(result).vacuity.empty() || coverage.contains("unconfirmed")
                      ? fmt::format("The verdict rests on `assume`, which cut some runs short at {}.", places)
                      : fmt::format("`assume` cut every run{}, at {}.", others, places));
  }
  if (const Sentences never = cutting(coverage, true); !never.empty()) {
    out.push_back(fmt::format("`assume` never held at {}.", listed(never, kMostNamed)));
  }
}

// A single word that is written once is a flag, not a slot, so only arrays are named.
void note_reuse(const json& coverage, Sentences& out) {
  const json& targets = coverage.at("remote_targets");
  std::vector<std::string> fresh;
  bool any_rewritten = false;
  for (const json& target : targets) {
    if (target.at("rewritten")) {
      any_rewritten = true;
    } else if (target.at("is_array")) {
      fresh.push_back(target.at("name"));
    }
  }
  if (!targets.empty() && !any_rewritten) {
    out.emplace_back("No slot was reused: no word was seen to get a second message.");
  } else if (!fresh.empty()) {
    out.push_back(fmt::format("No slot of {} was reused: none was seen to get a second message.",
                              listed(fresh, kMostNamed)));
  }
}

void note_mods(const json& coverage, Sentences& out) {
  const std::vector<std::string> unwrapped = mods_that(coverage, false);
  if (coverage.at("mod_wrapped") == false) {
    out.emplace_back("No `mod` value wrapped by arithmetic.");
  } else if (!unwrapped.empty()) {
    out.push_back(fmt::format("No `mod` value wrapped by arithmetic in {}.", listed(unwrapped, kMostNamed)));
  }
}

void note_remainders(const json& coverage, Sentences& out) {
  Sentences places;
  for (const json& one : coverage.value("unwrapped", json::array())) {
    const auto place = fmt::format("the `{}` at {}:{}", one.at("operator").get<std::string>(),
                                   one.at("file").get<std::string>(), one.at("line").dump());
    if (std::ranges::count(places, place) == 0) places.push_back(place);
  }
  if (!places.empty())
    out.push_back(fmt::format("No value was seen to wrap in {}.", listed(places, kMostNamed)));
}

// Whether a search that raised this bound has cleared it, or has found a violation.
bool is_answered(const json& larger_bounds, const std::string& bound) {
  return std::ranges::any_of(larger_bounds, [&](const json& larger) {
    return larger.at("settings").contains(bound) &&
           (larger.at("clears") == true || larger.at("verdict") == "violation");
  });
}

void note_hidden_violations(const json& larger_bounds, Sentences& out) {
  for (const json& larger : larger_bounds) {
    if (larger.at("verdict") != "violation") continue;
    out.push_back(fmt::format("A bound hides a violation ({}). {} shows it.",
                              larger.at("kind").get<std::string>(), options_of_larger(larger)));
  }
}

void note_bounds(const json& waited, const json& larger_bounds, Sentences& out) {
  std::map<std::string, std::vector<std::string>> queues;  // By bound and value.
  for (const json& wait : waited) {
    if (is_answered(larger_bounds, wait.at("bound"))) continue;
    const auto bound = fmt::format("`{} = {}`", wait.at("bound").get<std::string>(), wait.at("value").dump());
    queues[bound].push_back(wait.contains("queue")
                                ? fmt::format("the {} queue of {}", wait.at("queue").get<std::string>(),
                                              wait.at("queue_pair").get<std::string>())
                                : wait.value("what", "a store buffer"));
  }
  for (const auto& [bound, places] : queues) {
    out.push_back(fmt::format("The bound {} made a step wait, at {}. A larger one allows more runs.", bound,
                              listed(places, 3)));
  }
}

// More receives take no run away from notices that wait, but they can end a hang. Where notices are refused,
// every number of receives has been tried.
void note_receives(const json& result, Sentences& out) {
  const json raised = result.value("raised", json::object());
  Sentences needs;
  for (const json& pair : result.at("bounds").at("queue_pairs")) {
    if (pair.value("rnr", json()) == "fail" || pair.value("transport", json()) == "ud") continue;
    const std::string name = pair.at("name");
    for (const std::string_view kind : {kNoticesOfPair.name, kReceivesOfPair.name}) {
      if (const auto bound = raised.find(fmt::format("{}.{}", kind, name)); bound != raised.end())
        needs.push_back(fmt::format("{} on {}", bound->dump(), name));
    }
  }
  if (needs.empty()) return;
  out.push_back(
      fmt::format("The verdict rests on more receives than the default: {}. With fewer it may hang, so state "
                  "the real number as `notices`.",
                  listed(needs, kMostNamed)));
}

void note_unknown(const json& unknown, Sentences& out) {
  static const std::map<std::string, std::string> kQuestions = {
      {"drained_true", "the verdict rests on `drained`"},
      {"mods", "every `mod` value wrapped"},
      {"unfired_faults", "every kind of fault fired"},
      {"waited", "a bound that is not named made a step wait"}};
  Sentences questions;
  for (const std::string key : unknown) {
    if (kQuestions.contains(key)) questions.push_back("whether " + kQuestions.at(key));
  }
  if (!questions.empty()) {
    out.push_back(fmt::format("This method cannot tell {}. `--exhaustive` can.", listed(questions)));
  }
}

bool is_safe_result(const json& result) { return result.value("verdict", json()) == "safe"; }

}  // namespace

std::string options_of_larger(const json& larger) {
  std::vector<std::string> options;
  for (const auto& [name, value] : larger.at("settings").items()) {
    options.push_back(fmt::format("-D {}{}={}", kSettingPrefix, name, value.dump()));
  }
  return fmt::format("`{}`", fmt::join(options, " "));
}

std::vector<std::string> mods_that(const json& coverage, bool wrapped) {
  std::vector<std::string> names;
  for (const json& mod : coverage.value("mods", json::array())) {
    if (mod.at("wrapped") == wrapped) names.push_back(mod.at("name"));
  }
  return names;
}

std::vector<std::string> caveats(const json& result) {
  Sentences out;
  if (!is_safe_result(result)) return out;
  const json& coverage = result.at("coverage");
  const json larger_bounds = result.value("larger_bounds", json::array());
  note_hidden_violations(larger_bounds, out);
  const json progressed = result.value("progress_reached", json());
  const bool is_empty = progressed.is_null() ? !result.at("done_reached") : progressed == false;
  if (is_empty && coverage.contains("unconfirmed")) {
    out.push_back(fmt::format("No run that sequence numbers allow was seen to {}. Check a smaller size.",
                              progressed.is_null() ? "finish" : "make progress"));
  } else if (is_empty) {
    out.push_back(
        fmt::format("{}{}",
                    progressed.is_null()
                        ? "No run finished: no state has every process ended and every message delivered."
                        : "No run reached a `progress` statement.",
                    allows_crashes(result) ? " Runs with a crash do not count." : ""));
  }
  if (result.at("aborts_reached"))
    out.emplace_back("Some runs end in a permitted `abort`. Nothing is checked of why they gave up.");
  note_assumptions(result, out);
  note_covers(coverage, out);
  if (coverage.contains("unconfirmed"))
    out.emplace_back("Some of what it covered may be reached only by runs that no sequence numbers allow.");
  const json unknown = coverage.value("unknown", json::array());
  const auto is_known = [&](const char* key) { return std::ranges::count(unknown, key) == 0; };
  if (is_known("unfired_faults")) note_faults(result, out);
  note_statements(coverage, out);
  note_reuse(coverage, out);
  if (is_known("mods")) note_mods(coverage, out);
  note_remainders(coverage, out);
  note_bounds(result.at("bounds").at("waited"), larger_bounds, out);
  note_receives(result, out);
  if (coverage.at("drained_true") == true) {
    out.emplace_back(
        "The verdict rests on `drained`: the real code must outwait the lifetime of a packet there.");
  }
  note_unknown(unknown, out);
  return out;
}

}  // namespace ringcheck

#include "report/weakenings.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "language/length/length.h"
#include "language/tables/settings.h"
#include "language/traverse.h"
#include "merge/usage.h"
#include "report/length_text.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"

namespace ringcheck {
namespace {

using nlohmann::json;

constexpr char kAnd = '/';

bool loads_or_stores(const Thread& thread) {
  return std::ranges::any_of(
      thread.code, [](const Instruction& step) { return reads_word(step.code) || writes_word(step.code); });
}

// A result that lands is a write too, as far as `placement` goes.
bool post_feels(const Post& post, Weaker::Needs needs) {
  return needs == Weaker::kPosts || (needs == Weaker::kRelaxedWrites && is_write(post.verb)) ||
         (needs == Weaker::kWrites && (has_target(post.verb) || has_result(post.verb))) ||
         (needs == Weaker::kAtomics && is_atomic(post.verb)) ||
         (needs == Weaker::kNotices && post.notice != kNone);
}

bool pair_feels(const Program& program, const Usage& usage, uint32_t pair, Weaker::Needs needs) {
  if (needs == Weaker::kRelaxedWrites && program.queue_pairs[pair].placement != Placement::kAny) return false;
  if (needs == Weaker::kNotices && program.queue_pairs[pair].is_ud()) return false;
  if (needs == Weaker::kResets) {
    return usage.resets_either_end(2 * pair) && last_connection(program, 2 * pair) < 0 &&
           last_connection(program, 2 * pair + 1) < 0;
  }
  const auto feels = [&](const Post* post) { return post_feels(*post, needs); };
  return std::ranges::any_of(usage.ends[2 * pair].posts, feels) ||
         std::ranges::any_of(usage.ends[2 * pair + 1].posts, feels);
}

bool program_feels(const Program& program, Weaker::Needs needs) {
  if (needs == Weaker::kFaults) return !std::ranges::all_of(program.queue_pairs, &QueuePair::reliable);
  if (needs == Weaker::kDeaths) return program.nic_failures > 0 && program_feels(program, Weaker::kFaults);
  if (needs == Weaker::kClosesOfDead)
    return program_feels(program, Weaker::kDeaths) && has_step(program, Code::kClose) &&
           !program.old.death_ends_service;
  return needs == Weaker::kLoadsOrStores && std::ranges::any_of(program.threads, loads_or_stores);
}

template <typename Owner>
void add_if_weaker(std::map<std::string, std::string>& all, const SettingRow<Owner>& row,
                   const Owner& owner) {
  const int64_t value = row.field.get(owner);
  const bool is_choice = row.kind == row.kChoice;
  if (is_choice ? row.choices[value] == row.weaker.choice : value == row.high) return;
  all[fmt::format("{}{}", kSettingPrefix, row.name)] =
      is_choice ? std::string(row.weaker.choice) : std::to_string(value + 1);
}

template <typename Owner>
void add_stronger(std::set<std::pair<std::string, std::string>>& all, const SettingRow<Owner>& row,
                  const Owner& owner) {
  const std::string name = fmt::format("{}{}", kSettingPrefix, row.name);
  const int64_t value = row.field.get(owner);
  if (row.kind != row.kChoice && value > 0) all.emplace(name, "0");
  for (const std::string_view choice : row.choices) {
    if (!choice.empty() && choice != row.weaker.choice && choice != row.choices[value])
      all.emplace(name, choice);
  }
}

// One more fault mostly finds that no standby is left. The same number of faults, of another kind, finds
// more.
void add_swaps(const Program& program, std::map<std::string, std::string>& all) {
  for (const auto& gained : kFabricSettings) {
    for (const auto& lost : kFabricSettings) {
      if (gained.weaker.needs == Weaker::kFaults && lost.weaker.needs == Weaker::kFaults &&
          &gained != &lost && lost.field.get(program) > 0 && gained.field.get(program) < gained.high) {
        all[fmt::format("{0}{1}{2}{0}{3}", kSettingPrefix, gained.name, kAnd, lost.name)] =
            fmt::format("{}{}{}", gained.field.get(program) + 1, kAnd, lost.field.get(program) - 1);
      }
    }
  }
}

std::pair<std::string, std::string> halves(const std::string& text) {
  const size_t at = text.find(kAnd);
  return {text.substr(0, at), at == text.npos ? "" : text.substr(at + 1)};
}

// Each of its one or two settings in that form.
std::vector<std::string> settings_as(const json& weakening,
                                     fmt::format_string<std::string, std::string> form) {
  std::vector<std::string> texts;
  for (const json& part : {weakening, weakening.value("instead", json())}) {
    if (!part.is_null())
      texts.push_back(
          fmt::format(form, part.at("setting").get<std::string>(), part.at("value").get<std::string>()));
  }
  return texts;
}

std::string setting_text(const json& weakening) {
  return fmt::format("`{}`", fmt::join(settings_as(weakening, "{} = {}"), "; "));
}

// Those of the weakened search's `caveats` or `assumptions` that the job's own `safe` does not have.
std::vector<std::string> added(const char* key, const json& weakening, const json& safe) {
  std::vector<std::string> texts = weakening.value(key, std::vector<std::string>());
  const json own = safe.value(key, json::array());
  std::erase_if(texts, [&](const std::string& each) { return std::ranges::count(own, json(each)) != 0; });
  return texts;
}

// Weaker hardware can do things that the model still leaves out, and a `safe` says nothing about those.
std::string further_assumptions(const std::vector<json>& weakenings, const json& safe) {
  std::vector<std::string> phrases;
  for (const json& weakening : weakenings) {
    for (const std::string& phrase : added("assumptions", weakening, safe)) {
      if (std::ranges::count(phrases, phrase) == 0) phrases.push_back(phrase);
    }
  }
  return phrases.empty() ? "" : fmt::format(" That also assumes: {}.", fmt::join(phrases, "; "));
}

// An upgrade can come between a job and its weakenings.
bool is_of_other_fabric(const json& weakening, const json& safe) {
  return weakening.contains("fabric_version") && fabric_version_of(safe) != weakening.at("fabric_version");
}

bool holds_alike(const json& weakening, const json& safe) {
  return weakening.value("verdict", json()) == "safe" && added("caveats", weakening, safe).empty() &&
         !is_of_other_fabric(weakening, safe);
}

std::string finding_of(const json& weakening, const json& safe) {
  const json& job = weakening.at("job");
  const std::string what =
      setting_text(weakening) + (job.is_null() ? "" : fmt::format(" (job {})", job.get<std::string>()));
  const json verdict = weakening.value("verdict", json());
  if (is_of_other_fabric(weakening, safe)) {
    const uint32_t version = weakening.at("fabric_version");
    return fmt::format(
        "With {} the result was {}, but on the {} version {} of the fabric, not on this result's version {}. "
        "Submit it again to compare.",
        what, verdict_label(weakening), version < fabric_version_of(safe) ? "older" : "newer", version,
        fabric_version_of(safe));
  }
  if (verdict == "safe") {
    return fmt::format("It stays safe with {}, but with more caveats: {}{}", what,
                       fmt::join(added("caveats", weakening, safe), " "),
                       further_assumptions({weakening}, safe));
  }
  if (verdict == "violation") {
    const std::string length = length_phrase(weakening);
    return fmt::format("It breaks with {}: {} at depth {}{}.", what, verdict_label(weakening),
                       weakening.at("violation").at("depth").dump(), length.empty() ? "" : " " + length);
  }
  const char* undecided = job.is_null() ? "it was not searched" : "that job has not finished";
  const std::string reason = verdict.is_null() ? undecided : weakening.at("reason").get<std::string>();
  // An error of the compiler goes on to quote the source.
  return fmt::format("It is unknown with {}: {}.", what, reason.substr(0, reason.find('\n')));
}

std::string how_it_breaks(const json& weakening) {
  const std::vector<std::string> summary = weakening.at("violation").at("summary");
  const json& job = weakening.at("job");
  const std::string trace =
      !job.is_null()
          ? fmt::format("`ringcheck trace {}`", job.get<std::string>())
          : fmt::format("`-D {}{}`", kSettingPrefix,
                        fmt::join(settings_as(weakening, "{}={}"), fmt::format(" -D {}", kSettingPrefix)));
  return fmt::format("{} {} shows the trace.", fmt::join(summary, " "), trace);
}

std::string what_holds(const json& safe) {
  const json& weakenings = safe.at("weakenings");
  if (weakenings.empty()) return "No weaker setting applies to it.";
  std::vector<json> holding;
  std::vector<std::string> settings;
  for (const json& weakening : weakenings) {
    if (!holds_alike(weakening, safe)) continue;
    holding.push_back(weakening);
    settings.push_back(setting_text(weakening));
  }
  if (settings.empty()) return "";
  return fmt::format("It stays safe with {}{}.{}", settings.size() > 1 ? "any one of " : "",
                     listed(settings, SIZE_MAX), further_assumptions(holding, safe));
}

}  // namespace

std::map<std::string, std::string> weakenings_felt_by(const Program& program) {
  std::map<std::string, std::string> all;
  for (const auto& row : kFabricSettings) {
    if (program_feels(program, row.weaker.needs)) add_if_weaker(all, row, program);
  }
  if (program_feels(program, Weaker::kFaults)) add_swaps(program, all);
  const Usage usage = find_usage(program);
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    for (const auto& row : kQueuePairSettings) {
      if (pair_feels(program, usage, pair, row.weaker.needs))
        add_if_weaker(all, row, program.queue_pairs[pair]);
    }
  }
  return all;
}

std::map<std::string, std::string> weakenings_of(const Program& job) {
  std::map<std::string, std::string> all = weakenings_felt_by(job);
  for (int64_t length = 0; has_any_length(job) && length < least_length(job); ++length) {
    if (const std::optional<Program> fixed = program_at_length(job, length))
      all.merge(weakenings_felt_by(*fixed));
  }
  return all;
}

std::set<std::pair<std::string, std::string>> strengthenings_of(const Program& program) {
  std::set<std::pair<std::string, std::string>> all;
  for (const auto& row : kFabricSettings) {
    if (program_feels(program, row.weaker.needs)) add_stronger(all, row, program);
  }
  const Usage usage = find_usage(program);
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    for (const auto& row : kQueuePairSettings) {
      if (pair_feels(program, usage, pair, row.weaker.needs))
        add_stronger(all, row, program.queue_pairs[pair]);
    }
  }
  return all;
}

std::map<std::string, std::string> defines_of_weakening(const std::string& name, const std::string& value) {
  const auto [gained, lost] = halves(name);
  std::map<std::string, std::string> defines = {{gained, halves(value).first}};
  if (!lost.empty()) defines[lost] = halves(value).second;
  return defines;
}

std::string weakening_label(const json& weakening) {
  const std::string setting = weakening.at("setting");
  return weakening.contains("instead")
             ? setting + "-for-" + weakening.at("instead").at("setting").get<std::string>()
             : setting;
}

json weakening_json(const std::string& name, const std::string& value, const json& job) {
  const auto [gained, lost] = halves(name);
  json item = {
      {"setting", gained.substr(kSettingPrefix.size())}, {"value", halves(value).first}, {"job", job}};
  if (!lost.empty())
    item["instead"] = {{"setting", lost.substr(kSettingPrefix.size())}, {"value", halves(value).second}};
  return item;
}

void add_outcome(json& weakening, const json& result) {
  for (const char* key : {"verdict", "reason", "violation", "states"}) weakening[key] = result.at(key);
  for (const char* key : {"caveats", "assumptions"}) weakening[key] = result.value(key, json::array());
  if (verdict_in(result)) weakening["fabric_version"] = result.value("fabric_version", kFirstFabric);
}

std::vector<std::string> weakening_findings(const json& job) {
  std::vector<std::string> findings;
  if (!job.contains("weakenings")) return findings;
  for (const json& weakening : job.at("weakenings")) {
    if (!holds_alike(weakening, job)) findings.push_back(finding_of(weakening, job));
  }
  if (std::string rest = what_holds(job); !rest.empty()) findings.push_back(std::move(rest));
  return findings;
}

std::string weakenings_text(const json& job, const TextStyle& style) {
  if (!job.contains("weakenings")) return "";
  std::string out = "\nOn a weaker fabric, one change at a time:\n";
  for (const json& weakening : job.at("weakenings")) {
    if (holds_alike(weakening, job)) continue;
    const bool breaks = weakening.value("verdict", json()) == "violation";
    out += style.paragraph("  ", finding_of(weakening, job), breaks ? TextStyle::kRed : TextStyle::kYellow);
    if (breaks) out += style.paragraph("      ", how_it_breaks(weakening));
  }
  const std::string rest = what_holds(job);
  return rest.empty() ? out : out + style.paragraph("  ", rest, TextStyle::kGreen);
}

}  // namespace ringcheck

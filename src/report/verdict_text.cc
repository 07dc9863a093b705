#include "report/verdict_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "language/tables/settings.h"
#include "report/caveats.h"
#include "report/induction.h"
#include "report/length_text.h"
#include "report/stored_result.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

using nlohmann::json;

const json& field(const json& object, const char* key) {
  static const json kNull;
  const auto found = object.find(key);
  return found == object.end() ? kNull : *found;
}

std::string plain(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "" : value.dump();
}

std::string as_sentence(std::string text) {
  if (text.empty()) return text;
  // The compiler's starts with a file's name, and goes on with an excerpt, which no paragraph can hold.
  if (text.find(": error: ") != text.npos) return text.substr(0, text.find('\n'));
  text[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(text[0])));
  return text.ends_with('.') ? text : text + '.';
}

uint64_t number_at(const json& object, const char* key) {
  return field(object, key).is_number() ? object.at(key).get<uint64_t>() : 0;
}

bool is_not_reached(const json& job) { return field(job, "cause") == name_of(Cause::kNotReached); }

std::string verdict_in_table(const json& job) {
  return is_not_reached(job) ? "not reached" : verdict_label(job);
}

TextStyle::Ink ink_of_verdict(const json& job) {
  if (is_not_reached(job)) return TextStyle::kDim;
  const json& verdict = field(job, "verdict");
  if (verdict.is_null()) return TextStyle::kBold;
  return verdict == "safe"        ? TextStyle::kGreen
         : verdict == "violation" ? TextStyle::kRed
                                  : TextStyle::kYellow;
}

std::string cost_sentence(const json& job) {
  const std::string time = duration_text(job.value("seconds", 0.0));
  if (const json& runs = field(job, "runs"); !runs.is_null()) {
    return fmt::format("{} ({} finished, {} aborted) and {} in {}.",
                       counted(runs.at("started"), "random run"), with_commas(runs.at("done")),
                       with_commas(runs.at("aborted")), counted(job.at("transitions"), "step"), time);
  }
  if (job.contains("smaller_sizes") && number_at(job, "states") == 0)
    return fmt::format("only smaller sizes and random runs, in {}.", time);
  const bool is_induction = method_of(job) == kInductionMethod;
  std::string text = states_or_induction(method_of(job), states_text(job));
  if (!field(job, "depth").is_null()) text += fmt::format(" to depth {}", number_at(job, "depth"));
  if (job.at("state") != "finished")
    return fmt::format("{} so far, on {}.", text, counted(number_at(job, "workers"), "worker"));
  if (number_at(job, "transitions") > 0) text += ", " + counted(job.at("transitions"), "transition");
  const std::string engine = job.value("engine", "fast");
  const char* unit = field(job, "job").is_null() ? "thread" : "worker";
  text += fmt::format(", in {} on {}", time,
                      engine == "fast" ? counted(number_at(job, "workers"), unit) : "the reference checker");
  if (engine == "reference-literal") text += " with literal steps";
  if (const uint64_t n = number_at(job, "parts"); n > 1) text += fmt::format(", as {} independent parts", n);
  if (plain(field(job, "method")).ends_with("forms")) text += ", by forms";
  const bool is_proof = field(job, "method") == "proof";
  if (is_proof && job.at("verdict") == "safe") text += ", by a proof";
  if (const uint64_t n = number_at(job, "recoveries"))
    text += fmt::format(", with {} {}", n, n == 1 ? "recovery" : "recoveries");
  text += is_induction ? ". " + induction_text(job.at("induction")) : ".";
  if (is_proof && job.at("coverage").is_null())
    text += " It ended during a proof, so that depth is what earlier searches covered.";
  const double chance = job.value("collision_probability", 0.0);
  text += fmt::format(" Chance of a fingerprint collision: {}.",
                      chance > 0 ? fmt::format("{:.0e}", chance) : "0");
  if (const json& earlier = field(job, "reused_from"); !earlier.is_null()) {
    text += fmt::format(
        " This result is reused from job {}, which {}.", plain(earlier),
        field(job, "other_text") == true ? "differs only in comments or spacing" : "was identical");
  }
  return text;
}

std::string covered_sentence(const json& job) {
  const json& coverage = job.at("coverage");
  std::vector<std::string> items;
  if (job.at("done_reached")) items.emplace_back("runs that finish");
  if (field(job, "progress_reached") == true) items.emplace_back("runs that make progress");
  if (job.contains("cycle_states")) items.emplace_back("every fair cycle");
  if (coverage.at("unreached_statements").empty()) items.emplace_back("every statement");
  if (coverage.at("fault_fired") && coverage.at("unfired_faults").empty())
    items.emplace_back("every kind of fault allowed");
  for (const json& target : coverage.at("remote_targets")) {
    if (target.at("is_array") && target.at("rewritten"))
      items.push_back("reuse of " + plain(target.at("name")));
  }
  if (!job.contains("length")) {  // A proof takes a wrap for granted where it turns the slots.
    for (const std::string& name : mods_that(coverage, true)) items.push_back("a wrap of " + name);
  }
  if (!coverage.contains("mods") && coverage.at("mod_wrapped") == true)
    items.emplace_back("a `mod` value wrapping");
  for (const json& cover : coverage.at("covers")) {
    if (cover.at("reached")) items.push_back(fmt::format("\"{}\"", plain(cover.at("name"))));
  }
  return items.empty() ? "" : listed(items, 12) + ".";
}

// " depth=4 notice=early reliable". A stored result lacks the settings that came after it.
std::string settings_text(const auto& rows, const json& settings) {
  std::string values;
  std::string flags;
  for (const auto& row : rows) {
    if (!settings.contains(row.name) || row.name == "path") continue;
    const json& value = settings.at(row.name);
    if (!value.is_boolean()) values += fmt::format(" {}={}", row.name, plain(value));
    if (value == true) flags += fmt::format(" {}", row.name);
  }
  return values + flags;
}

// "link[0] and link[1]: depth 4, ...", for each distinct group of settings.
std::vector<std::string> queue_pair_settings(const json& pairs) {
  std::vector<std::pair<std::string, std::vector<std::string>>> groups;
  for (const json& pair : pairs) {
    const std::string settings = settings_text(kQueuePairSettings, pair);
    if (groups.empty() || groups.back().first != settings) groups.push_back({settings, {}});
    groups.back().second.push_back(
        fmt::format("{} (path {})", plain(pair.at("name")), plain(pair.at("path"))));
  }
  std::vector<std::string> lines;
  lines.reserve(groups.size());
  for (const auto& [settings, names] : groups)
    lines.push_back(fmt::format("{}:{}", listed(names, 4), settings));
  return lines;
}

const char* why_not_minimal(const json& job) {
  const json& doubt = field(job.at("violation"), "doubt");
  if (doubt == "first_cycle") return "it is the first fair cycle that the search met";
  if (doubt == "left_out_runs") return "some runs with strays or late loads were not followed";
  if (doubt == "default_bound")
    return "a default bound made a step wait, and more room may allow a shorter one";
  if (field(job, "engine") == "simulate") return "it comes from a random run";
  if (job.at("state") != "finished") return "it comes from a random run, and the search goes on";
  if (StoredResult(job).cause == Cause::kMissed) return "the search did not find it";
  if (!field(job, "reason").is_null()) return "the search for a shorter one was cut short";
  if (doubt == "not_searched_for") return "no search has ruled out a shorter one";
  return "an earlier state may or may not be stuck";
}

std::string table_note(const json& job, bool findings) {
  std::string note = field(job, "expected_states").is_null() ? "" : states_text(job);
  if (const json& purpose = field(job, "purpose"); !purpose.is_null())
    note = plain(purpose) + (note.empty() ? "" : " " + note);
  if (!findings && field(job, "verdict") == "incomplete") note = plain(job.at("reason"));
  if (const size_t n = field(job, "caveats").size(); n > 0 && !findings) note = counted(n, "caveat");
  if (fabric_version_of(job) < kFabricVersion) {
    note += fmt::format("{}on fabric {}", note.empty() ? "" : ", ", fabric_version_of(job));
  }
  if (const json& earlier = field(job, "reused_from"); !earlier.is_null()) {
    note += fmt::format("{}reused from job {}", note.empty() ? "" : ", ", plain(earlier));
    if (field(job, "other_text") == true) note += ", with its line numbers";
  }
  return note.empty() ? "" : "  (" + note + ")";
}

}  // namespace

std::string states_text(const json& job) {
  const json& range = field(job, "expected_states");
  return counted(number_at(job, "states"), "state") +
         (range.is_null() ? "" : of_expected(range.at(0), range.at(1)));
}

std::string variant_label(const json& job) {
  std::string label = plain(job.at("file"));
  for (const auto& [name, value] : job.at("params").items())
    label += fmt::format(" {}={}", name, plain(value));
  return job.contains("more_params") ? label + " ..." : label;
}

std::string variant_label(const std::string& file, const std::map<std::string, std::string>& defines) {
  return variant_label(json{{"file", file}, {"params", defines}});
}

std::string verdict_label(const json& job) {
  const json& verdict = field(job, "verdict");
  if (verdict == "violation") return fmt::format("violation ({})", plain(job.at("violation").at("kind")));
  if (const json& early = field(job, "violation"); !early.is_null())
    return fmt::format("{}, violation ({})", plain(job.at("state")), plain(early.at("kind")));
  return plain(verdict.is_null() ? job.at("state") : verdict);
}

std::vector<std::string> findings_of(const json& job) {
  if (const json& violation = field(job, "violation"); !violation.is_null()) {
    const std::string lengths = length_phrase(job);
    return {plain(violation.at("message")) + (lengths.empty() ? "" : ", " + lengths)};
  }
  if (field(job, "verdict") == "incomplete") return {plain(job.at("reason"))};
  return job.value("caveats", std::vector<std::string>());
}

uint32_t fabric_version_of(const json& job) {
  return job.value("fabric_version", job.at("state") == "finished" ? kFirstFabric : kFabricVersion);
}

std::string other_text_note(const json& job) {
  if (field(job, "other_text") != true) return "";
  return fmt::format(
      "The line numbers and the trace are those of job {}, whose text has other comments or spacing.",
      plain(job.at("reused_from")));
}

std::string older_fabric_note(uint32_t version) {
  if (version >= kFabricVersion) return "";
  return fmt::format(
      "This was found on version {0} of the fabric, the rules of 0.{0}.0, and is shown under those rules. A "
      "new search uses version {1}, and may end differently.",
      version, kFabricVersion);
}

std::string verdict_text(const json& job, const TextStyle& style) {
  const json& violation = field(job, "violation");
  std::string out = style.paint(ink_of_verdict(job), verdict_label(job));
  if (!violation.is_null()) out += fmt::format(" at depth {}", number_at(violation, "depth"));
  if (const std::string lengths = length_phrase(job); !lengths.empty()) out += ' ' + printable(lengths);
  out += ": " + printable(variant_label(job));
  if (!field(job, "job").is_null())
    out += printable(fmt::format(" (job {}, {})", plain(job.at("job")), plain(job.at("user"))));
  out += '\n';
  if (const std::string note = length_note(job); !note.empty()) out += style.paragraph("  ", note);
  if (!field(job, "reason").is_null()) out += style.paragraph("  ", as_sentence(plain(job.at("reason"))));
  for (const char* key : {"purpose", "outlook"}) {
    if (!field(job, key).is_null()) out += style.paragraph("  ", plain(job.at(key)));
  }
  for (const json& paragraph : field(job, "news")) out += style.paragraph("  ", plain(paragraph));
  if (const std::string why = plain(field(job, "waiting")); !why.empty())
    out += style.paragraph("  ", "Waiting: " + why);
  for (const json& caveat : field(job, "caveats"))
    out += style.paragraph("  ! ", plain(caveat), TextStyle::kYellow);
  if (const std::string note = older_fabric_note(fabric_version_of(job)); !note.empty())
    out += style.paragraph("  ! ", note, TextStyle::kYellow);
  if (const std::string note = other_text_note(job); !note.empty())
    out += style.paragraph("  ! ", note, TextStyle::kYellow);
  if (field(violation, "minimal") == false) {
    out += style.paragraph("  ! ",
                           fmt::format("This may not be the shortest violation: {}.", why_not_minimal(job)),
                           TextStyle::kYellow);
  }
  if (!violation.is_null()) {
    out += '\n';
    for (const json& sentence : violation.at("summary")) out += style.paragraph("  ", plain(sentence));
  }
  const json& survey = field(job, "smaller_sizes");
  if (!field(survey, "sentences").empty() || !field(survey, "advice").empty()) out += '\n';
  for (const char* key : {"sentences", "advice"}) {
    for (const json& sentence : field(survey, key)) out += style.paragraph("  ", plain(sentence));
  }
  if (job.contains("induction") && method_of(job) != kInductionMethod && violation.is_null())
    out += '\n' + style.paragraph("  ", induction_text(job.at("induction")));
  if (job.at("state") == "queued") return out;
  out += '\n';
  if (field(job, "verdict") == "safe") {
    if (const auto claims = job.value("claims", std::vector<std::string>()); !claims.empty())
      out += style.paragraph("Claimed:   ", fmt::format("{}", fmt::join(claims, " ")));
    if (const std::string covered = covered_sentence(job); !covered.empty())
      out += style.paragraph("Covered:   ", covered);
  }
  return out + style.paragraph("Searched:  ", cost_sentence(job));
}

std::vector<std::string> settings_lines(const json& job) {
  const json& bounds = job.at("bounds");
  std::vector<std::string> lines = queue_pair_settings(bounds.at("queue_pairs"));
  lines.insert(lines.begin(), "fabric:" + settings_text(kFabricSettings, bounds.at("fabric")));
  return lines;
}

std::string version_text(const json& job) {
  const std::string build = plain(field(job, "build"));
  return fmt::format("fabric {}{}.", fabric_version_of(job), build.empty() ? "" : ", build " + build);
}

std::string grounds_text(const json& job, const TextStyle& style) {
  const json& bounds = field(job, "bounds");
  if (bounds.is_null()) return "";
  std::string out;
  for (const std::string& line : settings_lines(job))
    out += style.paragraph(out.empty() ? "Settings:  " : "           ", line);
  if (!job.at("coverage").is_null()) {
    std::vector<std::string> waited;
    for (const json& wait : bounds.at("waited")) {
      const std::string name =
          fmt::format("`{}`{}", plain(wait.at("bound")),
                      wait.contains("queue_pair") ? " of " + plain(wait.at("queue_pair")) : "");
      if (std::ranges::count(waited, name) == 0) waited.push_back(name);
    }
    const bool known = std::ranges::count(field(job.at("coverage"), "unknown"), "waited") == 0;
    if (!known) waited.emplace_back(waited.empty() ? "it is not known which" : "perhaps others");
    std::string text =
        waited.empty() ? "none made a step of this search wait." : listed(waited, 8) + " made a step wait.";
    if (job.contains("raised")) {
      const bool only_copies =
          std::ranges::all_of(job.at("raised").get<json::object_t>(),
                              [](const auto& bound) { return bound.first.starts_with("copies."); });
      text += fmt::format(" {}, so this search had {}.",
                          only_copies ? "A request or an answer can outlive a reset"
                                      : "The variant does not state those that did at first",
                          options_of_larger({{"settings", job.at("raised")}}));
    }
    for (const json& larger : field(job, "larger_bounds")) {
      if (larger.at("verdict") != "safe") continue;
      text += fmt::format(" It is also safe with {}{}.", options_of_larger(larger),
                          larger.at("clears") == true ? ", and more would add no run" : "");
    }
    out += style.paragraph("Bounds:    ", text);
  }
  out += style.paragraph("Version:   ", version_text(job));
  const std::vector<std::string> assumptions = job.at("assumptions");
  return out +
         style.paragraph("Assumes:   ", fmt::format("{}.", fmt::join(assumptions, "; ")), TextStyle::kDim);
}

std::string job_table(const std::vector<json>& jobs, const TextStyle& style, bool findings) {
  size_t id_columns = 3;
  size_t user_columns = 4;
  size_t verdict_columns = 7;
  for (const json& job : jobs) {
    id_columns = std::max(id_columns, plain(job.at("job")).size());
    user_columns = std::max(user_columns, printable(plain(job.at("user"))).size());
    verdict_columns = std::max(verdict_columns, verdict_in_table(job).size());
  }
  std::string out = style.paint(TextStyle::kDim, fmt::format("{:>{}}  {:{}}  {:{}}  {:>14}  {:>11}  variant",
                                                             "job", id_columns, "user", user_columns,
                                                             "verdict", verdict_columns, "states", "time")) +
                    '\n';
  for (const json& job : jobs) {
    out +=
        fmt::format("{:>{}}  {}  {}  {:>14}  {:>11}  {}{}\n", printable(plain(job.at("job"))), id_columns,
                    padded(printable(plain(job.at("user"))), user_columns),
                    style.paint(ink_of_verdict(job), padded(verdict_in_table(job), verdict_columns)),
                    states_or_induction(method_of(job), with_commas(number_at(job, "states"))),
                    field(job, "seconds").is_number() ? duration_text(job.at("seconds")) : "",
                    printable(variant_label(job)), style.paint(TextStyle::kDim, table_note(job, findings)));
    if (!findings) continue;
    for (const auto& list : {findings_of(job), weakening_findings(job)}) {
      for (const std::string& finding : list)
        out += style.paragraph(std::string(id_columns + 2, ' ') + "- ", finding, TextStyle::kDim);
    }
  }
  return out;
}

}  // namespace ringcheck

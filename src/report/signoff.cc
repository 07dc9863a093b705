#include "report/signoff.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "language/faults.h"
#include "report/induction.h"
#include "report/ladders.h"
#include "report/length_text.h"
#include "report/page.h"
#include "report/verdict_text.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

using nlohmann::json;
using Texts = std::vector<std::string>;

// A row of the report, with its job or those of its ladder.
struct Entry {
  const NightRow* row;
  std::vector<const json*> jobs;

  bool is_old_bug() const { return row->expected.starts_with("violation"); }
  bool is_proved() const { return row->standing == NightRow::kAsExpected && row->verdict == "safe"; }
  bool is_caught() const { return row->standing == NightRow::kAsExpected && is_old_bug(); }
};

// Those that should be safe come first.
std::vector<Entry> entries_of(const Night& night, const std::string& file, const std::vector<json>& jobs) {
  std::map<std::string, const json*> by_id;
  for (const json& job : jobs) by_id[job.at("job")] = &job;
  std::vector<Entry> entries;
  for (const NightRow& row : night.rows) {
    if (row.file != file) continue;
    Entry& entry = entries.emplace_back(Entry{&row, {}});
    for (const SizeRow& size : row.rung ? row.sizes : std::vector{SizeRow{.job = row.job}}) {
      if (by_id.contains(size.job)) entry.jobs.push_back(by_id.at(size.job));
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return std::pair(entry.is_old_bug(), entry.row); });
  return entries;
}

std::string elements(std::string_view tag, const Texts& texts) {
  std::string html;
  for (const std::string& text : texts) html += fmt::format("<{0}>{1}</{0}>\n", tag, markup_escaped(text));
  return html;
}

// Each text that `texts_of` gives, once, and with the numbers of its rows unless every job gives it.
template <typename TextsOf>
Texts merged(const std::vector<Entry>& entries, bool only_safe, const TextsOf& texts_of) {
  Texts texts;
  std::map<std::string, std::set<size_t>> rows;
  std::set<size_t> all;
  for (size_t number = 1; const Entry& entry : entries) {
    for (const json* job : entry.jobs) {
      if (only_safe ? job->at("verdict") != "safe" : job->contains("error")) continue;
      all.insert(number);
      for (const std::string& text : texts_of(*job)) {
        if (!rows.contains(text)) texts.push_back(text);
        rows[text].insert(number);
      }
    }
    ++number;
  }
  for (std::string& text : texts) {
    const std::set<size_t>& own = rows.at(text);
    if (own != all) text += fmt::format(" [row{} {}]", own.size() == 1 ? "" : "s", fmt::join(own, ", "));
  }
  return texts;
}

// ringcheck's sentences put code between backticks.
std::string with_code_spans(std::string html) {
  for (size_t open = html.find('`'); open != std::string::npos; open = html.find('`', open + 1)) {
    const size_t close = html.find_first_of("`\n", open + 1);
    if (close == std::string::npos || html[close] != '`') continue;
    html.replace(close, 1, "</code>").replace(open, 1, "<code>");
  }
  return html;
}

std::string list_section(std::string_view heading, const Texts& texts, std::string_view if_none = "") {
  if (texts.empty() && if_none.empty()) return "";
  return fmt::format("<h2>{}</h2>\n{}", heading,
                     texts.empty() ? fmt::format("<p>{}</p>\n", if_none)
                                   : fmt::format("<ul>\n{}</ul>\n", with_code_spans(elements("li", texts))));
}

Texts notes_of(const Entry& entry) {
  const NightRow& row = *entry.row;
  Texts notes;
  if (!row.problem.empty()) notes.push_back(row.problem);
  if (row.rung) notes.push_back(ladder_summary(row));
  if (!row.rung && entry.is_proved())
    notes.push_back(fmt::format(
        "proved {}",
        entry.jobs.at(0)->contains("length")
            ? length_phrase(*entry.jobs.at(0))
            : "at this size, " + states_or_induction(row.method, "with " + counted(row.states, "state"))));
  if (row.verdict != "safe" && !row.findings.empty())
    notes.push_back((entry.is_caught() ? "Still caught: " : "") + row.findings.front());
  for (const json* job : entry.jobs) {
    if (job->at("verdict") != "incomplete" || !job->contains("smaller_sizes")) continue;
    std::ranges::copy(job->at("smaller_sizes").value("sentences", Texts()), std::back_inserter(notes));
  }
  return notes;
}

std::string table_section(std::string_view heading, const std::vector<Entry>& entries, bool of_old_bugs,
                          std::string_view if_none) {
  std::string rows;
  for (size_t number = 1; const Entry& entry : entries) {
    const NightRow& row = *entry.row;
    if (entry.is_old_bug() == of_old_bugs) {
      const std::string sizes = row.label.substr(std::min(row.label.size(), row.file.size() + 1));
      rows += fmt::format("<tr{}><td>{}<td><code>{}</code><td>{}{}<td>{}\n",
                          entry.is_proved() || entry.is_caught() ? "" : " class=\"open\"", number,
                          markup_escaped(sizes), verdict_badge(row.verdict), elements("p", notes_of(entry)),
                          markup_escaped(row.job));
    }
    ++number;
  }
  if (rows.empty()) return list_section(heading, {}, if_none);
  return fmt::format("<h2>{}</h2>\n<table>\n<tr><th>Row<th>Parameters<th>Result<th>Job\n{}</table>\n",
                     heading, rows);
}

Texts fault_texts(const json& job) {
  FaultCounts budgets{};
  for (size_t kind = 0; kind < kBudgets; ++kind)
    budgets[kind] = job.at("bounds").at("fabric").value(kBudgetNames[kind], 0);
  return {fmt::format("{} {}.", budgets == FaultCounts{} ? "With" : "With up to", in_words(budgets))};
}

std::string collision_text(const std::vector<Entry>& entries) {
  double chance = 0;
  for (const Entry& entry : entries) {
    for (const json* job : entry.jobs)
      chance += job->at("verdict") == "safe" ? job->value("collision_probability", 0.0) : 0;
  }
  return fmt::format("The chance that a collision of fingerprints hid a state from any proof here is {}.",
                     chance > 0 ? fmt::format("{:.0e}", chance) : "0");
}

// What keeps the rows from being the whole story.
Texts doubts_of(const Night& night, size_t texts) {
  Texts doubts;
  if (night.rows.empty())
    doubts.emplace_back("The last run failed, is still running, or lacks this protocol.");
  if (texts > 1) doubts.push_back(fmt::format("These jobs checked {} different texts.", texts));
  for (const NightRow& row : night.rows) {
    if (row.file.empty()) doubts.push_back(fmt::format("This lacks {}: {}.", row.label, row.problem));
  }
  if (night.unread > 0) doubts.push_back(night.omissions());
  return doubts;
}

std::string summary_of(const std::vector<Entry>& entries, const Texts& doubts) {
  const size_t bugs = std::ranges::count_if(entries, &Entry::is_old_bug);
  const size_t caught = std::ranges::count_if(entries, &Entry::is_caught);
  const size_t proved = std::ranges::count_if(entries, &Entry::is_proved);
  const bool is_whole = proved > 0 && proved + caught == entries.size() && doubts.empty();
  return fmt::format("<div class=\"summary {}\"><b>{} of {} proved. {} of {} caught.</b>\n{}</div>\n",
                     is_whole ? "whole" : "open", proved, counted(entries.size() - bugs, "variant"), caught,
                     counted(bugs, "old bug"), elements("p", doubts));
}

}  // namespace

std::vector<std::string> protocols_of(const Night& night) {
  std::set<std::string> files;
  for (const NightRow& row : night.rows) files.insert(row.file);
  files.erase("");
  return {files.begin(), files.end()};
}

std::string signoff_html(const Night& night, const std::string& file, const std::vector<json>& jobs,
                         const SourcesOfJob& sources_of) {
  const std::vector<Entry> entries = entries_of(night, file, jobs);
  std::vector<std::vector<SourceHash>> texts;
  Texts checked = merged(entries, false, [&](const json& job) {
    const std::vector<SourceHash> sources = sources_of(job.at("job"));
    if (std::ranges::count(texts, sources) == 0) texts.push_back(sources);
    Texts lines;
    for (const auto& [name, sha256] : sources)
      lines.push_back(fmt::format("{}, with SHA-256 {}", name, sha256));
    if (job.at("state") == "finished") lines.push_back("Checked on " + version_text(job));
    return lines;
  });
  const auto of_proofs = [&](const char* key) {
    return merged(entries, true, [&](const json& job) { return job.value(key, Texts()); });
  };
  std::string body =
      summary_of(entries, doubts_of(night, texts.size())) + list_section("What was checked", checked) +
      table_section("Sizes that were asked for", entries, false, "None.") +
      table_section("Old bugs", entries, true,
                    "No job expects a violation, so nothing shows that these checks can fail.");
  if (const Texts faults = merged(entries, true, fault_texts); !faults.empty()) {
    body += list_section("Faults", faults) + list_section("Claims", of_proofs("claims")) +
            list_section("Caveats", of_proofs("caveats"), "None.") +
            list_section("Weaker fabrics", merged(entries, true, weakening_findings)) +
            list_section("Assumptions", of_proofs("assumptions")) +
            list_section("Collisions", {}, collision_text(entries)) +
            list_section("Settings", merged(entries, true, settings_lines));
  }
  return filled_page(
      "signoff.html",
      {{"title", markup_escaped(file)}, {"night", markup_escaped(night.title())}, {"body", body}});
}

}  // namespace ringcheck

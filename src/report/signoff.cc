#include "report/signoff.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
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

using Hashes = std::vector<std::string>;  // Of the files of one text.

// One job of a row. All that the page says of a proof comes from such a one, with its size and its fabric.
struct Part {
  const json* job;
  NightRow judged;
  std::vector<SourceHash> sources;

  bool is_safe() const { return judged.verdict == "safe"; }
  Hashes text() const {
    Hashes hashes;
    std::ranges::transform(sources, std::back_inserter(hashes), &SourceHash::sha256);
    return hashes;
  }
  // Of the job and of its weakenings.
  uint32_t oldest_fabric() const {
    uint32_t oldest = fabric_version_of(*job);
    for (const json& weakening : job->value("weakenings", json::array()))
      oldest = std::min(oldest, weakening.value("fabric_version", oldest));
    return oldest;
  }
};

// A row of the report, with its job or those of its ladder, if they have a text.
struct Entry {
  const NightRow* row;
  std::vector<Part> parts;

  std::string path() const { return std::filesystem::path(row->file).lexically_normal(); }
  bool is_old_bug() const { return row->expected.starts_with("violation"); }
  bool is_proved() const { return row->standing == NightRow::kAsExpected && row->verdict == "safe"; }
  bool is_caught() const { return row->standing == NightRow::kAsExpected && is_old_bug(); }
};

// Those that should be safe come first.
std::vector<Entry> entries_of(const Night& night, const std::vector<json>& jobs,
                              const SourcesOfJob& sources_of) {
  std::map<std::string, const json*> by_id;
  for (const json& job : jobs) {
    if (!has_only_an_error(job)) by_id[job.at("job")] = &job;
  }
  std::vector<Entry> entries;
  for (const NightRow& row : night.rows) {
    if (row.file.empty()) continue;
    Entry& entry = entries.emplace_back(Entry{&row, {}});
    for (const SizeRow& size : row.rung ? row.sizes : std::vector{SizeRow{.job = row.job}}) {
      if (const auto job = by_id.find(size.job); job != by_id.end())
        entry.parts.push_back({job->second, judge_job(*job->second, false), sources_of(size.job)});
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return std::pair(entry.is_old_bug(), entry.row); });
  return entries;
}

// Whether two paths could name one file, from different folders.
bool may_be_one_file(const std::string& one, const std::string& other) {
  const auto tail = [](std::string_view path) {
    while (path.starts_with("../")) path.remove_prefix(3);
    return fmt::format("{}{}", path.starts_with('/') ? "" : "/", path);
  };
  return tail(one).ends_with(tail(other)) || tail(other).ends_with(tail(one));
}

std::vector<Entry> entries_of_file(const std::vector<Entry>& all, const std::string& path) {
  std::set<Hashes> texts;
  for (const Entry& entry : all) {
    if (entry.path() == path)
      std::ranges::transform(entry.parts, std::inserter(texts, texts.end()), &Part::text);
  }
  std::vector<Entry> entries;
  std::ranges::copy_if(all, std::back_inserter(entries), [&](const Entry& entry) {
    if (entry.parts.empty()) return may_be_one_file(entry.path(), path);
    return std::ranges::any_of(entry.parts, [&](const Part& part) { return texts.contains(part.text()); });
  });
  return entries;
}

std::string elements(std::string_view tag, const Texts& texts) {
  std::string html;
  for (const std::string& text : texts) html += fmt::format("<{0}>{1}</{0}>\n", tag, markup_escaped(text));
  return html;
}

// The jobs that say something: by the number of each row, the sizes of its rungs, or one size of 0.
using Places = std::map<size_t, std::vector<uint64_t>>;

// "rows 1, 2; row 3 with SLOTS=2 and 4".
std::string places_text(const std::vector<Entry>& entries, const Places& places) {
  std::vector<size_t> whole;
  Texts texts;
  for (const auto& [number, sizes] : places) {
    const NightRow& row = *entries[number - 1].row;
    if (sizes.size() < row.sizes.size()) {
      texts.push_back(fmt::format("row {} with {}", number, sizes_text(row, sizes)));
    } else {
      whole.push_back(number);
    }
  }
  if (!whole.empty())
    texts.insert(texts.begin(),
                 fmt::format("row{} {}", whole.size() == 1 ? "" : "s", fmt::join(whole, ", ")));
  return fmt::format("{}", fmt::join(texts, "; "));
}

// Each text that `texts_of` gives, once, and with its rows and sizes unless it holds of all that was asked
// for.
template <typename TextsOf>
Texts merged(const std::vector<Entry>& entries, bool only_safe, const TextsOf& texts_of) {
  Texts texts;
  std::map<std::string, Places> places;
  std::map<std::string, size_t> jobs;
  size_t all = 0;
  for (size_t number = 1; const Entry& entry : entries) {
    const auto counts = [&](const Part& part) { return !only_safe || part.is_safe(); };
    all += only_safe && entry.is_old_bug() ? std::ranges::count_if(entry.parts, counts)
                                           : std::max<size_t>(entry.row->sizes.size(), 1);
    for (const Part& part : entry.parts) {
      std::set<std::string> said;
      for (const std::string& text : counts(part) ? texts_of(part) : Texts()) {
        if (!said.insert(text).second) continue;
        if (jobs[text]++ == 0) texts.push_back(text);
        places[text][number].push_back(part.judged.rung.size);
      }
    }
    ++number;
  }
  for (std::string& text : texts) {
    if (jobs.at(text) != all) text += fmt::format(" [{}]", places_text(entries, places.at(text)));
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

// The values of the parameters that are tied to a ladder's size, at each size that was proved.
Texts tied_values(const Entry& entry) {
  std::map<std::string, Texts> values;
  std::map<std::string, std::set<std::string>> distinct;
  for (const Part& part : entry.parts) {
    for (const auto& [name, value] : part.judged.params) {
      distinct[name].insert(value);
      if (part.is_safe() && name != entry.row->rung.parameter)
        values[name].push_back(fmt::format("{} at {}", value, part.judged.rung.size));
    }
  }
  Texts texts;
  for (const auto& [name, each] : values) {
    if (distinct.at(name).size() > 1)
      texts.push_back(fmt::format("{} grows with it, and is {}", name, listed(each)));
  }
  return texts;
}

Texts notes_of(const Entry& entry) {
  const NightRow& row = *entry.row;
  Texts notes;
  if (!row.problem.empty()) notes.push_back(row.problem);
  if (row.rung) notes.push_back(ladder_summary(row));
  std::ranges::copy(tied_values(entry), std::back_inserter(notes));
  for (const Part& part : entry.parts) {
    const json& job = *part.job;
    if (!row.rung && entry.is_proved()) {
      notes.push_back(
          "proved " +
          (job.contains("length")
               ? length_phrase(job)
               : "at this size, " + states_or_induction(row.method, "with " + counted(row.states, "state"))));
    }
    if (!part.is_safe() && part.judged.job == row.job && !part.judged.findings.empty()) {
      notes.push_back(fmt::format("{}{}", entry.is_caught() ? "Still caught: " : "",
                                  fmt::join(part.judged.findings, " ")));
    }
    if (job.at("verdict") == "incomplete" && job.contains("smaller_sizes"))
      std::ranges::copy(job.at("smaller_sizes").value("sentences", Texts()), std::back_inserter(notes));
  }
  return notes;
}

// An old bug is good news if it is a violation.
std::string badge_of(const Entry& entry) {
  const std::string& verdict = entry.row->verdict;
  if (!entry.is_old_bug() || (!entry.is_caught() && verdict != "safe")) return verdict_badge(verdict);
  return fmt::format(R"(<span class="badge {}">{}: {}</span>)", entry.is_caught() ? "safe" : "violation",
                     entry.is_caught() ? "caught" : "missed", markup_escaped(verdict));
}

std::string table_section(std::string_view heading, const std::vector<Entry>& entries,
                          const std::string& path, bool of_old_bugs, std::string_view if_none) {
  std::string rows;
  for (size_t number = 1; const Entry& entry : entries) {
    const NightRow& row = *entry.row;
    if (entry.is_old_bug() == of_old_bugs) {
      const size_t from = entry.path() == path ? std::min(row.label.size(), row.file.size() + 1) : 0;
      rows += fmt::format("<tr{}><td>{}<td><code>{}</code><td>{}{}<td>{}\n",
                          entry.is_proved() || entry.is_caught() ? "" : " class=\"open\"", number,
                          markup_escaped(row.label.substr(from)), badge_of(entry),
                          with_code_spans(elements("p", notes_of(entry))), markup_escaped(row.job));
    }
    ++number;
  }
  if (rows.empty()) return list_section(heading, {}, if_none);
  return fmt::format("<h2>{}</h2>\n<table>\n<tr><th>Row<th>Parameters<th>Result<th>Job\n{}</table>\n",
                     heading, rows);
}

Texts fault_texts(const Part& part) {
  FaultCounts budgets{};
  for (size_t kind = 0; kind < kBudgets; ++kind)
    budgets[kind] = part.job->at("bounds").at("fabric").value(kBudgetNames[kind], 0);
  return {fmt::format("{} {}.", budgets == FaultCounts{} ? "With" : "With up to", in_words(budgets))};
}

std::string collision_text(const std::vector<Entry>& entries) {
  double chance = 0;
  for (const Entry& entry : entries) {
    for (const Part& part : entry.parts)
      chance += part.is_safe() ? part.job->value("collision_probability", 0.0) : 0;
  }
  return fmt::format("The chance that a collision of fingerprints hid a state from any proof here is {}.",
                     chance > 0 ? fmt::format("{:.0e}", chance) : "0");
}

// What keeps the rows from being the whole story.
Texts doubts_of(const Night& night, const std::vector<Entry>& entries) {
  Texts doubts = merged(entries, false, [](const Part& part) {
    if (part.oldest_fabric() >= kFabricVersion) return Texts();
    return Texts{
        fmt::format("This rests on the older version {} of the fabric, and version {} may end "
                    "differently. Run the night again.",
                    part.oldest_fabric(), kFabricVersion)};
  });
  std::set<Hashes> texts;
  for (const Entry& entry : entries)
    std::ranges::transform(entry.parts, std::inserter(texts, texts.end()), &Part::text);
  if (texts.size() > 1) doubts.push_back(fmt::format("These jobs checked {} different texts.", texts.size()));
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
  Texts notes = doubts;
  for (const Entry& entry : entries) {
    for (const Part& part : entry.parts) {
      if (const std::string skipped = skipped_beside(*part.job); !skipped.empty())
        notes.push_back(skipped + '.');
    }
  }
  return fmt::format("<div class=\"summary {}\"><b>{} of {} proved. {} of {} caught.</b>\n{}</div>\n",
                     is_whole ? "whole" : "open", proved, counted(entries.size() - bugs, "variant"), caught,
                     counted(bugs, "old bug"), with_code_spans(elements("p", notes)));
}

Texts what_was_checked(const Part& part) {
  Texts lines;
  for (const auto& [name, sha256] : part.sources)
    lines.push_back(fmt::format("{}, with SHA-256 {}", name, sha256));
  if (part.job->at("state") == "finished") lines.push_back("Checked on " + version_text(*part.job));
  if (std::string note = other_text_note(*part.job); !note.empty()) lines.push_back(std::move(note));
  return lines;
}

std::string page_html(const std::string& title, const Night& night, const std::string& body) {
  return filled_page(
      "signoff.html",
      {{"title", markup_escaped(title)}, {"night", markup_escaped(night.title())}, {"body", body}});
}

std::string body_of(const Night& night, const std::vector<Entry>& entries, const std::string& path) {
  const auto of_proofs = [&](const char* key) {
    return merged(entries, true, [&](const Part& part) { return part.job->value(key, Texts()); });
  };
  const auto of_rows = [&](Texts NightRow::* list) {
    return merged(entries, true, [&](const Part& part) { return part.judged.*list; });
  };
  std::string body =
      summary_of(entries, doubts_of(night, entries)) +
      list_section("What was checked", merged(entries, false, what_was_checked)) +
      table_section("Sizes that were asked for", entries, path, false, "None.") +
      table_section("Old bugs", entries, path, true,
                    "No job expects a violation, so nothing shows that these checks can fail.");
  const Texts faults = merged(entries, true, fault_texts);
  if (faults.empty()) return body;
  const auto settings = [](const Part& part) { return settings_lines(*part.job); };
  return body + list_section("Faults", faults) + list_section("Claims", of_proofs("claims")) +
         list_section("Caveats", of_rows(&NightRow::findings), "None.") +
         list_section("Weaker fabrics", of_rows(&NightRow::weakenings)) +
         list_section("Assumptions", of_proofs("assumptions")) +
         list_section("Collisions", {}, collision_text(entries)) +
         list_section("Settings", merged(entries, true, settings));
}

}  // namespace

std::map<std::string, std::string> signoff_pages(const Night& night, const std::vector<json>& jobs,
                                                 const SourcesOfJob& sources_of) {
  const std::vector<Entry> entries = entries_of(night, jobs, sources_of);
  std::map<std::string, std::string> pages;
  for (const Entry& entry : entries) {
    if (const std::string path = entry.path(); !pages.contains(path))
      pages[path] = page_html(path, night, body_of(night, entries_of_file(entries, path), path));
  }
  return pages;
}

std::string void_signoff_html(const std::string& title) {
  return page_html(title, {},
                   summary_of({}, {"The last run failed, is still running, or lacks this protocol."}));
}

}  // namespace ringcheck

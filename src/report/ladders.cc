#include "report/ladders.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "report/induction.h"

namespace ringcheck {
namespace {

constexpr std::array kSizeOutcomes = {"proved", "violation", "undecided", "not_searched"};

std::vector<uint64_t> sizes_with(const NightRow& row, SizeRow::Outcome outcome) {
  std::vector<uint64_t> sizes;
  for (const SizeRow& size : row.sizes) {
    if (size.outcome == outcome) sizes.push_back(size.size);
  }
  return sizes;
}

// It has the parameters that all rungs share, and names those that grow.
std::string ladder_label(const std::vector<NightRow>& rungs) {
  const NightRow& lowest = rungs.front();
  std::string label = lowest.file;
  std::vector<std::string> growing = {lowest.rung.parameter};
  for (const auto& param : lowest.params) {
    const auto differs = [&](const NightRow& rung) {
      // A rung that was not compiled has its values as they were written, such as `true` for 1.
      const auto own = rung.params.find(param.first);
      return own != rung.params.end() && own->second != param.second && own->second != "true" &&
             own->second != "false";
    };
    if (param.first == lowest.rung.parameter) continue;
    if (std::ranges::any_of(rungs, differs)) {
      growing.push_back(param.first);
    } else {
      label += fmt::format(" {}={}", param.first, param.second);
    }
  }
  return fmt::format("{}, growing {}", label, listed(growing));
}

// Each text that some rungs have in that list, once, with their sizes.
std::vector<std::string> by_size(const std::vector<const NightRow*>& rungs,
                                 std::vector<std::string> NightRow::* list) {
  std::vector<std::string> texts;
  std::map<std::string, std::vector<uint64_t>> sizes;
  for (const NightRow* rung : rungs) {
    for (const std::string& text : rung->*list) {
      if (!sizes.contains(text)) texts.push_back(text);
      sizes[text].push_back(rung->rung.size);
    }
  }
  for (std::string& text : texts) text = fmt::format("with {}: {}", sizes_text(*rungs[0], sizes[text]), text);
  return texts;
}

// The row is that of the first violation, or else of the first rung that is not safe, or else of the first
// that was not proved. It has what every safe rung says of itself.
NightRow folded(std::vector<NightRow> rungs) {
  std::ranges::sort(rungs, {}, [](const NightRow& row) { return row.rung.size; });
  const auto rank = [](const NightRow& rung) {
    return std::tuple(rung.standing != NightRow::kUnexpected, rung.standing == NightRow::kAsExpected,
                      rung.verdict == "safe");
  };
  const auto deciding = std::ranges::min_element(rungs, {}, rank);
  NightRow row = deciding->standing == NightRow::kAsExpected ? rungs.back() : *deciding;
  if (!row.problem.empty())
    row.problem = fmt::format("with {}: {}", sizes_text(row, {row.rung.size}), row.problem);
  row.label = ladder_label(rungs);
  row.sizes.clear();
  row.seconds = row.worker_seconds = 0;
  std::vector<const NightRow*> safe;
  for (const NightRow& rung : rungs) {
    row.sizes.push_back(rung.sizes.at(0));
    row.seconds += rung.seconds;
    row.worker_seconds += rung.worker_seconds;
    if (rung.verdict == "safe") safe.push_back(&rung);
  }
  const auto unproved = std::ranges::find(safe, NightRow::kUndecided, &NightRow::standing);
  if (unproved != safe.end() && row.verdict != "safe")
    row.problem +=
        fmt::format("; with {}: {}", sizes_text(row, {(*unproved)->rung.size}), (*unproved)->problem);
  if (row.verdict == "safe") row.findings.clear();
  std::ranges::copy(by_size(safe, &NightRow::findings), std::back_inserter(row.findings));
  row.weakenings = by_size(safe, &NightRow::weakenings);
  row.no_longer_reached = by_size(safe, &NightRow::no_longer_reached);
  if (row.standing == NightRow::kNotSubmitted && !sizes_with(row, SizeRow::kProved).empty()) {
    row.standing = NightRow::kUndecided;
    row.verdict = "incomplete";
  }
  if (row.standing == NightRow::kAsExpected && row.rung.size < row.rung.asked) {
    row.standing = NightRow::kUndecided;
    row.verdict = "incomplete";
    row.problem = sizes_text(row, {row.rung.asked}) + " has no job";
  }
  return row;
}

std::vector<std::vector<NightRow>> by_ladder(std::vector<NightRow> rows) {
  std::map<std::pair<std::string, std::string>, size_t> places;
  std::vector<std::vector<NightRow>> groups;
  for (NightRow& row : rows) {
    const size_t place = row.rung
                             ? places.try_emplace({row.user, row.rung.ladder}, groups.size()).first->second
                             : groups.size();
    if (place == groups.size()) groups.emplace_back();
    groups[place].push_back(std::move(row));
  }
  return groups;
}

void compare_ladders(NightRow& row, const NightRow& before, const std::vector<NightRow>& rungs) {
  row.job_before = before.finished ? before.job : "";
  row.verdict_before = before.finished ? before.verdict : "";
  row.changed = row.finished && before.finished && row.verdict != before.verdict;
  // The same verdict may come at another size.
  const auto moved = std::ranges::find_if(rungs, &NightRow::changed);
  if (row.changed || !row.finished || !before.finished || moved == rungs.end()) return;
  row.changed = true;
  row.findings.push_back(fmt::format("with {}: It was {}, and is now {}.",
                                     sizes_text(row, {moved->rung.size}), moved->verdict_before,
                                     moved->verdict));
}

// From 0 to 1, on a logarithmic scale.
double log_share(uint64_t value, uint64_t most) {
  return std::log1p(static_cast<double>(value)) /
         std::log1p(static_cast<double>(std::max<uint64_t>(most, 1)));
}

uint64_t most_states(const NightRow& row) { return std::ranges::max(row.sizes, {}, &SizeRow::states).states; }

std::string states_of(const SizeRow& size) {
  return states_or_induction(size.method, counted(size.states, "state"));
}

std::string plot_text(const NightRow& row, const TextStyle& style) {
  constexpr size_t kColumns = 30;
  std::string out;
  for (const SizeRow& size : row.sizes) {
    if (size.outcome == SizeRow::kNotSearched) continue;
    const std::string bar(std::lround(kColumns * log_share(size.states, most_states(row))), '#');
    out += style.paint(TextStyle::kDim, fmt::format("{:>10} {:{}} {:>21}  {}", size.size, bar, kColumns,
                                                    states_of(size), kSizeOutcomes.at(size.outcome))) +
           '\n';
  }
  return out;
}

// No line joins the dots, since nothing is known between them.
std::string plot_svg(const NightRow& row) {
  std::string dots;
  for (const SizeRow& size : row.sizes) {
    if (size.outcome == SizeRow::kNotSearched) continue;
    dots += fmt::format(
        R"(<circle class="{0}" cx="{1:.1f}" cy="{2:.1f}" r="3"><title>{3}: {0}, {4}</title></circle>)",
        kSizeOutcomes.at(size.outcome), 5 + 230 * log_share(size.size, row.rung.asked),
        65 - 47 * log_share(size.states, most_states(row)), size.size, states_of(size));
  }
  return fmt::format(
      R"(<svg class="ladder" viewBox="0 0 240 80" role="img" aria-label="States against size">)"
      R"(<path d="M1 14V68H239"/><text x="0" y="10">up to {}, log scales</text>)"
      R"(<text x="240" y="79" text-anchor="end">{}</text>{}</svg>)",
      counted(most_states(row), "state"), row.rung.asked, dots);
}

}  // namespace

std::vector<NightRow> judge_rungs(const std::vector<nlohmann::json>& jobs, bool require_covers) {
  std::vector<NightRow> rungs;
  for (const nlohmann::json& job : jobs) {
    if (job.contains("rung")) rungs.push_back(judge_job(job, require_covers));
  }
  return rungs;
}

void fold_ladders(std::vector<NightRow>& rows, std::vector<NightRow> rungs_before) {
  std::vector<NightRow> ladders_before;
  std::map<std::string, size_t> ladder_of_job;
  for (std::vector<NightRow>& rungs : by_ladder(std::move(rungs_before))) {
    for (const NightRow& rung : rungs) ladder_of_job[rung.job] = ladders_before.size();
    ladders_before.push_back(folded(std::move(rungs)));
  }
  for (std::vector<NightRow>& group : by_ladder(std::exchange(rows, {}))) {
    if (!group[0].rung) {
      rows.push_back(std::move(group[0]));
      continue;
    }
    const auto paired = std::ranges::find_if(
        group, [&](const NightRow& rung) { return ladder_of_job.contains(rung.job_before); });
    const NightRow* before =
        paired == group.end() ? nullptr : &ladders_before[ladder_of_job.at(paired->job_before)];
    rows.push_back(folded(group));
    if (before != nullptr) compare_ladders(rows.back(), *before, group);
  }
}

std::string sizes_text(const NightRow& row, const std::vector<uint64_t>& sizes) {
  std::vector<std::string> texts(sizes.size());
  std::ranges::transform(sizes, texts.begin(), [](uint64_t size) { return std::to_string(size); });
  return sizes.empty() ? "no size" : fmt::format("{}={}", row.rung.parameter, listed(texts));
}

std::string ladder_summary(const NightRow& row) {
  const std::vector<uint64_t> broken = sizes_with(row, SizeRow::kViolation);
  return fmt::format("asked for {}; proved for {}{}", sizes_text(row, {row.rung.asked}),
                     sizes_text(row, sizes_with(row, SizeRow::kProved)),
                     broken.empty() ? "" : "; a violation with " + sizes_text(row, broken));
}

nlohmann::json ladder_json(const NightRow& row) {
  nlohmann::json rungs;
  for (const SizeRow& size : row.sizes) {
    rungs.push_back({{"size", size.size},
                     {"outcome", kSizeOutcomes.at(size.outcome)},
                     {"states", size.states},
                     {"method", size.method.empty() ? nlohmann::json() : nlohmann::json(size.method)},
                     {"job", size.job.empty() ? nlohmann::json() : nlohmann::json(size.job)}});
  }
  return {{"parameter", row.rung.parameter},
          {"asked", row.rung.asked},
          {"proved", sizes_with(row, SizeRow::kProved)},
          {"rungs", rungs}};
}

std::string ladders_text(const std::vector<NightRow>& rows, const TextStyle& style) {
  std::string body;
  for (const NightRow& row : rows) {
    if (row.rung)
      body += style.paragraph("  ", row.label + ": " + ladder_summary(row)) + plot_text(row, style);
  }
  if (body.empty()) return "";
  return fmt::format("\n{}\n{}", style.paint(TextStyle::kBold, "Ladders, which say nothing of other sizes:"),
                     body);
}

std::string ladders_html(const std::vector<NightRow>& rows) {
  std::string body;
  for (const NightRow& row : rows) {
    if (!row.rung) continue;
    body += fmt::format("<tr><td><code>{}</code><td>{}<td>{}\n", markup_escaped(row.label),
                        markup_escaped(ladder_summary(row)), plot_svg(row));
  }
  return body.empty() ? ""
                      : "<h2>Ladders, which say nothing of other sizes</h2>\n<table>\n" + body + "</table>\n";
}

}  // namespace ringcheck

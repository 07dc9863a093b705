// An edit moves lines, so statements are paired by their file and text. Several can share those, and then the
// numbers tell: one was lost if fewer of them are reached and more are not. A statement that is new, or was
// deleted, changes only one of the two numbers.
#include "report/lost_coverage.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

using nlohmann::json;

struct Twins {
  size_t reached = 0;
  std::vector<std::tuple<std::string, uint32_t, std::string>> unreached;  // Each file, line and text.
};

std::map<std::string, Twins> statements_by_text(const json& job,
                                                const std::vector<StatementLine>& statements) {
  std::set<std::tuple<std::string, uint32_t, uint32_t>> unreached;
  for (const json& place : job.at("coverage").at("unreached_statements")) {
    unreached.emplace(place.at("file"), place.at("line"), place.at("column"));
  }
  std::map<std::string, Twins> by_text;
  for (const StatementLine& one : statements) {
    std::string text = one.text.substr(0, one.text.find("//"));
    std::erase_if(text, [](char c) { return c == ' ' || c == '\t'; });
    Twins& twins = by_text[fmt::format("{}\n{}", one.file, text)];
    if (unreached.contains({one.file, one.line, one.column})) {
      twins.unreached.emplace_back(one.file, one.line, one.text);
    } else {
      ++twins.reached;
    }
  }
  return by_text;
}

// The job whose text the result's lines are of.
std::string searched_job(const json& job) {
  return job.at(job.value("other_text", false) ? "reused_from" : "job");
}

void add_lost_statements(const json& job, const json& earlier, const StatementsOfJob& statements_of,
                         std::vector<std::string>& lost) {
  const json& unreached = job.at("coverage").at("unreached_statements");
  if (unreached.empty() || unreached == earlier.at("coverage").at("unreached_statements")) return;
  try {
    auto before = statements_by_text(earlier, statements_of(searched_job(earlier)));
    std::set<decltype(Twins::unreached)::value_type> lines;
    for (const auto& [text, now] : statements_by_text(job, statements_of(searched_job(job)))) {
      if (now.reached >= before[text].reached || now.unreached.size() <= before[text].unreached.size())
        continue;
      lines.insert(now.unreached.begin(), now.unreached.end());
    }
    for (const auto& [file, line, text] : lines) lost.push_back(fmt::format("{}:{}: {}", file, line, text));
  } catch (const InputError&) {
    lost.emplace_back(
        "its statements could not be compared, because this release does not compile one of the texts");
  }
}

}  // namespace

std::vector<StatementLine> statement_lines(const Variant& variant) {
  std::vector<StatementLine> statements;
  const Program program = build_program(variant);
  for (const auto& [point, where] : program.points.statements) {
    std::string text = source_line(variant, where);
    text.erase(0, text.find_first_not_of(" \t"));
    statements.push_back({variant.files[where.file].name, where.line, where.column, std::move(text)});
  }
  return statements;
}

std::vector<std::string> lost_coverage(const json& job, const json& earlier,
                                       const StatementsOfJob& statements_of) {
  std::vector<std::string> lost;
  if (job.at("verdict") != "safe" || earlier.value("coverage", json()).is_null()) return lost;
  std::map<std::string, bool> reached;
  for (const json& cover : job.at("coverage").at("covers")) reached[cover.at("name")] = cover.at("reached");
  for (const json& cover : earlier.at("coverage").at("covers")) {
    const std::string name = cover.at("name");
    const char* const note = reached.contains(name) ? "" : ", which is no longer in the file";
    if (cover.at("reached") == true && !reached[name])
      lost.push_back(fmt::format("the cover \"{}\"{}", name, note));
  }
  add_lost_statements(job, earlier, statements_of, lost);
  return lost;
}

}  // namespace ringcheck

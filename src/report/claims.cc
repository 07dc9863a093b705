#include "report/claims.h"

#include <fmt/format.h>

#include <map>

#include "language/faults.h"
#include "language/frontend.h"
#include "report/words.h"

namespace ringcheck {
namespace {

constexpr size_t kMostClaimed = 8;  // Of the items of one list.

std::string either_of(const std::vector<FaultCounts>& mixes) {
  std::vector<std::string> items;
  for (size_t mix = 0; mix < std::min(mixes.size(), kMostClaimed); ++mix)
    items.push_back(in_words(mixes[mix]));
  if (mixes.size() > items.size())
    items.push_back(fmt::format("{} other mixes", mixes.size() - items.size()));
  return fmt::format("{}", fmt::join(items, ", or "));
}

void claim_aborts(const Program& program, std::vector<std::string>& claims) {
  if (program.survived != std::vector{FaultCounts{}})
    claims.push_back(fmt::format("Survives {}.", either_of(program.survived)));
  if (program.permits.empty()) claims.emplace_back("Never gives up.");
  for (const Permit& permit : program.permits) {
    std::vector<std::string> names;
    names.reserve(permit.threads.size());
    for (const uint32_t thread : permit.threads) names.push_back(program.threads[thread].name);
    claims.push_back(fmt::format("{} give up after {}.",
                                 names.empty() ? "May" : listed(names, kMostClaimed) + " may",
                                 either_of(permit.after)));
  }
}

void claim_exemptions(const Program& program, std::vector<std::string>& claims) {
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, std::vector<std::string>> by_line;
  for (const auto& [duty, where] : program.exempted)
    by_line[{where.file, where.line, where.column}].push_back(duty);
  for (const auto& [place, duties] : by_line) {
    const auto [file, line, column] = place;
    const std::string names = listed(duties, kMostClaimed);
    claims.push_back(line == 0 ? fmt::format("Never owes {}.", names)
                               : fmt::format("Does not owe {} where the `exempt` at {} holds.", names,
                                             file_and_line(program.variant, {file, line, column})));
  }
}

}  // namespace

std::vector<std::string> claims_of(const Program& program) {
  std::vector<std::string> claims;
  if (program.old.infers_intent) return claims;
  if (has_step(program, Code::kAbort)) claim_aborts(program, claims);
  claim_exemptions(program, claims);
  return claims;
}

}  // namespace ringcheck

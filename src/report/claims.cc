#include "report/claims.h"

#include <fmt/format.h>

#include <algorithm>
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

// The greatest mixes, without the kinds that never fired.
std::vector<FaultCounts> of_fired_kinds(std::vector<FaultCounts> mixes, const std::vector<bool>& reached) {
  for (FaultCounts& mix : mixes) {
    if (!reached[Points::kLoss]) mix[kLosses] = 0;
    if (!reached[Points::kLinkFailure]) mix[kLinkFailures] = 0;
    if (!reached[Points::kNicFailure]) mix[kNicFailures] = 0;
  }
  std::vector<FaultCounts> greatest;
  for (const FaultCounts& mix : mixes) {
    const auto exceeds = [&](const FaultCounts& other) {
      return other != mix && std::ranges::equal(mix, other, std::less_equal());
    };
    if (std::ranges::none_of(mixes, exceeds) && std::ranges::count(greatest, mix) == 0)
      greatest.push_back(mix);
  }
  return greatest;
}

bool has_cut_runs(const Program& program, const std::vector<bool>& reached) {
  for (uint32_t index = 0; index < program.points.assumptions.size(); ++index) {
    if (reached[program.points.assumed(index, false)]) return true;
  }
  return false;
}

void claim_aborts(const Program& program, const std::vector<bool>* reached,
                  std::vector<std::string>& claims) {
  const std::vector<FaultCounts> survived =
      reached != nullptr ? of_fired_kinds(program.survived, *reached) : program.survived;
  if (survived != std::vector{FaultCounts{}}) {
    claims.push_back(fmt::format(
        "Survives {}{}.", either_of(survived),
        reached != nullptr && has_cut_runs(program, *reached) ? ", in the runs that no `assume` cuts" : ""));
  }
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

std::vector<std::string> claims_of(const Program& program, const std::vector<bool>* reached) {
  std::vector<std::string> claims;
  if (program.old.infers_intent) return claims;
  if (has_step(program, Code::kAbort)) claim_aborts(program, reached, claims);
  claim_exemptions(program, claims);
  return claims;
}

}  // namespace ringcheck

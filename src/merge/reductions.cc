#include "merge/reductions.h"

#include <algorithm>

#include "merge/plan.h"

namespace ringcheck {
namespace {

// An eager step can leave its thread old values that give a way out, until the duty is exempt.
bool watches_old_values(const Program& program) {
  return program.cpu == Cpu::kArm && watches_duties(program);
}

Gaps gaps_of(const Plan& plan, Reductions asked, Reduction reduction) {
  const Program& program = plan.program;
  const ReductionRow& row = kReductions[reduction];
  if (asked.is_off(reduction)) {
    return {{"this search was to do without it"}};
  }
  if ((needs_of(program, asked) & ~row.preserves) == Preserved::kFairRuns) {
    if (watches_old_values(program)) return {{"an `exempt` reads a word under `cpu = arm`"}};
    return {{has_avoidable(program, Code::kCut)
                 ? "a run can put off a false `assume`, so the search must keep every fair run"
                 : "a run can put off an `abort`, and only a search of every fair run "
                   "could tell if that is a hang"}};
  }
  return row.why_not != nullptr ? row.why_not(plan) : Gaps();
}

}  // namespace

uint8_t needs_of(const Program& program, Reductions reductions) {
  const uint8_t wanted = Preserved::kSafety | Preserved::kHangs | Preserved::kLeastDepth |
                         (has_avoidable_end(program) ? Preserved::kFairRuns : 0);
  const bool needs_fair_runs = has_avoidable(program, Code::kCut) || watches_old_values(program);
  return (wanted & ~reductions.waived) | (needs_fair_runs ? Preserved::kFairRuns : 0);
}

bool may_hide_hangs(const Program& program, Reductions reductions) {
  return has_avoidable_end(program) && (needs_of(program, reductions) & Preserved::kFairRuns) == 0;
}

Reductions careful(Reductions reductions) {
  for (const Reduction reduction : kReductions) {
    if (kReductions[reduction].over_approximates) reductions = reductions.without(reduction);
  }
  return reductions;
}

void add_to(std::vector<ReductionOff>& all, ReductionOff off) {
  const auto alike = std::ranges::find_if(
      all, [&](const ReductionOff& other) { return other.name == off.name && other.why == off.why; });
  if (alike == all.end()) {
    all.push_back(std::move(off));
  } else {
    std::ranges::move(off.where, std::back_inserter(alike->where));
  }
}

ChosenReductions::ChosenReductions(const Plan& plan, Reductions asked) {
  // A row that serves only other kinds of search is not missed.
  const uint8_t kind_of_search = needs_of(plan.program, asked) & ~Preserved::kFairRuns;
  for (const Reduction reduction : kReductions) {
    const ReductionRow& row = kReductions[reduction];
    if ((kind_of_search & ~row.preserves) != 0 || (row.rests_on & ~on_) != 0) {
      continue;
    }
    const Gaps& gaps = gaps_[static_cast<size_t>(reduction)] = gaps_of(plan, asked, reduction);
    on_ |= std::ranges::count(gaps, kNone, &Gap::part) == 0 ? bit_of(reduction) : 0;
  }
}

bool ChosenReductions::applies(Reduction reduction, uint32_t part) const {
  return (on_ & bit_of(reduction)) != 0 &&
         std::ranges::count(gaps_[static_cast<size_t>(reduction)], part, &Gap::part) == 0;
}

void ChosenReductions::add(Reduction reduction, Gap gap) {
  if (applies(reduction, gap.part)) {
    gaps_[static_cast<size_t>(reduction)].push_back(std::move(gap));
  }
}

std::vector<ReductionOff> ChosenReductions::off(const Plan& plan) const {
  std::vector<ReductionOff> all;
  for (const Reduction reduction : kReductions) {
    const ReductionRow& row = kReductions[reduction];
    Gaps gaps = gaps_[static_cast<size_t>(reduction)];
    if (applies(reduction) && row.shortfalls != nullptr) {
      std::ranges::move(row.shortfalls(plan), std::back_inserter(gaps));
    }
    for (Gap& gap : gaps) {
      add_to(all, {std::string(row.name), std::move(gap.why),
                   gap.name.empty() ? std::vector<std::string>() : std::vector{std::move(gap.name)}});
    }
  }
  return all;
}

}  // namespace ringcheck

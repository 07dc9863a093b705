#include "axioms/judgement.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <unordered_set>

#include "axioms/axioms.h"
#include "language/frontend.h"
#include "reference/merged/semantics.h"

namespace ringcheck::small {
namespace {

constexpr int kStores = 8;
constexpr size_t kMostStates = 100'000;

// Gives whether it has found all.
bool find_outcomes(const Program& program, std::set<Outcome>& outcomes) {
  const std::unique_ptr<Semantics> semantics = literal_semantics(program);
  Coverage coverage(program);
  std::unordered_set<std::string> seen;
  std::vector<State> work;
  std::string key;
  const TransitionVisitor visit = [&](const Transition& step) {
    if (!step.outcome.ok()) throw std::logic_error(step.outcome.violation.message);
    encode(step.state, key);
    if (seen.insert(key).second) work.push_back(step.state);
  };
  semantics->start(&coverage, visit);
  while (!work.empty() && seen.size() < kMostStates) {
    const State state = std::move(work.back());
    work.pop_back();
    if (semantics->fabric().done(state) && semantics->quiet(state)) {
      outcomes.emplace(state.memory.begin(), state.memory.begin() + kWords + std::ssize(program.threads));
    }
    semantics->expand(state, &coverage, visit);
  }
  return work.empty() && !coverage.flags[Points::kStoresFull] && !has_left_out_runs(program, coverage.flags);
}

}  // namespace

Judgement judge(const Threads& threads, uint32_t fabric) {
  const Program program =
      build_program({.files = {{"small.ring", variant_of(threads, kStores)}}, .fabric = fabric});
  const std::set<Outcome> allowed = allowed_outcomes(threads);
  std::set<Outcome> found;
  Judgement judgement{.is_partial = !find_outcomes(program, found)};
  std::ranges::set_difference(found, allowed, std::back_inserter(judgement.forbidden));
  if (!judgement.is_partial) {
    std::ranges::set_difference(allowed, found, std::back_inserter(judgement.missing));
  }
  return judgement;
}

std::string account_of(const Threads& threads, const Judgement& judgement) {
  std::string account = variant_of(threads, kStores);
  for (const Outcome& outcome : judgement.missing) {
    account += fmt::format("// The fabric lacks {}.\n", fmt::join(outcome, " "));
  }
  for (const Outcome& outcome : judgement.forbidden) {
    account += fmt::format("// Arm forbids {}.\n", fmt::join(outcome, " "));
  }
  return account;
}

}  // namespace ringcheck::small

// The rule: an `abort` is a violation, unless a `may_abort` for its thread holds of the faults that have
// fired. Then the run ends, and nothing is asked of why the thread gave up. A fault counts when it spends its
// budget, but for a loss that `rc` repairs, which shows to nobody.
//
// A condition is false with no fault, and stays true with more. That is all that the reductions need:
//
// - No step but an `abort` reads the counts, and they do not depend on the order of the faults.
// - A reduction may put a fault off or leave it out, but never adds one to a run, or swaps it for one of
//   another kind. So the image of a run that ends in a forbidden `abort` has no more faults of any kind, and
//   its `abort` is forbidden too.
// - An independent part can repeat what a fault of another did to it, with one fault of the same kind.
// - The runs that judge `stuck` have no faults, so each `abort` is permitted in all of their states or none.
//
// A search blanks the budgets that nothing can spend, so a state has its own *tally*: a class of the counts
// that no later `abort` can tell apart. Where the budgets meet no condition, there is one, and it takes no
// bit.
#include "language/lowering/may_abort.h"

#include <algorithm>
#include <numeric>

#include "language/faults.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

constexpr std::string_view kAllFaults = "faults";

bool mentions(const Node& node, std::string_view name) {
  return (node.is_bare_name() && node.name.text == name) ||
         std::ranges::any_of(node.children, [&](const Node& child) { return mentions(child, name); });
}

// All counts that the budgets allow, of the kinds that some line reads. They are numbered from no fault up.
class Mixes {
 public:
  Mixes(const Program& program, std::span<const Declaration* const> lines) : budgets_(budgets_of(program)) {
    for (size_t kind = 0; kind < kBudgets; ++kind) {
      const auto reader = std::ranges::find_if(lines, [&](const Declaration* line) {
        return mentions(*line->value, kBudgetNames[kind]) || mentions(*line->value, kAllFaults);
      });
      most_[kind] = reader == lines.end() ? 0 : budgets_[kind];
      stride_[kind] = size_;
      size_ *= most_[kind] + 1;
      if (size_ > limits::kMixesOfFaults) {
        refuse((*reader)->where, "the budgets that 'may_abort' reads allow more than the limit of {} mixes",
               limits::kMixesOfFaults);
      }
    }
  }

  uint32_t size() const { return size_; }

  FaultCounts operator[](uint32_t mix) const {
    FaultCounts counts{};
    for (size_t kind = 0; kind < kBudgets; ++kind) counts[kind] = mix / stride_[kind] % (most_[kind] + 1);
    return counts;
  }

  // Each gives `mix` itself if there is no such mix.
  uint32_t with_one_more(uint32_t mix, size_t kind) const {
    return (*this)[mix][kind] < most_[kind] ? mix + stride_[kind] : mix;
  }
  uint32_t with_one_less(uint32_t mix, size_t kind) const {
    return (*this)[mix][kind] > 0 ? mix - stride_[kind] : mix;
  }

  // Where it `holds`, the least counts. Elsewhere the greatest, with all of each budget that nobody reads.
  std::vector<FaultCounts> border(const std::vector<bool>& truth, bool holds) const {
    std::vector<FaultCounts> found;
    for (uint32_t mix = 0; mix < size_; ++mix) {
      FaultCounts counts = (*this)[mix];
      bool is_last = truth[mix] == holds;
      for (size_t kind = 0; kind < kBudgets; ++kind) {
        const uint32_t next = holds ? with_one_less(mix, kind) : with_one_more(mix, kind);
        is_last = is_last && (next == mix || truth[next] != holds);
        if (!holds && most_[kind] == 0) counts[kind] = budgets_[kind];
      }
      if (is_last) found.push_back(counts);
    }
    return found;
  }

 private:
  FaultCounts budgets_;
  FaultCounts most_{};
  FaultCounts stride_{};
  uint32_t size_ = 1;
};

// By mix.
std::vector<bool> truth_of(ProgramBuilder& builder, const Declaration& line, const Mixes& mixes) {
  std::vector<bool> truth;
  for (uint32_t mix = 0; mix < mixes.size(); ++mix) {
    const FaultCounts counts = mixes[mix];
    Scope scope(&builder.globals);
    for (size_t kind = 0; kind < kBudgets; ++kind)
      scope.declare({std::string(kBudgetNames[kind])}, {.value = counts[kind]});
    scope.declare({std::string(kAllFaults)}, {.value = std::reduce(counts.begin(), counts.end())});
    truth.push_back(builder.constant(*line.value, scope) != 0);
    if (truth[0]) {
      refuse(
          line.where,
          "this 'may_abort' holds with no fault, so it would pass any run that gives up; to leave runs out, "
          "write `assume(false);` in place of the `abort`");
    }
    for (size_t kind = 0; kind < kBudgets && !truth[mix]; ++kind) {
      if (const uint32_t fewer = mixes.with_one_less(mix, kind); truth[fewer]) {
        refuse(line.where, "this 'may_abort' holds after {}, so it must also hold after {}; write `{}`",
               in_words(mixes[fewer]), in_words(counts), as_condition(mixes[fewer]));
      }
    }
  }
  return truth;
}

bool has_abort(const Thread& thread) {
  return std::ranges::count(thread.code, Code::kAbort, &Instruction::code) != 0;
}

// Those that the line names, in order. The name of an array stands for all of it.
std::vector<uint32_t> threads_of(ProgramBuilder& builder, const Declaration& line) {
  std::set<uint32_t> threads;
  for (const Node& name : line.threads) {
    const Symbol& symbol = builder.globals.get(name.name, Symbol::kThread);
    if (!name.is_bare_name()) threads.insert(builder.element(name, builder.globals, Symbol::kThread));
    for (uint32_t i = 0; name.is_bare_name() && i < elements_of(symbol.shape); ++i)
      threads.insert(symbol.id + i);
  }
  return {threads.begin(), threads.end()};
}

// Splits the classes of mixes until no fault leads from one into two (Moore). The first mix is in class 0.
std::vector<uint32_t> tallies_of(const Mixes& mixes, const std::vector<std::vector<bool>>& truths) {
  std::vector<uint32_t> tallies(mixes.size());
  const auto split_by = [&](const auto& mark_of) {
    std::map<std::pair<uint32_t, uint32_t>, uint32_t> numbers;
    std::vector<uint32_t> finer(mixes.size());
    for (uint32_t mix = 0; mix < mixes.size(); ++mix)
      finer[mix] = numbers.try_emplace({tallies[mix], mark_of(mix)}, numbers.size()).first->second;
    return std::exchange(tallies, finer) != finer;
  };
  for (const std::vector<bool>& truth : truths) split_by([&](uint32_t mix) { return truth[mix] ? 1 : 0; });
  for (bool has_split = true; std::exchange(has_split, false);) {
    for (size_t kind = 0; kind < kBudgets; ++kind)
      has_split |= split_by([&](uint32_t mix) { return tallies[mixes.with_one_more(mix, kind)]; });
  }
  return tallies;
}

// Those rules had no such lines. A trace that ends in an `abort` had no excuse for it, and a hang had one for
// each `abort` within reach. So only the runs that judge `stuck` have a tally that permits any.
void permit_old_aborts(Program& program) {
  if (budgets_of(program) == FaultCounts{}) return;
  program.tally.push_back({kOldHangTally, kOldHangTally, kOldHangTally, kOldHangTally});
  for (Thread& thread : program.threads) thread.may_abort = {kOldHangTally};
}

}  // namespace

void lower_may_abort(ProgramBuilder& builder, std::span<const Declaration* const> lines) {
  Program& program = builder.program;
  if (program.old.infers_intent) return permit_old_aborts(program);
  const Mixes mixes(program, lines);
  std::vector<std::vector<bool>> truths(program.threads.size(),
                                        std::vector<bool>(mixes.size()));  // By thread.
  std::vector<bool> of_anyone(mixes.size());
  for (const Declaration* line : lines) {
    const std::vector<bool> truth = truth_of(builder, *line, mixes);
    Permit permit{threads_of(builder, *line), mixes.border(truth, true)};
    bool is_used = false;
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      const bool is_named = permit.threads.empty() || std::ranges::binary_search(permit.threads, id);
      if (!is_named || !has_abort(program.threads[id])) continue;
      is_used = true;
      for (uint32_t mix = 0; mix < mixes.size(); ++mix) {
        if (truth[mix]) of_anyone[mix] = truths[id][mix] = true;
      }
    }
    if (is_used && !permit.after.empty()) program.permits.push_back(std::move(permit));
  }
  program.survived = mixes.border(of_anyone, false);
  const std::vector<uint32_t> tallies = tallies_of(mixes, truths);
  program.tally.clear();
  for (uint32_t mix = 0; mix < mixes.size(); ++mix) {
    if (tallies[mix] < program.tally.size()) continue;
    FaultCounts& next = program.tally.emplace_back();
    for (size_t kind = 0; kind < kBudgets; ++kind) next[kind] = tallies[mixes.with_one_more(mix, kind)];
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      if (truths[id][mix]) program.threads[id].may_abort.push_back(tallies[mix]);
    }
  }
}

}  // namespace ringcheck::language

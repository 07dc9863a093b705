#include "merge/dead/local_run.h"

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck {
namespace {

constexpr size_t kMostInstructions = 64;

class KnownValues final : public Environment {
 public:
  explicit KnownValues(const KnownScalars& values) : values_(values) {}

  int64_t variable(uint32_t variable, uint32_t /*element*/) const override {
    guessed = guessed || !values_[variable];
    return values_[variable].value_or(0);
  }
  int64_t word(uint32_t /*address*/) const override { return 0; }

  mutable bool guessed = false;

 private:
  const KnownScalars& values_;
};

KnownScalars with_result(const Instruction& step, int64_t result, KnownScalars known) {
  if (step.variable != kNone) {
    known[step.variable] = result;
  }
  return known;
}

}  // namespace

bool is_private_work(const Thread& thread, const Instruction& at) {
  const bool sets = at.code == Code::kAssign && thread.variables[at.variable].size == 1;
  const bool only_goes_on = at.code == Code::kJump || at.code == Code::kReach ||
                            at.code == Code::kEnterLoop || at.code == Code::kRound ||
                            at.code == Code::kEvaluate;
  return sets || only_goes_on || at.code == Code::kBranch || at.code == Code::kAssert;
}

LocalRun::LocalRun(const Program& program, const Thread& thread, Pc pc, int64_t result, KnownScalars known)
    : LocalRun(program, thread, thread.code[pc].next,
               with_result(thread.code[pc], result, std::move(known))) {}

LocalRun::LocalRun(const Program& program, const Thread& thread, Pc pc, KnownScalars known)
    : path{pc}, values(std::move(known)) {
  while (path.size() < kMostInstructions) {
    const Instruction& at = thread.code[path.back()];
    const std::optional<int64_t> found =
        is_private_work(thread, at) ? value(program, at.value) : std::nullopt;
    if (!found || (at.code == Code::kAssert && *found == 0)) {
      return;
    }
    if (at.code == Code::kAssign) {
      values[at.variable] = found;
    }
    path.push_back(at.code == Code::kBranch && *found == 0 ? at.other : at.next);
  }
}

std::optional<int64_t> exact_value(const Program& program, ExprId expr, const KnownScalars& values) {
  bool needs_length = false;  // Even a range check does.
  for_each_part(program, expr, [&](const Expr& part) { needs_length |= part.range.sequence != kNone; });
  if (needs_length) {
    return std::nullopt;
  }
  const KnownValues known(values);
  const Evaluation found = expr == kNone ? Evaluation{} : evaluate(program, expr, known);
  return known.guessed || found.failure || found.wrapped != kNone ? std::nullopt : std::optional(found.value);
}

}  // namespace ringcheck

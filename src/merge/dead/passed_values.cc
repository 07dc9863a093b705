#include "merge/dead/passed_values.h"

#include <algorithm>
#include <map>

#include "language/traverse.h"
#include "merge/counters.h"
#include "merge/dead/imprint.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

// A cursor that passes none of so many values is taken to pass no later one.
constexpr int64_t kValuesTried = 128;

std::vector<Pc> steps_that_take(const Program& program, const Thread& thread, const ValueSource& source) {
  std::vector<Pc> steps;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].variable != kNone && takes_from(program, thread.code[pc], source)) {
      steps.push_back(pc);
    }
  }
  return steps;
}

// The least number up to `range.high` that passes the test, which that one does. It is likely to be near
// `guess`.
int64_t least_near(int64_t guess, Type range, const auto& passes) {
  for (const int64_t tried : {guess, guess - 1, guess + 1}) {
    if (range.low <= tried && tried < range.high) {
      passes(tried) ? range.high = tried : range.low = tried + 1;
    }
  }
  while (range.low < range.high) {
    const int64_t middle = range.low + (range.high - range.low) / 2;
    passes(middle) ? range.high = middle : range.low = middle + 1;
  }
  return range.high;
}

// Fills in the tables, and gives how many values are passed.
size_t tabulate(Imprinter& imprinter, const Type& cursor, PassedValues& passed) {
  const Type& values = passed.source.values;
  std::map<Imprint, int64_t> firsts;
  size_t followers = 0;
  for (int64_t offset = 0, guess = cursor.low;
       offset <= values.high - values.low && (followers != 0 || offset < kValuesTried); ++offset) {
    const int64_t value = values.low + offset;
    const int64_t leader =
        firsts.try_emplace(imprinter.of(value, passed.cursor, cursor.high), value).first->second;
    if (leader != value) {
      ++followers;
      guess = least_near(guess, cursor, [&](int64_t least) {
        return imprinter.of(value, passed.cursor, least) == imprinter.of(leader, passed.cursor, least);
      });
    }
    passed.leaders.push_back(leader);
    passed.passed_at.push_back(guess);
  }
  return followers;
}

}  // namespace

std::optional<PassedValues> find_passed_values(const Plan& plan, uint32_t thread, const ValueSource& source) {
  const Program& program = plan.program;
  const Thread& code = program.threads[thread];
  const std::vector<Pc> steps = steps_that_take(program, code, source);
  std::set<uint32_t> cursors;
  for (const ExprId read : compared_with(program, code, {&source, 1})) {
    cursors.insert(program.exprs[read].value);
  }
  Imprinter imprinter(program, plan.liveness, thread, steps);
  std::optional<PassedValues> best;
  size_t most = 0;
  for (const uint32_t cursor : cursors) {
    const Type& type = code.variables[cursor].type;
    if (code.variables[cursor].size != 1 || type.low < INT32_MIN || type.high > INT32_MAX) {
      continue;
    }
    PassedValues passed{source, thread, cursor, floors_of(program, code, cursor)};
    if (std::ranges::none_of(steps, [&](Pc pc) { return passed.floors[pc] != kNone; })) {
      continue;
    }
    if (const size_t followers = tabulate(imprinter, type, passed); followers > most) {
      most = followers;
      best = std::move(passed);
    }
  }
  return best;
}

}  // namespace ringcheck

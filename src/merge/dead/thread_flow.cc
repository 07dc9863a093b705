#include "merge/dead/thread_flow.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "language/crashes.h"
#include "language/evaluate.h"
#include "language/traverse.h"
#include "merge/phases.h"

namespace ringcheck {
namespace {

// These keep the analysis of a variant to some tens of milliseconds.
constexpr size_t kEdgesOfAllThreads = 160'000;
constexpr size_t kLeastEdges = 4'000;
constexpr uint64_t kValuationsAnEdge = 16;

// After the wanted variables, it tries to follow all those that have at most so many values.
constexpr std::array<uint64_t, 4> kSpans = {0, 2, 8, 256};
constexpr uint64_t kMostSpan = 1 << 12;
constexpr uint64_t kMostNarrowSpan = 8;

uint64_t span_of(const Variable& variable) {
  const uint64_t spread = static_cast<uint64_t>(variable.type.high) - variable.type.low;
  return variable.size == 1 && spread < kMostSpan ? spread + 1 : UINT64_MAX;
}

// The variables that hold what a `poll` gave, and the small ones that are computed from those.
std::vector<bool> find_statuses(const Program& program, const Thread& thread) {
  constexpr uint64_t kMostStatuses = 8;
  std::vector<bool> statuses(thread.variables.size());
  for (std::vector<bool> before; std::exchange(before, statuses) != statuses;) {
    for (const Instruction& at : thread.code) {
      bool from_status = at.code == Code::kPoll;
      for_each_part(program, at.code == Code::kAssign ? at.value : kNone, [&](const Expr& part) {
        from_status = from_status || (part.op == Op::kVar && statuses[part.value]);
      });
      if (from_status && at.variable != kNone && span_of(thread.variables[at.variable]) <= kMostStatuses) {
        statuses[at.variable] = true;
      }
    }
  }
  return statuses;
}

}  // namespace

ThreadFlow::ThreadFlow(const Program& program, const Liveness& liveness, uint32_t thread,
                       std::span<const std::vector<ExprId>> wanted, std::span<const ExprId> welcome,
                       const std::vector<bool>* can_fail)
    : program_(program),
      liveness_(liveness),
      id_(thread),
      thread_(program.threads[thread]),
      can_fail_(can_fail) {
  const size_t budget = std::max(kLeastEdges, kEdgesOfAllThreads / program.threads.size());
  std::vector<Variables> tries = {Variables(thread_.variables.size())};
  for (const std::vector<ExprId>& exprs : wanted) {
    tries.push_back(tries.back());
    std::ranges::for_each(exprs, [&](ExprId expr) { add_inputs(expr, tries.back()); });
  }
  const Variables statuses = find_statuses(program, thread_);
  for (const uint64_t most : kSpans) {
    tries.push_back(tries.back());
    for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
      tries.back()[variable] =
          tries.back()[variable] || statuses[variable] || span_of(thread_.variables[variable]) <= most;
    }
  }
  const std::vector<Variables> by_size(tries.end() - kSpans.size(), tries.end());
  tries.pop_back();
  // A wide variable that passes the budget must not take the narrow ones with it.
  for (size_t kept = wanted.size(); kept-- > 0;) {
    for (Variables variables : by_size | std::views::reverse) {
      for (uint32_t variable = 0; variable < variables.size(); ++variable) {
        variables[variable] =
            tries[kept][variable] ||
            (variables[variable] && span_of(thread_.variables[variable]) <= kMostNarrowSpan);
      }
      tries.insert(tries.begin() + static_cast<ptrdiff_t>(kept) + 1, std::move(variables));
    }
  }
  for (Variables variables : by_size) {
    std::ranges::for_each(welcome, [&](ExprId expr) { add_inputs(expr, variables); });
    std::erase(tries, variables);
    tries.push_back(std::move(variables));
  }
  // A turn of a form can give a phase any value, even one that no run of the thread does.
  const Variables phases = Phases(program).variables[thread];
  for (Variables& variables : tries) {
    std::transform(variables.begin(), variables.end(), phases.begin(), variables.begin(), std::greater());
  }
  tries.erase(std::unique(tries.begin(), tries.end()), tries.end());
  while (!follow(tries.back(), tries.size() == 1 ? SIZE_MAX / kValuationsAnEdge : budget)) {
    tries.pop_back();
    passed_budget_ = true;
  }
  indices_ = {};
  reverse_edges();
}

void ThreadFlow::reverse_edges() {
  before_.firsts.assign(points_.size() + 1, 0);
  for (const uint32_t end : next_.ends) {
    ++before_.firsts[end];
  }
  std::partial_sum(before_.firsts.begin(), before_.firsts.end(), before_.firsts.begin());
  before_.ends.resize(next_.ends.size());
  for (uint32_t point = points_.size(); point-- > 0;) {
    for (const uint32_t end : next(point)) {
      before_.ends[--before_.firsts[end]] = point;
    }
  }
}

void ThreadFlow::add_inputs(ExprId expr, Variables& variables) const {
  std::vector<ExprId> open = {expr};
  const auto add = [&](const Expr& part) {
    if (part.op == Op::kVar && !variables[part.value] &&
        span_of(thread_.variables[part.value]) <= kMostSpan) {
      variables[part.value] = true;
      for (const Instruction& at : thread_.code) {
        if (at.code == Code::kAssign && at.variable == part.value) open.push_back(at.value);
      }
    }
  };
  while (!open.empty()) {
    const ExprId next = open.back();
    open.pop_back();
    for_each_part(program_, next, add);
  }
}

// Gives false if that takes more than the budget.
bool ThreadFlow::follow(const Variables& variables, size_t budget) {
  digits_.assign(thread_.code.size(), {});
  uint64_t all_valuations = 0;
  for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
    uint64_t weight = 1;
    for (uint32_t variable = 0; variable < variables.size(); ++variable) {
      if (variables[variable] && liveness_.live(id_, pc, variable)) {
        const auto span = static_cast<uint32_t>(span_of(thread_.variables[variable]));
        digits_[pc].push_back({variable, static_cast<uint32_t>(weight), span});
        weight *= span;
        if (weight > UINT32_MAX) {
          return false;
        }
      }
    }
    all_valuations += can_rest_at(thread_.code[pc].code) ? weight : 0;
  }
  if (all_valuations > budget * kValuationsAnEdge) {
    return false;
  }
  points_ = {Point{}};
  indices_ = {{0, 0}};
  if (const Pc end = end_of(thread_); can_crash(program_, thread_.host) && end != 0) {
    indices_[uint64_t{end} << 32U] = points_.size();
    points_.push_back({end, 0});
  }
  next_ = {.firsts = {0}};
  for (uint32_t point = 0; point < points_.size() && next_.ends.size() <= budget; ++point) {
    go_on(point);
    next_.firsts.push_back(next_.ends.size());
  }
  return next_.ends.size() <= budget;
}

void ThreadFlow::go_on(uint32_t point) {
  const Instruction& at = instruction(point);
  Type result{INT64_MIN, INT64_MAX};
  if (at.code == Code::kAssign || at.code == Code::kAny) {
    result = {value(point, at.value).value_or(result.low),
              value(point, at.code == Code::kAny ? at.last : at.value).value_or(result.high)};
  }
  if (at.code == Code::kPoll && can_fail_ != nullptr &&
      std::ranges::none_of(picked(point), [&](EndId end) -> bool { return (*can_fail_)[end]; })) {
    result = {0, 0};
  }
  offsets_.assign(thread_.variables.size(), 0);
  uint32_t rest = points_[point].valuation;
  for (const Digit& digit : digits_[points_[point].pc]) {
    offsets_[digit.variable] = rest % digit.span;
    rest /= digit.span;
  }
  const bool tests = at.code == Code::kBranch || at.code == Code::kAssert;
  const std::optional<int64_t> truth = tests ? value(point, at.value) : std::nullopt;
  if (!truth) {
    for_each_target(at, [&](Pc next) { branch_out(at, next, 0, 0, result); });
  } else if (truth != 0 || at.code == Code::kBranch) {
    branch_out(at, truth != 0 ? at.next : at.other, 0, 0, result);
  }
}

// Adds an edge for each way to fill in the digits from this one on. A result outside its type is a violation.
void ThreadFlow::branch_out(const Instruction& at, Pc to, size_t digit, uint32_t valuation,
                            const Type& result) {
  const std::span<const Digit> digits = digits_[to];
  const auto is_set = [&](uint32_t id) {
    return id == at.variable || id == at.id_variable || id == at.which_variable;
  };
  for (; digit < digits.size() && !is_set(digits[digit].variable); ++digit) {
    valuation += offsets_[digits[digit].variable] * digits[digit].weight;
  }
  if (digit == digits.size()) {
    const auto [found, is_new] = indices_.try_emplace(uint64_t{to} << 32U | valuation, points_.size());
    if (is_new) {
      points_.push_back({to, valuation});
    }
    next_.ends.push_back(found->second);
    return;
  }
  const auto [id, weight, span] = digits[digit];
  const Type& type = thread_.variables[id].type;
  Type values = type;
  if (id == at.variable) {
    values = {std::max(type.low, result.low), std::min(type.high, result.high)};
  }
  for (int64_t offset = 0; values.low <= values.high && offset <= values.high - values.low; ++offset) {
    branch_out(at, to, digit + 1, valuation + (values.low - type.low + offset) * weight, result);
  }
}

uint32_t ThreadFlow::valuations(Pc pc) const {
  return digits_[pc].empty() ? 1 : digits_[pc].back().weight * digits_[pc].back().span;
}

std::optional<int64_t> ThreadFlow::variable(uint32_t point, uint32_t variable) const {
  for (const Digit& digit : digits_[points_[point].pc]) {
    if (digit.variable == variable) {
      return thread_.variables[variable].type.low + points_[point].valuation / digit.weight % digit.span;
    }
  }
  return std::nullopt;
}

std::optional<int64_t> ThreadFlow::value(uint32_t point, ExprId expr) const {
  return expr == kNone ? 0 : known_value(program_, expr, [&](uint32_t id) { return variable(point, id); });
}

std::span<const uint32_t> ThreadFlow::picked(uint32_t point) const {
  const Pick& pick = instruction(point).pick;
  const std::optional<int64_t> index = pick.index == kNone ? std::nullopt : value(point, pick.index);
  if (index && *index >= 0 && *index < std::ssize(pick.ids)) {
    return std::span(pick.ids).subspan(*index, 1);
  }
  return index ? std::span<const uint32_t>() : pick.ids;
}

}  // namespace ringcheck

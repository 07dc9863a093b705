#include "compiler/pull/headway.h"

#include <algorithm>

#include "compiler/pull/outrun_values.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

struct RankedScalar {
  uint32_t variable = 0;
  std::vector<Pc> live_at;  // Of the thread's rests, in order.
  uint32_t raises = 0;
  uint32_t other_sets = 0;
};

bool mentions_sum_with(const Program& program, ExprId id, uint32_t variable) {
  const Expr& value = program.exprs[id];
  if (value.op != Op::kAdd) {
    return value.op != Op::kVar && value.a != kNone && mentions_sum_with(program, value.a, variable);
  }
  return program.exprs[value.a].op == Op::kVar && program.exprs[value.a].value == variable;
}

bool raises_counter(const Program& program, const Instruction& at) {
  return at.code == Code::kAssign && mentions_sum_with(program, at.value, at.variable);
}

// By pc. A round of a loop in which no counter rises has one step that lowers the rank, and the state before
// it gets rests. That had best be where the thread waits, since there it heeds time-outs and awaits events.
// So places rank by their pcs, but those that can come to a wait with no counter raised rank just below it.
std::vector<int64_t> ranks_of_places(const Program& program, const Thread& thread) {
  const std::vector<bool> is_later = later_steps_of_guards(thread);
  std::vector<std::vector<Pc>> sources(thread.code.size());
  std::vector<int64_t> ranks;
  std::vector<std::pair<Pc, Pc>> open;  // Each with its nearest wait.
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    ranks.push_back(int64_t{pc} << 32);
    if (at.code == Code::kChoose || (at.in_guard && is_step(at.code) && !is_later[pc])) {
      open.emplace_back(pc, pc);
    } else if (!raises_counter(program, at) && at.code != Code::kDeliver) {
      for_each_target(at, [&](Pc next) { sources[next].push_back(pc); });
    }
  }
  std::vector<bool> is_placed(thread.code.size());
  for (size_t index = 0; index < open.size(); ++index) {
    const auto [next, wait] = open[index];
    for (const Pc pc : sources[next]) {
      if (is_placed[pc]) continue;
      is_placed[pc] = true;
      ranks[pc] = ranks[wait] - UINT32_MAX + pc;
      open.emplace_back(pc, wait);
    }
  }
  return ranks;
}

// Counters come first, and among them those of outer loops.
std::vector<RankedScalar> ranked_scalars(const PullTable& table, uint32_t id,
                                         const std::vector<bool>& can_be_outrun) {
  const Thread& thread = table.program.threads[id];
  const ThreadLayout& layout = table.layout.threads[id];
  std::vector<RankedScalar> scalars(thread.variables.size());
  for (uint32_t variable = 0; variable < scalars.size(); ++variable) {
    scalars[variable].variable = variable;
    if (layout.scalar_of[variable] != kNone && !can_be_outrun[variable]) {
      std::ranges::copy_if(layout.rests, std::back_inserter(scalars[variable].live_at),
                           [&](Pc pc) { return table.plan.liveness.live(id, pc, variable); });
    }
  }
  for (const Instruction& at : thread.code) {
    if (at.variable != kNone) {
      ++(raises_counter(table.program, at) ? scalars[at.variable].raises : scalars[at.variable].other_sets);
    }
  }
  std::erase_if(scalars, [](const RankedScalar& scalar) { return scalar.live_at.empty(); });
  std::ranges::sort(scalars, {}, [](const RankedScalar& scalar) {
    return std::tuple(scalar.raises == 0, -std::ssize(scalar.live_at), scalar.other_sets, scalar.variable);
  });
  return scalars;
}

}  // namespace

// A rank is the counters, then the position, then the other scalars. A counter that is not live is least
// before its loop, and greatest after it.
Headway::OfThread Headway::describe(const PullTable& table, uint32_t thread,
                                    const std::vector<bool>& can_be_outrun) {
  constexpr size_t kMostScalars = 16;
  const ThreadLayout& layout = table.layout.threads[thread];
  std::vector<RankedScalar> scalars = ranked_scalars(table, thread, can_be_outrun);
  scalars.resize(std::min(scalars.size(), kMostScalars));
  const std::vector<int64_t> places = ranks_of_places(table.program, table.program.threads[thread]);
  OfThread facts{layout.position.place(), {}};
  for (const Pc pc : layout.rests) {
    const PullTable::OfPosition& rest = table.threads[thread].positions[facts.positions.size()];
    OfPosition& position = facts.positions.emplace_back();
    position.is_anchor = !rest.eager && rest.follows == Follows::kNever;
    position.may_be_passed = polls_shared_queue(*rest.at);
    for (const RankedScalar& scalar : scalars) {
      position.rank.push_back(table.plan.liveness.live(thread, pc, scalar.variable)
                                  ? layout.scalars[layout.scalar_of[scalar.variable]].place()
                                  : Place{.low = pc < scalar.live_at.front() ? INT64_MIN : INT64_MAX});
    }
    const auto counters = std::ranges::find(scalars, 0, &RankedScalar::raises) - scalars.begin();
    position.rank.insert(position.rank.begin() + counters, Place{.low = places[pc]});
  }
  return facts;
}

Headway::Headway(const PullTable& table) {
  const Layout& layout = table.layout;
  for (const StreamLayout& stream : layout.streams) {
    delivered_.add(stream.delivered.bit_field());
  }
  for_good_ = delivered_;
  for_good_.add(layout.loss.bit_field());
  for_good_.add(layout.link_failures.bit_field());
  for (EndId end = 0; end < table.program.ends(); ++end) {
    if (!table.plan.usage.ends[end].resets()) {
      for_good_.add(layout.directions[end].error.bit_field());
    }
  }
  const OutrunValues outrun(table);
  for (uint32_t thread = 0; thread < table.threads.size(); ++thread) {
    threads_.push_back(describe(table, thread, outrun.variables_of(thread)));
  }
}

inline std::strong_ordering Headway::compare(const OfPosition& from, const uint64_t* state,
                                             const OfPosition& to, const uint64_t* next) {
  for (size_t term = 0; term < from.rank.size(); ++term) {
    if (const auto order = from.rank[term].read(state) <=> to.rank[term].read(next); std::is_neq(order))
      return order;
  }
  return std::strong_ordering::equal;
}

bool Headway::raises_rank(uint32_t thread, const uint64_t* state, const uint64_t* next) const {
  const OfThread& facts = threads_[thread];
  const OfPosition& from = facts.positions[facts.position.read(state)];
  const OfPosition& to = facts.positions[facts.position.read(next)];
  // Each loop has an anchor, and what takes a thread on to one could lower its rank again.
  return !from.is_anchor || (to.is_anchor && std::is_lt(compare(from, state, to, next)));
}

bool Headway::raises_ranks(const uint64_t* state, const uint64_t* later) const {
  bool has_risen = false;
  for (const OfThread& facts : threads_) {
    const OfPosition& from = facts.positions[facts.position.read(state)];
    const OfPosition& to = facts.positions[facts.position.read(later)];
    if (!from.is_anchor) continue;
    if (to.may_be_passed) return false;
    const std::strong_ordering order =
        to.is_anchor ? compare(from, state, to, later) : std::strong_ordering::greater;
    if (std::is_gt(order)) return false;
    has_risen = has_risen || std::is_lt(order);
  }
  return has_risen;
}

}  // namespace ringcheck::compiler

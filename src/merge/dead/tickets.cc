// A client draws tickets, and checks `ticket - cached_head < SLOTS`. Once its `cached_head` is too low for
// every ticket still to come, it no longer matters how low. Such a copy is outrun, and is replaced by the
// lowest value of its type. Only the fast engine does this, after a pulled step.
//
// A counter is a word that only `fetch_add`s of no less than 0 change, all through one adapter, and that
// cannot wrap, by its type or at 64 bits. A ticket is a word of a private array that only gets that counter's
// values, and that only one thread loads. In a state, no later load of it can give less than its floor: the
// least of the counter, the results on their way, and the word itself unless it will be overwritten first.
//
// The thread's code is then run on intervals, from where it stands. The ticket is at least the floor, and the
// copy, a scalar or another such word, is anything up to some value. If all that depends on the copy has one
// outcome, and cannot fail, then all those values give the same runs.
//
// A blanked scalar can have a value that the thread's flow never has, so the other rules must go on as they
// would for the real one. Hence nothing that depends on it may select a live set or a class, or decide
// whether an operand is skipped, and the floor is lowered to the least value of its class.
#include "merge/dead/tickets.h"

#include <algorithm>
#include <map>
#include <optional>

#include "language/intervals.h"
#include "language/traverse.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

constexpr size_t kMostPlacesOfARun = 512;
constexpr uint64_t kMostOldValues = uint64_t{1} << 20;

std::optional<FixedWord> fixed_word(const Program& program, const WordRef& word) {
  const Type index = word.index == kNone ? Type() : program.exprs[word.index].range;
  return word.array != kNone && index.low == index.high && index.low >= 0 &&
                 index.low < program.arrays[word.array].size
             ? std::optional(FixedWord{word.array, static_cast<uint32_t>(index.low)})
             : std::nullopt;
}

bool may_name(const Program& program, const WordRef& span, uint32_t words, FixedWord word) {
  const Type index = span.index == kNone ? Type() : program.exprs[span.index].range;
  return span.array == word.array && index.low <= word.element && word.element - int64_t{words} < index.high;
}

template <typename Holds>
bool holds_for_all_code(const Program& program, const Holds& holds) {
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (!std::ranges::all_of(program.threads[thread].code, [&](const Instruction& at) {
          return !is_undeclared(at.code) && holds(thread, at);
        })) {
      return false;
    }
  }
  return true;
}

// Atomics through two adapters do not exclude each other, so a late update could lower the word. So could a
// sum that passes 64 bits.
bool only_rises(const Program& program, FixedWord word) {
  const Array& array = program.arrays[word.array];
  const auto raises = [&](const Type& addend) {
    return addend.low >= 0 && array.type.high <= INT64_MAX - addend.high;
  };
  std::set<uint32_t> paths;
  const auto keeps_rising = [&](uint32_t, const Instruction& at) {
    const Post& post = at.post;
    if (at.code != Code::kPost) {
      return !writes_word(at.code) || !may_name(program, at.word, 1, word);
    }
    if (has_target(post.verb) && may_name(program, post.remote, post.words, word)) {
      std::ranges::for_each(at.pick.ids, [&](EndId end) { paths.insert(program.queue_pair_of(end).path); });
      if (post.verb != Verb::kFetchAdd || !raises(program.exprs[post.values[0]].range)) {
        return false;
      }
    }
    return !has_result(post.verb) || !may_name(program, post.local, post.words, word);
  };
  return !array.type.wraps && !array.device && holds_for_all_code(program, keeps_rising) && paths.size() == 1;
}

// Only results change it, and only that thread's loads read it.
bool is_own_result(const Plan& plan, uint32_t thread, FixedWord word) {
  const Program& program = plan.program;
  return plan.dead().arrays[word.array] &&
         holds_for_all_code(program, [&](uint32_t other, const Instruction& at) {
           if (at.code == Code::kPost) {
             return !may_name(program, at.post.local, at.post.words, word) ||
                    (other == thread && has_result(at.post.verb));
           }
           return !may_name(program, at.word, 1, word) ||
                  (other == thread && at.code == Code::kLoad && fixed_word(program, at.word));
         });
}

// The words that the thread loads, and that are such results.
std::set<FixedWord> own_results(const Plan& plan, uint32_t thread) {
  std::set<FixedWord> words;
  for (const Instruction& at : plan.program.threads[thread].code) {
    if (const std::optional<FixedWord> word = fixed_word(plan.program, at.word)) {
      words.insert(*word);
    }
  }
  std::erase_if(words, [&](FixedWord word) { return !is_own_result(plan, thread, word); });
  return words;
}

std::optional<Ticket> ticket_in(const Program& program, uint32_t thread, FixedWord word) {
  std::set<std::optional<FixedWord>> sources;
  std::set<EndId> ends;
  for (const Instruction& at : program.threads[thread].code) {
    if (at.code == Code::kPost && may_name(program, at.post.local, at.post.words, word)) {
      sources.insert(at.post.words == 1 ? fixed_word(program, at.post.remote) : std::nullopt);
      ends.insert(at.pick.ids.begin(), at.pick.ids.end());
    }
  }
  if (sources.size() != 1 || !*sources.begin() || program.arrays[word.array].type.wraps ||
      !only_rises(program, **sources.begin()) ||
      std::ranges::any_of(ends, [&](EndId end) { return program.queue_pair_of(end).has_pieces(); })) {
    return std::nullopt;
  }
  return Ticket{thread, word, **sources.begin(), {ends.begin(), ends.end()}};
}

// What a scalar or an expression can be, and whether that can depend on which old value the thread had.
struct Spread {
  int64_t low = 0;
  int64_t high = 0;
  bool differs = false;

  Type range() const { return {low, high}; }
  auto operator<=>(const Spread&) const = default;
};

// All runs of the thread for a range of old values at once.
class OutrunCheck {
 public:
  OutrunCheck(const Plan& plan, const Ticket& ticket, const EarlierValue& old, int64_t floor, int64_t last)
      : plan_(plan),
        program_(plan.program),
        thread_(program_.threads[ticket.thread]),
        prospects_(plan.dead().threads[ticket.thread]),
        ticket_(ticket),
        old_(old),
        floor_(floor),
        old_values_{old.type.low, last, true} {}

  bool are_alike_from(Pc start) {
    Scalars first;
    for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
      first.push_back(variable == old_.variable ? old_values_ : any_of(variable));
    }
    std::set<std::pair<Pc, Scalars>> seen;
    for (std::vector<std::pair<Pc, Scalars>> work = {{start, first}}; !work.empty() && alike_;) {
      auto [pc, values] = std::move(work.back());
      work.pop_back();
      for (uint32_t variable = 0; variable < values.size(); ++variable) {
        values[variable] =
            plan_.liveness.live(ticket_.thread, pc, variable) ? values[variable] : any_of(variable);
      }
      if ((old_.variable != kNone && std::ranges::none_of(values, &Spread::differs)) ||
          !seen.emplace(pc, values).second) {
        continue;
      }
      alike_ = old_.variable == kNone || !picks_a_prospect(pc, values);
      const Instruction& at = thread_.code[pc];
      const Type truth = at.code == Code::kBranch ? spread_of(at.value, values).range() : Type{0, 1};
      run(pc, values);
      for_each_target(at, [&](Pc next) {
        if (at.code != Code::kBranch || (next == at.next && language::may_be_nonzero(truth)) ||
            (next == at.other && language::may_be_zero(truth))) {
          work.emplace_back(next, values);
        }
      });
      alike_ = alike_ && seen.size() < kMostPlacesOfARun;
    }
    return alike_;
  }

 private:
  using Scalars = std::vector<Spread>;

  Spread any_of(uint32_t variable) const {
    return {thread_.variables[variable].type.low, thread_.variables[variable].type.high};
  }

  Spread spread_of(ExprId id, const Scalars& values) {
    if (id == kNone) {
      return {};
    }
    const Expr& expr = program_.exprs[id];
    const Spread a = spread_of(expr.a, values);
    const Spread b = spread_of(expr.b, values);
    const Spread c = spread_of(expr.c, values);
    const bool differs = a.differs || b.differs || c.differs;
    alike_ = alike_ && !(differs && (expr.may_fail || expr.op == Op::kWrap || expr.op == Op::kVar));
    // The flow takes an operand for dead if the real scalar skips it.
    const bool picks = expr.op == Op::kAnd || expr.op == Op::kOr || expr.op == Op::kCond;
    alike_ = alike_ && !(picks && a.differs && old_.variable != kNone);
    if (expr.op == Op::kVar) {
      return values[expr.value];
    }
    const Type range = language::range_of(expr, a.range(), b.range(), c.range());
    return {range.low, range.high, differs && range.low != range.high};
  }

  // A blanked scalar can have a value that the thread's flow never has. The other rules must then still do
  // what they would have done for the real one, so their tables may not read what depends on it.
  bool picks_a_prospect(Pc pc, const Scalars& values) const {
    const auto differs = [&](const Lookup& lookup) {
      return std::ranges::any_of(lookup.digits,
                                 [&](const Digit& digit) { return values[digit.variable].differs; });
    };
    return differs(prospects_.lookups[pc]) ||
           std::ranges::any_of(prospects_.classes,
                               [&](const ValueClasses& classes) { return differs(classes.lookups[pc]); });
  }

  // And they may have replaced the ticket by a lower one, which is alike only beside the real scalar.
  int64_t least_ticket_at(Pc load) const {
    int64_t least = floor_;
    for (const ValueClasses& classes : prospects_.classes) {
      const ValueSource& source = classes.source;
      if (old_.variable != kNone && FixedWord{source.array, source.element} == ticket_.word) {
        const int64_t offset = std::clamp(floor_, source.values.low, source.values.high) - source.values.low;
        for (const uint16_t entry : classes.lookups[load].entries) {
          least = std::min(least, source.values.low + classes.leaders[entry][offset]);
        }
      }
    }
    return least;
  }

  void run(Pc pc, Scalars& values) {
    const Instruction& at = thread_.code[pc];
    if (at.code == Code::kAssign && thread_.variables[at.variable].size == 1) {
      values[at.variable] = spread_of(at.value, values);
      return;
    }
    for_each_operand(at, [&](ExprId operand) { alike_ = !spread_of(operand, values).differs && alike_; });
    for (const uint32_t variable : {at.variable, at.id_variable, at.which_variable}) {
      if (variable != kNone) {
        values[variable] = any_of(variable);
      }
    }
    const std::optional<FixedWord> word = at.variable == kNone ? std::nullopt : fixed_word(program_, at.word);
    if (word == ticket_.word) {
      values[at.variable].low =
          std::clamp(least_ticket_at(pc), values[at.variable].low, values[at.variable].high);
    } else if (word == old_.word) {
      // The load may give a newer value instead. Nothing else may then be left of the old one.
      alike_ = alike_ && std::ranges::none_of(values, &Spread::differs);
      values[at.variable] = old_values_;
    }
  }

  const Plan& plan_;
  const Program& program_;
  const Thread& thread_;
  const Prospects& prospects_;
  const Ticket& ticket_;
  const EarlierValue& old_;
  int64_t floor_;
  Spread old_values_;
  bool alike_ = true;
};

}  // namespace

std::vector<Ticket> find_tickets(const Plan& plan) {
  std::vector<Ticket> tickets;
  const bool adds =
      std::ranges::any_of(plan.usage.ends, [](const EndUsage& end) { return end.posts_any(is_atomic); });
  for (uint32_t thread = 0;
       adds && plan.reductions.applies(Reduction::kOutrunValues) && thread < plan.program.threads.size();
       ++thread) {
    for (const FixedWord word : own_results(plan, thread)) {
      if (std::optional<Ticket> ticket = ticket_in(plan.program, thread, word)) {
        tickets.push_back(std::move(*ticket));
      }
    }
  }
  return tickets;
}

std::vector<EarlierValue> find_old_values(const Plan& plan, const Ticket& ticket) {
  std::vector<EarlierValue> found;
  const std::vector<Variable>& variables = plan.program.threads[ticket.thread].variables;
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    if (variables[variable].size == 1) {
      found.push_back({.variable = variable, .type = variables[variable].type});
    }
  }
  for (const FixedWord word : own_results(plan, ticket.thread)) {
    if (word != ticket.word) {
      found.push_back({.word = word, .type = plan.program.arrays[word.array].type});
    }
  }
  std::erase_if(found, [](const EarlierValue& old) {
    return static_cast<uint64_t>(old.type.high) - old.type.low >= kMostOldValues;
  });
  return found;
}

int64_t last_outrun(const Plan& plan, const Ticket& ticket, const EarlierValue& old, Pc pc, int64_t floor) {
  int64_t alike = old.type.low;
  // Most values are never outrun, so the least range is tried first.
  for (int64_t most = old.type.high, last = alike + 1; alike < most; last = most - (most - alike) / 2) {
    if (OutrunCheck(plan, ticket, old, floor, last).are_alike_from(pc)) {
      alike = last;
    } else {
      most = last - 1;
    }
  }
  return alike;
}

}  // namespace ringcheck

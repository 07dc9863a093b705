// A run shows a wrap only where a `mod` type reduces what it is given. Code can also do that by hand, and to
// see that in a run, states would have to keep values that are dead. So this finds each statement that may
// lower a value on its way into a `mod` declaration. A result says that the declaration never wrapped only if
// no run reached one.
#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "language/flow_graph.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

struct Holder {
  enum Kind : uint8_t { kVariable, kArray, kNotices, kIds };
  Kind kind = kVariable;
  int64_t id = 0;  // For notices and the ids of completions, the end that gets them.
  uint32_t thread = 0;
  auto operator<=>(const Holder&) const = default;
};
using Holders = std::set<Holder>;

Holders read_by(const Program& program, uint32_t thread, ExprId value) {
  Holders read;
  for_each_part(program, value, [&](const Expr& part) {
    if (part.op == Op::kVar) read.insert({Holder::kVariable, part.value, thread});
  });
  return read;
}

bool is_unsigned_variable(const Program& program, uint32_t thread, ExprId id) {
  const Expr& expr = program.exprs[id];
  return expr.op == Op::kVar && program.threads[thread].variables[expr.value].type.low >= 0;
}

// An instruction gives `to` the result of `value`, which reads `from`, or else what that holds.
struct Transfer {
  uint32_t thread = 0;
  Pc pc = 0;
  Holder to;
  ExprId value = kNone;
  Holders from;
};

std::vector<Transfer> transfers_of(const Program& program) {
  std::vector<Transfer> all;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (Pc pc = 0; pc < program.threads[thread].code.size(); ++pc) {
      const Instruction& at = program.threads[thread].code[pc];
      const Holder result{Holder::kVariable, at.variable, thread};
      const auto array = [](const WordRef& word) { return Holder{Holder::kArray, word.array}; };
      const auto give = [&](Holder to, ExprId value) {
        all.push_back({thread, pc, to, value, read_by(program, thread, value)});
      };
      const auto copy = [&](Holder to, Holder from) { all.push_back({thread, pc, to, kNone, {from}}); };
      if (at.code == Code::kAssign || at.code == Code::kAny) give(result, at.value);
      if (reads_word(at.code)) copy(result, array(at.word));
      if (writes_word(at.code)) give(array(at.word), at.value);
      for (const uint32_t end : at.pick.ids) {
        if (at.code == Code::kRecv) copy(result, {Holder::kNotices, end});
        if (at.id_variable != kNone) copy({Holder::kVariable, at.id_variable, thread}, {Holder::kIds, end});
        if (at.post.id != kNone) give({Holder::kIds, end}, at.post.id);
        if (at.post.notice != kNone) give({Holder::kNotices, peer_of(end)}, at.post.notice);
      }
      if (at.code != Code::kPost) continue;
      for (const ExprId value : at.post.values) {
        // However an addend was made, it lowers no word unless it is negative.
        if (at.post.verb == Verb::kFetchAdd && is_unsigned_variable(program, thread, value)) {
          copy(array(at.post.remote), array(at.post.remote));
        } else {
          give(array(at.post.remote), value);
        }
      }
      if (has_source(at.post.verb)) copy(array(at.post.remote), array(at.post.local));
      if (has_result(at.post.verb)) copy(array(at.post.local), array(at.post.remote));
    }
  }
  return all;
}

struct Branch {
  uint32_t thread = 0;
  Pc pc = 0;
  Holders read;
  bool takes_remainder = false;
};

// What all declarations need to know of the program.
struct Flows {
  explicit Flows(const Program& program) : transfers(transfers_of(program)) {
    for (const Transfer& each : transfers) {
      into[each.to].push_back(&each);
      for (const Holder& from : each.from) out_of[from].push_back(&each);
    }
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      const Thread& thread = program.threads[id];
      before.push_back(predecessors(thread));
      for (Pc pc = 0; pc < thread.code.size(); ++pc) {
        const Instruction& at = thread.code[pc];
        if (at.code == Code::kLoad && program.arrays[at.word.array].type.wraps) {
          loaded_positions.insert({Holder::kVariable, at.variable, id});
        } else if (at.code == Code::kBranch) {
          Branch& branch = branches.emplace_back(Branch{id, pc, read_by(program, id, at.value)});
          for_each_part(program, at.value, [&](const Expr& part) {
            branch.takes_remainder |= part.op == Op::kMod || part.op == Op::kBitAnd;
          });
        }
      }
    }
  }

  using Index = std::map<Holder, std::vector<const Transfer*>>;
  const std::vector<Transfer> transfers;
  Index into;
  Index out_of;
  std::vector<Branch> branches;
  Holders loaded_positions;                          // The temporaries that `mod` words are loaded into.
  std::vector<std::vector<std::vector<Pc>>> before;  // By thread and pc.
};

// Adds `starts` to `holders`, and likewise what `onward` gives for each transfer that the index has for one.
void spread_holders(const Flows::Index& index, const Holders& starts, Holders& holders, const auto& onward) {
  for (std::vector<Holder> work(starts.begin(), starts.end()); !work.empty();) {
    const Holder holder = work.back();
    work.pop_back();
    if (!holders.insert(holder).second || !index.contains(holder)) continue;
    for (const Transfer* each : index.at(holder)) {
      std::ranges::copy(onward(*each), std::back_inserter(work));
    }
  }
}

// All that leads into one declaration.
class Inflow {
 public:
  Inflow(const Program& program, const Flows& flows, uint32_t mod) : program_(program), flows_(flows) {
    for (const Transfer& each : flows.transfers) {
      if (const Type type = type_given(each); type.wraps && type.mod == mod) {
        modulus_ = type.high + 1;
        own_.insert(each.to);
      }
    }
    spread_holders(flows.into, own_, sources_, [&](const Transfer& each) {
      if (is_distance(each)) return Holders();
      for_each_part(program, each.value, [&](const Expr& part) { counts_down_ |= part.op == Op::kSub; });
      return each.from;
    });
    for (Holders more = sources_; !more.empty();) {
      Interruptible::end_if_stopped();
      spread_holders(flows.out_of, more, related_, [](const Transfer& each) { return Holders{each.to}; });
      find_decided();
      more.clear();
      for (const Transfer& each : flows.transfers) {
        if (each.to.kind == Holder::kVariable && is_flag(each) && !related_.contains(each.to))
          more.insert(each.to);
      }
    }
  }

  bool may_lower(const Transfer& each) const {
    if (!sources_.contains(each.to) || each.value == kNone) return false;
    const bool swaps = program_.threads[each.thread].code[each.pc].code == Code::kCpuCompareSwap;
    return restarts_count(each) || lowers(each, each.value, swaps || decided_[each.thread][each.pc]);
  }

 private:
  // A field of a record has no holder of its own, but is wrapped on its way into a temporary.
  Type type_given(const Transfer& each) const {
    if (each.value != kNone && program_.exprs[each.value].op == Op::kWrap) {
      const Expr& wrap = program_.exprs[each.value];
      return {0, wrap.value - 1, true, wrap.mod};
    }
    return each.to.kind == Holder::kArray ? program_.arrays[each.to.id].type : Type{};
  }

  static bool meet(const Holders& some, const Holders& others) {
    return std::ranges::any_of(some, [&](const Holder& each) { return others.contains(each); });
  }

  std::optional<int64_t> constant(ExprId id) const {
    const Expr& expr = program_.exprs[id];
    if (expr.op == Op::kFit) return constant(expr.a);
    return expr.op == Op::kConst ? std::optional(expr.value) : std::nullopt;
  }

  // It keeps the outcome of a test of the value.
  bool is_flag(const Transfer& each) const {
    return each.value != kNone && constant(each.value) && decided_[each.thread][each.pc];
  }

  // It is a name for one constant.
  bool is_fixed(const Holder& holder) const {
    const auto given = flows_.into.find(holder);
    return given != flows_.into.end() && given->second.size() == 1 && given->second[0]->value != kNone &&
           constant(given->second[0]->value);
  }

  // It sets a plain counter that flows into the value, and can do so again, as an inner loop's start does.
  bool restarts_count(const Transfer& each) const {
    if (each.to.kind != Holder::kVariable || own_.contains(each.to) || !constant(each.value) ||
        std::ranges::none_of(flows_.into.at(each.to),
                             [&](const Transfer* other) { return other->from.contains(each.to); }))
      return false;
    const Thread& thread = program_.threads[each.thread];
    bool repeats = false;
    walk(thread, thread.code[each.pc].next, [&](Pc pc) { return !(repeats |= pc == each.pc); });
    return repeats;
  }

  // To go back from that far is a reset, and no wrap.
  bool is_short(std::optional<int64_t> distance) const {
    return distance && *distance <= modulus_ / 2 && *distance < modulus_ - 1;
  }

  // It is a `mod` value.
  bool is_position(uint32_t thread, ExprId id) const {
    const Expr& expr = program_.exprs[id];
    if (expr.op != Op::kVar) return false;
    return program_.threads[thread].variables[expr.value].type.wraps ||
           flows_.loaded_positions.contains({Holder::kVariable, expr.value, thread});
  }

  // The type reduces it, so it does not matter how the two sides have wrapped.
  bool is_distance(const Transfer& each) const {
    if (each.value == kNone || program_.exprs[each.value].op != Op::kWrap) return false;
    const Expr& operand = program_.exprs[program_.exprs[each.value].a];
    return operand.op == Op::kSub && is_position(each.thread, operand.b) && !meet(each.from, own_);
  }

  // Marks what follows a test of the value, or of a remainder, within a round of a loop.
  void find_decided() {
    std::vector<std::vector<bool>> all_tests(program_.threads.size());
    for (uint32_t id = 0; id < all_tests.size(); ++id) all_tests[id].resize(program_.threads[id].code.size());
    for (const Branch& branch : flows_.branches) {
      all_tests[branch.thread][branch.pc] = branch.takes_remainder || meet(branch.read, related_);
    }
    decided_.clear();
    for (uint32_t id = 0; id < all_tests.size(); ++id) {
      const std::vector<Instruction>& code = program_.threads[id].code;
      const std::vector<bool>& tests = all_tests[id];
      decided_.push_back(reached_from(program_.threads[id], tests, [&](Pc from, Pc to) {
        if (!tests[from]) return code[from].code != Code::kRound;
        const Expr& test = program_.exprs[code[from].value];
        return !(to == code[from].next && test.op == Op::kEq && program_.exprs[test.a].op == Op::kVar &&
                 is_short(constant(test.b)));
      }));
    }
  }

  bool lowers(const Transfer& each, ExprId id, bool is_decided) const {
    const Expr& expr = program_.exprs[id];
    const auto term_lowers = [&](ExprId term) {
      const std::optional<int64_t> amount = constant(term);
      return amount ? *amount < -1 : lowers(each, term, false);
    };
    switch (expr.op) {
      case Op::kConst:
        return is_decided || (expr.value == modulus_ - 1 && counts_down_);
      case Op::kVar:
        if (is_decided && is_fixed({Holder::kVariable, expr.value, each.thread})) return true;
        // An element may be one of a table of successors.
        return expr.a != kNone && !own_.contains({Holder::kVariable, expr.value, each.thread}) &&
               meet(read_by(program_, each.thread, expr.a), own_);
      case Op::kLength:
        return false;
      case Op::kFit:
      case Op::kWrap:
        return lowers(each, expr.a, is_decided);
      case Op::kCond:
        return lowers(each, expr.b, true) || lowers(each, expr.c, true);
      case Op::kAdd:
      case Op::kMax:
      case Op::kMin:
        return term_lowers(expr.a) || term_lowers(expr.b);
      case Op::kMul:
      case Op::kShl:
        return term_lowers(expr.a) || term_lowers(expr.b) || !(constant(expr.a) || constant(expr.b));
      case Op::kDiv:
        return term_lowers(expr.a);
      case Op::kSub:
        return term_lowers(expr.a) ||
               !(is_short(constant(expr.b)) ||
                 ((constant(expr.b) == 1 || is_position(each.thread, expr.b)) && !meet(each.from, own_)));
      default:
        return true;
    }
  }

  const Program& program_;
  const Flows& flows_;
  int64_t modulus_ = 0;
  bool counts_down_ = false;  // Then it wraps by rising to its greatest value.
  Holders own_;
  Holders sources_;                         // Their values can flow into it.
  Holders related_;                         // Those, and all that is computed from them.
  std::vector<std::vector<bool>> decided_;  // By thread and pc.
};

// Adds the points of the statements that can be the last to begin before the instruction.
void add_statements(const Thread& thread, const std::vector<std::vector<Pc>>& before, Pc pc,
                    std::set<uint32_t>& points) {
  std::set<Pc> seen;
  for (std::vector<Pc> work = {pc}; !work.empty();) {
    const Pc later = work.back();
    work.pop_back();
    for (const Pc earlier : before[later]) {
      if (thread.code[earlier].code == Code::kReach) {
        points.insert(thread.code[earlier].number);
      } else if (seen.insert(earlier).second) {
        work.push_back(earlier);
      }
    }
  }
}

}  // namespace

void find_hand_wraps(Program& program) {
  if (program.points.mods.empty()) return;
  const Flows flows(program);
  for (uint32_t mod = 0; mod < program.points.mods.size(); ++mod) {
    const Inflow inflow(program, flows, mod);
    std::set<uint32_t> points;
    for (const Transfer& each : flows.transfers) {
      if (inflow.may_lower(each))
        add_statements(program.threads[each.thread], flows.before[each.thread], each.pc, points);
    }
    program.points.mods[mod].lowered_at.assign(points.begin(), points.end());
  }
}

}  // namespace ringcheck::language

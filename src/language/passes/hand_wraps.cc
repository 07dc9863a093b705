// A run shows a wrap only where a `mod` type reduces what it is given. Code can also do that by hand, and to
// see that in a run, states would have to keep values that are dead. So this finds each statement that may
// lower a value on its way into a `mod` declaration. A result says that the declaration never wrapped only if
// no run reached one.
#include <algorithm>
#include <optional>
#include <set>

#include "language/flow_graph.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

struct Holder {
  enum Kind : uint8_t { kVariable, kArray, kNotices };
  Kind kind = kVariable;
  int64_t id = 0;  // For notices, the end that gets them.
  uint32_t thread = 0;
  auto operator<=>(const Holder&) const = default;
};
using Holders = std::set<Holder>;

// An instruction gives `to` the result of `value`, or else what `from` holds.
struct Transfer {
  uint32_t thread = 0;
  Pc pc = 0;
  Holder to;
  ExprId value = kNone;
  Holder from;
};

std::vector<Transfer> transfers_of(const Program& program) {
  std::vector<Transfer> all;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (Pc pc = 0; pc < program.threads[thread].code.size(); ++pc) {
      const Instruction& at = program.threads[thread].code[pc];
      const Holder result{Holder::kVariable, at.variable, thread};
      const auto array = [](const WordRef& word) { return Holder{Holder::kArray, word.array}; };
      const auto give = [&](Holder to, ExprId value) { all.push_back({thread, pc, to, value}); };
      const auto copy = [&](Holder to, Holder from) { all.push_back({thread, pc, to, kNone, from}); };
      if (at.code == Code::kAssign) give(result, at.value);
      if (reads_word(at.code)) copy(result, array(at.word));
      if (writes_word(at.code)) give(array(at.word), at.value);
      for (const uint32_t end : at.pick.ids) {
        if (at.code == Code::kRecv) copy(result, {Holder::kNotices, end});
        if (at.post.notice != kNone) give({Holder::kNotices, peer_of(end)}, at.post.notice);
      }
      if (at.code != Code::kPost) continue;
      for (const ExprId value : at.post.values) give(array(at.post.remote), value);
      if (has_source(at.post.verb)) copy(array(at.post.remote), array(at.post.local));
      if (has_result(at.post.verb)) copy(array(at.post.local), array(at.post.remote));
    }
  }
  return all;
}

// All that leads into one declaration.
class Inflow {
 public:
  Inflow(const Program& program, const std::vector<Transfer>& transfers, uint32_t mod)
      : program_(program), transfers_(transfers) {
    for (const Transfer& each : transfers) {
      if (const Type type = type_given(each); type.wraps && type.mod == mod) {
        modulus_ = type.high + 1;
        own_.insert(each.to);
      }
    }
    sources_ = own_;
    until_fixed(sources_, [&](const Transfer& each) {
      if (!sources_.contains(each.to) || is_distance(each)) return;
      sources_.merge(read_by(each));
      for_each_part(program, each.value, [&](const Expr& part) { counts_down_ |= part.op == Op::kSub; });
    });
    related_ = sources_;
    for (size_t known = SIZE_MAX; known != related_.size();) {
      known = related_.size();
      find_decided();
      until_fixed(related_, [&](const Transfer& each) {
        if (meet(read_by(each), related_) || (each.to.kind == Holder::kVariable && is_flag(each))) {
          related_.insert(each.to);
        }
      });
    }
  }

  bool may_lower(const Transfer& each) const {
    return sources_.contains(each.to) && each.value != kNone &&
           lowers(each, each.value, decided_[each.thread][each.pc]);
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

  void until_fixed(const Holders& holders, const auto& grow) const {
    for (size_t known = SIZE_MAX; known != holders.size();) {
      known = holders.size();
      std::ranges::for_each(transfers_, grow);
    }
  }

  static bool meet(const Holders& some, const Holders& others) {
    return std::ranges::any_of(some, [&](const Holder& each) { return others.contains(each); });
  }

  Holders read_by(uint32_t thread, ExprId value) const {
    Holders read;
    for_each_part(program_, value, [&](const Expr& part) {
      if (part.op == Op::kVar) read.insert({Holder::kVariable, part.value, thread});
    });
    return read;
  }
  Holders read_by(const Transfer& each) const {
    return each.value == kNone ? Holders{each.from} : read_by(each.thread, each.value);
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

  // To go back from that far is a reset, and no wrap.
  bool is_short(std::optional<int64_t> distance) const {
    return distance && *distance <= modulus_ / 2 && *distance < modulus_ - 1;
  }

  // It is a `mod` value.
  bool is_position(uint32_t thread, ExprId id) const {
    const Expr& expr = program_.exprs[id];
    if (expr.op != Op::kVar) return false;
    const Variable& variable = program_.threads[thread].variables[expr.value];
    const auto loads_one = [&](const Instruction& at) {
      return at.variable == expr.value && at.code == Code::kLoad && program_.arrays[at.word.array].type.wraps;
    };
    return variable.type.wraps || std::ranges::any_of(program_.threads[thread].code, loads_one);
  }

  // The type reduces it, so it does not matter how the two sides have wrapped.
  bool is_distance(const Transfer& each) const {
    if (each.value == kNone || program_.exprs[each.value].op != Op::kWrap) return false;
    const Expr& operand = program_.exprs[program_.exprs[each.value].a];
    return operand.op == Op::kSub && is_position(each.thread, operand.b) && !meet(read_by(each), own_);
  }

  // Marks what follows a test of the value, or of a remainder, within a round of a loop.
  void find_decided() {
    decided_.clear();
    for (uint32_t id = 0; id < program_.threads.size(); ++id) {
      const std::vector<Instruction>& code = program_.threads[id].code;
      std::vector<bool> tests(code.size());
      for (Pc pc = 0; pc < code.size(); ++pc) {
        if (code[pc].code != Code::kBranch) continue;
        tests[pc] = meet(read_by(id, code[pc].value), related_);
        for_each_part(program_, code[pc].value, [&](const Expr& part) {
          tests[pc] = tests[pc] || part.op == Op::kMod || part.op == Op::kBitAnd;
        });
      }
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
      case Op::kVar:  // An element may be one of a table of successors.
        return expr.a != kNone && !own_.contains({Holder::kVariable, expr.value, each.thread}) &&
               meet(read_by(each.thread, expr.a), own_);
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
        return term_lowers(expr.a) || !(is_short(constant(expr.b)) || is_position(each.thread, expr.b) ||
                                        (constant(expr.b) == 1 && !meet(read_by(each), own_)));
      default:
        return true;
    }
  }

  const Program& program_;
  const std::vector<Transfer>& transfers_;
  int64_t modulus_ = 0;
  bool counts_down_ = false;  // Then it wraps by rising to its greatest value.
  Holders own_;
  Holders sources_;                         // Their values can flow into it.
  Holders related_;                         // Those, and all that is computed from them.
  std::vector<std::vector<bool>> decided_;  // By thread and pc.
};

// Adds the points of the statements that can be the last to begin before the instruction.
void add_statements(const Thread& thread, Pc pc, std::set<uint32_t>& points) {
  const Instruction* const goal = &thread.code[pc];
  const std::vector<bool> leads_there = goal_follows(
      thread, [&](const Instruction& at) { return &at == goal; },
      [](const Instruction& at) { return at.code != Code::kReach; });
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kReach && (at.next == pc || leads_there[at.next])) points.insert(at.number);
  }
}

}  // namespace

void find_hand_wraps(Program& program) {
  if (program.points.mods.empty()) return;
  const std::vector<Transfer> transfers = transfers_of(program);
  for (uint32_t mod = 0; mod < program.points.mods.size(); ++mod) {
    const Inflow inflow(program, transfers, mod);
    std::set<uint32_t> points;
    for (const Transfer& each : transfers) {
      if (inflow.may_lower(each)) add_statements(program.threads[each.thread], each.pc, points);
    }
    program.points.mods[mod].lowered_at.assign(points.begin(), points.end());
  }
}

}  // namespace ringcheck::language

#include "merge/phases.h"

#include <algorithm>
#include <utility>

#include "language/traverse.h"
#include "merge/liveness.h"

namespace ringcheck {
namespace {

// Begins with every cell of the right type, and strikes out those that get anything but a phase.
class PhaseFinder {
 public:
  PhaseFinder(const Program& program, Phases& phases)
      : program_(program), phases_(phases), liveness_(program) {}

  void run() {
    while (std::exchange(changed_, false)) {
      for (thread_ = 0; thread_ < program_.threads.size(); ++thread_) {
        const Thread& thread = program_.threads[thread_];
        const std::vector<bool> at_start = runs_only_at_start(thread);
        for (Pc pc = 0; pc < thread.code.size(); ++pc) {
          const Instruction& at = thread.code[pc];
          if (at.code == Code::kPost) {
            note_post(at);
          } else if (at.code != Code::kAssign ||
                     (!at_start[pc] && liveness_.live(thread_, at.next, at.variable))) {
            note_instruction(at);
          }
        }
      }
    }
  }

 private:
  using Flag = std::vector<bool>::reference;

  void keep_if(Flag cell, bool stays) {
    changed_ = changed_ || (cell && !stays);
    cell = cell && stays;
  }
  void join(Flag a, Flag b) {
    keep_if(a, b);
    keep_if(b, a);
  }
  Flag variable(uint32_t id) const { return phases_.variables[thread_][id]; }

  // By how much it grows if every count and phase grows by 1.
  int weight_of(ExprId id) const {
    const Expr& expr = program_.exprs[id];
    switch (expr.op) {
      case Op::kVar:
        return expr.range.sequence != kNone || variable(expr.value) ? 1 : 0;
      case Op::kAdd:
        return weight_of(expr.a) + weight_of(expr.b);
      case Op::kSub:
        return weight_of(expr.a) - weight_of(expr.b);
      case Op::kFit:
      case Op::kWrap:
      case Op::kMod:
        return weight_of(expr.a);
      case Op::kCond:
        return weight_of(expr.b);
      default:
        return 0;
    }
  }

  void note_post(const Instruction& at) {
    const Post& post = at.post;
    // Such a placement queue is sorted by value, and a turn would undo that.
    const bool is_sorted =
        std::ranges::any_of(at.pick.ids, [&](EndId end) { return program_.queue_pair_of(end).has_pieces(); });
    for (const EndId end : post.notice == kNone ? std::vector<EndId>() : at.pick.ids) {
      const Type& range = program_.exprs[post.notice].range;
      keep_if(phases_.notices[end], !is_sorted && weight_of(post.notice) == 1 && range.sequence == kNone &&
                                        range.low == 0 && range.high + 1 == phases_.modulus);
      join(phases_.notices[end], phases_.notices[at.pick.ids[0]]);
    }
    if (post.remote.array == kNone) {
      return;
    }
    const Flag remote = phases_.arrays[post.remote.array];
    keep_if(remote, !is_sorted);
    for (const ExprId value : post.values) {
      keep_if(remote, post.verb == Verb::kFetchAdd || (is_inline(post.verb) && weight_of(value) == 1));
    }
    if (post.local.array != kNone &&
        !(has_result(post.verb) && is_sink(program_.arrays[post.local.array].type))) {
      join(remote, phases_.arrays[post.local.array]);
    }
  }

  void note_instruction(const Instruction& at) {
    if (at.word.array != kNone && at.code != Code::kLoad) {
      keep_if(phases_.arrays[at.word.array], at.code == Code::kStore && weight_of(at.value) == 1);
    }
    for (const uint32_t other : {at.id_variable, at.which_variable}) {
      if (other != kNone) {
        keep_if(variable(other), false);
      }
    }
    if (at.variable == kNone) {
      return;
    }
    if (at.code == Code::kLoad) {
      join(variable(at.variable), phases_.arrays[at.word.array]);
    } else if (at.code == Code::kRecv) {
      std::ranges::for_each(at.pick.ids,
                            [&](EndId end) { join(variable(at.variable), phases_.notices[peer_of(end)]); });
    } else {
      keep_if(variable(at.variable), at.code == Code::kAssign && weight_of(at.value) == 1);
    }
  }

  const Program& program_;
  Phases& phases_;
  const Liveness liveness_;
  uint32_t thread_ = 0;
  bool changed_ = true;
};

}  // namespace

Phases::Phases(const Program& program, bool guesses) {
  for (const Array& array : program.arrays) {
    if (guesses && program.sequences.size() == 1 && array.type.wraps &&
        array.type.high < program.sequences[0].period &&
        program.sequences[0].period % (array.type.high + 1) == 0) {
      modulus = std::max(modulus, array.type.high + 1);
    }
  }
  const auto fits = [&](const Type& type) {
    return modulus > 1 && type.sequence == kNone && type.low == 0 && type.high == modulus - 1;
  };
  for (const Array& array : program.arrays) {
    arrays.push_back(array.type.wraps && fits(array.type));
  }
  notices.assign(program.ends(), modulus > 1);
  for (const Thread& thread : program.threads) {
    std::vector<bool>& own = variables.emplace_back();
    for (const Variable& variable : thread.variables) {
      own.push_back(variable.size == 1 && fits(variable.type));
    }
  }
  if (modulus > 1) {
    PhaseFinder(program, *this).run();
  }
}

std::vector<bool> runs_only_at_start(const Thread& thread) {
  std::vector<bool> only(thread.code.size(), true);
  const auto strike = [&](Pc pc) { return static_cast<bool>(only[pc]) && !(only[pc] = false); };
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (const Code code = thread.code[pc].code; is_step(code) || code == Code::kAwait) {
      walk(thread, pc, strike);
    }
  }
  return only;
}

}  // namespace ringcheck

#include "compiler/pull/loop_heads.h"

#include "language/flow_graph.h"
#include "language/traverse.h"
#include "merge/counters.h"

namespace ringcheck::compiler {
namespace {

// All rounds of a loop with no head can fall into one step, so a longer one keeps its head.
constexpr uint64_t kMostCountedValues = 80;

bool counts_up(const Program& program, const Thread& thread, const Instruction& at) {
  if (drift_of(program, at) != kUpward || thread.variables[at.variable].size != 1) {
    return false;
  }
  const Type& type = thread.variables[at.variable].type;
  return static_cast<uint64_t>(type.high) - type.low < kMostCountedValues;
}

class Loops {
 public:
  Loops(const Program& program, const Thread& thread) : thread_(thread), before_(predecessors(thread)) {
    for (const Instruction& at : thread.code) {
      counts_up_.push_back(counts_up(program, thread, at));
    }
  }

  // An instruction that raises a variable which nothing else on the cycles sets can be passed only so often.
  bool can_loop_for_ever(std::vector<bool> cut, Pc start) const {
    for (;;) {
      const std::vector<Pc> cycles = cycles_through(cut, start);
      std::vector<bool> set_otherwise(thread_.variables.size());
      for (const Pc pc : cycles) {
        const Instruction& at = thread_.code[pc];
        for (const uint32_t variable : {at.variable, at.id_variable, at.which_variable}) {
          if (variable != kNone && !counts_up_[pc]) {
            set_otherwise[variable] = true;
          }
        }
      }
      bool cuts = false;
      for (const Pc pc : cycles) {
        cut[pc] = counts_up_[pc] && !set_otherwise[thread_.code[pc].variable];
        cuts = cuts || cut[pc];
      }
      if (!cuts) {
        return !cycles.empty();
      }
    }
  }

 private:
  // The instructions on the cycles through `start` that pass nothing that is `cut`.
  std::vector<Pc> cycles_through(const std::vector<bool>& cut, Pc start) const {
    std::vector<bool> follows(cut.size());
    walk(thread_, start, [&](Pc pc) -> bool { return follows[pc] = !cut[pc]; });
    std::vector<Pc> found;
    for (size_t done = 0; done <= found.size(); ++done) {
      for (const Pc source : before_[done == 0 ? start : found[done - 1]]) {
        if (follows[source]) {
          follows[source] = false;
          found.push_back(source);
        }
      }
    }
    return found;
  }

  const Thread& thread_;
  const std::vector<std::vector<Pc>> before_;
  std::vector<bool> counts_up_;
};

}  // namespace

std::vector<bool> find_loop_heads(const Program& program, const Thread& thread,
                                  const std::vector<bool>& eager) {
  std::vector<bool> heads;
  heads.reserve(thread.code.size());
  for (const Instruction& at : thread.code) {
    heads.push_back(at.code == Code::kChoose || at.code == Code::kAbort || at.code == Code::kCut ||
                    (at.in_guard && is_step(at.code)));
  }
  const Loops loops(program, thread);
  // A loop is best cut where the thread often waits anyway.
  for (const bool only_waiting : {true, false}) {
    for (Pc pc = 0; pc < heads.size(); ++pc) {
      const Code code = thread.code[pc].code;
      const bool waits =
          (kInstructions[code].waits_for & of(Condition::kCompletion, Condition::kNotice)) != 0;
      if (is_step(code) && !eager[pc] && !heads[pc] && (waits || !only_waiting)) {
        heads[pc] = loops.can_loop_for_ever(heads, pc);
      }
    }
  }
  return heads;
}

}  // namespace ringcheck::compiler

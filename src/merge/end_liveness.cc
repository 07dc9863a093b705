#include "merge/end_liveness.h"

#include <algorithm>
#include <set>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck {
namespace {

constexpr uint32_t kMaxValuations = 64;

class SelectorFlow {
 public:
  SelectorFlow(const Program& program, const Thread& thread) : program_(program), thread_(thread) {
    for (const Instruction& instruction : thread.code) {
      if (needs(instruction.code, kOfSendQueue)) {
        select(instruction.pick.index);
      }
    }
    // What is assigned to a selector is followed too; the list grows meanwhile.
    for (size_t done = 0; done < selectors_.size();) {
      const uint32_t selector = selectors_[done++].variable;
      for (const Instruction& instruction : thread.code) {
        if (instruction.code == Code::kAssign && instruction.variable == selector) {
          select(instruction.value);
        }
      }
    }
    before_.resize(thread.code.size() * valuations_);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      for (uint32_t valuation = 0; valuation < valuations_; ++valuation) {
        link(pc, valuation);
      }
    }
  }

  const std::vector<EndLiveness::Selector>& selectors() const { return selectors_; }

  std::vector<uint64_t> needed(EndId end) const {
    std::vector<uint64_t> needed(thread_.code.size());
    std::vector<uint32_t> work;
    for (uint32_t node = 0; node < before_.size(); ++node) {
      if (may_use(thread_.code[node / valuations_], node % valuations_, end)) {
        work.push_back(node);
      }
    }
    while (!work.empty()) {
      const uint32_t node = work.back();
      work.pop_back();
      const uint64_t bit = uint64_t{1} << (node % valuations_);
      if ((needed[node / valuations_] & bit) == 0) {
        needed[node / valuations_] |= bit;
        work.insert(work.end(), before_[node].begin(), before_[node].end());
      }
    }
    return needed;
  }

 private:
  uint64_t span_of(uint32_t variable) const {
    const Type& type = thread_.variables[variable].type;
    return std::min<uint64_t>(static_cast<uint64_t>(type.high) - type.low, kMaxValuations) + 1;
  }

  const EndLiveness::Selector* find(uint32_t variable) const {
    const auto found = std::ranges::find(selectors_, variable, &EndLiveness::Selector::variable);
    return found == selectors_.end() ? nullptr : &*found;
  }

  void select(ExprId id) {
    for_each_part(program_, id, [&](const Expr& part) {
      const auto variable = static_cast<uint32_t>(part.value);
      if (part.op == Op::kVar && thread_.variables[variable].size == 1 && find(variable) == nullptr &&
          valuations_ * span_of(variable) <= kMaxValuations) {
        selectors_.push_back({variable, valuations_});
        valuations_ *= span_of(variable);
      }
    });
  }

  uint32_t digit(const EndLiveness::Selector& selector, uint32_t valuation) const {
    return valuation / selector.weight % span_of(selector.variable);
  }

  std::optional<int64_t> value_of(ExprId expr, uint32_t valuation) const {
    return known_value(program_, expr, [&](uint32_t variable) -> std::optional<int64_t> {
      const EndLiveness::Selector* selector = find(variable);
      if (selector == nullptr) {
        return std::nullopt;
      }
      return thread_.variables[variable].type.low + digit(*selector, valuation);
    });
  }

  bool may_use(const Instruction& instruction, uint32_t valuation, EndId end) const {
    if (!needs(instruction.code, kOfSendQueue)) {
      return is_undeclared(instruction.code);
    }
    const Pick& pick = instruction.pick;
    const std::optional<int64_t> index = pick.index == kNone ? 0 : value_of(pick.index, valuation);
    for (size_t i = 0; i < pick.ids.size(); ++i) {
      if (pick.ids[i] == end &&
          (!index || pick.completion_queue != kNone || *index == static_cast<int64_t>(i))) {
        return true;
      }
    }
    return false;
  }

  // Each of `from`, with the variable set to `value`, or to anything if that is unknown.
  std::set<uint32_t> assign(const std::set<uint32_t>& from, uint32_t variable,
                            std::optional<int64_t> value) const {
    const EndLiveness::Selector* selector = find(variable);
    if (selector == nullptr) {
      return from;
    }
    std::set<uint32_t> to;
    for (const uint32_t valuation : from) {
      for (uint32_t i = 0; i < span_of(variable); ++i) {
        if (!value || *value == thread_.variables[variable].type.low + i) {
          to.insert(valuation + (i - digit(*selector, valuation)) * selector->weight);
        }
      }
    }
    return to;
  }

  void link(Pc pc, uint32_t valuation) {
    const Instruction& instruction = thread_.code[pc];

    std::optional<int64_t> value;
    if (instruction.code == Code::kBranch || instruction.code == Code::kAssign) {
      value = value_of(instruction.value, valuation);
    }
    const Pc only = instruction.code != Code::kBranch || !value ? kNone
                    : *value != 0                               ? instruction.next
                                                                : instruction.other;
    const std::set<uint32_t> set =
        assign(assign({valuation}, instruction.variable, value), instruction.which_variable, std::nullopt);
    for (const uint32_t after : assign(set, instruction.id_variable, std::nullopt)) {
      for_each_target(instruction, [&](Pc target) {
        if (only == kNone || target == only) {
          before_[target * valuations_ + after].push_back(pc * valuations_ + valuation);
        }
      });
    }
  }

  const Program& program_;
  const Thread& thread_;
  std::vector<EndLiveness::Selector> selectors_;
  uint32_t valuations_ = 1;
  // For each node, pc * valuations_ + valuation, those that lead to it.
  std::vector<std::vector<uint32_t>> before_;
};

}  // namespace

EndLiveness find_end_liveness(const Program& program, const Thread& thread, const std::vector<EndId>& ends) {
  EndLiveness end_liveness;
  if (!ends.empty()) {
    const SelectorFlow flow(program, thread);
    end_liveness.selectors = flow.selectors();
    for (const EndId end : ends) {
      end_liveness.needed[end] = flow.needed(end);
    }
  }
  return end_liveness;
}

}  // namespace ringcheck

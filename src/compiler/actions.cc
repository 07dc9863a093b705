// Lists the actions of a variant, by asking the rules in code/.
#include "compiler/actions/actions.h"

#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {
namespace {

void add_thread_actions(const Plan& plan, const Layout& layout, uint32_t thread,
                        std::vector<Action>& actions) {
  const Thread& code = plan.program.threads[thread];
  for (const Pc pc : layout.threads[thread].rests) {
    const Instruction& at = code.code[pc];
    const uint32_t arms = !plan.starts_step(thread, pc) ? 0 : at.code == Code::kChoose ? at.arms.size() : 1;
    for (uint32_t arm = 0; arm < arms; ++arm) {
      actions.push_back({ActionKind::kThread, thread, pc, arm, at.code == Code::kAny});
      for (uint32_t age = 1; age < plan.ages(thread, pc, arm); ++age) {
        actions.push_back({ActionKind::kThread, thread, pc, arm + age * kPerAge});
      }
    }
  }
}

// Those of the kinds that pass the test.
template <typename Test>
void add_ruled_actions(const Site& site, const Test& is_wanted, std::vector<Action>& actions) {
  for (const ActionKind kind : kSteps) {
    if (kind == ActionKind::kThread || !is_action(kind) || !is_wanted(kind)) {
      continue;
    }
    const Offered offered = native_rule_of(kind).exists(site);
    if (offered != Offered::kNever) {
      actions.push_back({kind, site.actor});
    }
    if (offered == Offered::kManyWays) {
      actions.push_back({kind, site.actor, kNone, 1, true});
    }
  }
}

// In the order of a message's life, as far as the declarations show it: each thread, then what it posts on.
std::vector<Action> list_actions(const Plan& plan, const Layout& layout) {
  const Program& program = plan.program;
  std::vector<Action> actions;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    add_thread_actions(plan, layout, thread, actions);
    add_ruled_actions({plan, layout, thread}, is_of_thread, actions);
    for (EndId end = 0; end < program.ends(); ++end) {
      if (plan.directions[end].used && *plan.usage.ends[end].posters().begin() == thread) {
        add_ruled_actions({plan, layout, end}, is_of_end, actions);
      }
    }
  }
  for (const bool faults : {false, true}) {
    const auto is_wanted = [&](ActionKind kind) { return is_of_adapter(kind) && is_fault(kind) == faults; };
    for (EndId end = 0; end < program.ends(); ++end) {
      add_ruled_actions({plan, layout, end}, is_wanted, actions);
    }
  }
  for (uint32_t host = 0; host < program.hosts.size(); ++host) {
    add_ruled_actions({plan, layout, host}, is_of_host, actions);
  }
  return actions;
}

}  // namespace

ActionTable::ActionTable(const Plan& plan, const Layout& layout) : actions(list_actions(plan, layout)) {}

std::vector<EndId> unreliable_ends_of_adapter(const Program& program, EndId end) {
  std::vector<EndId> ends;
  for (EndId other = 0; other < program.ends(); ++other) {
    if (same_adapter(program, other, end) && !program.queue_pair_of(other).reliable) {
      ends.push_back(other);
    }
  }
  return ends;
}

}  // namespace ringcheck::compiler

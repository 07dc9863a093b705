// A rule of the fabric in native code: all that the fast engine knows of one kind of action, beside its row
// in language/tables/steps.h. The files of this folder end in their rules, and code that needs them all asks
// native_rule_of(). The actions of kThread are written with their threads, and have no rule.
#pragma once

#include <span>

#include "compiler/actions/actions.h"
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

// An actor in a variant. The methods are only for an end.
struct Site {
  const QueuePair& queue_pair() const { return program.queue_pair_of(actor); }
  const Direction& planned() const { return plan.directions[actor]; }
  const DirectionLayout& state() const { return layout.directions[actor]; }
  bool posts_long(bool (*is_kind)(Verb), uint32_t words) const;  // Such a request, of that many or more.

  const Plan& plan;
  const Layout& layout;
  uint32_t actor = 0;
  const Program& program = plan.program;
};

// How many choices an action can have at a site.
enum class Offered : uint8_t { kNever, kOnce, kManyWays };
constexpr Offered only_if(bool exists, bool many = false) {
  return !exists ? Offered::kNever : many ? Offered::kManyWays : Offered::kOnce;
}

// An action whose code is being written.
struct Writing : Site {
  Writing(const Codegen& writer, std::vector<DirectionCode>& all, const Action& written)
      : Site{writer.plan, writer.layout, written.actor},
        codegen(writer),
        code(writer.code),
        directions(all),
        action(written) {}
  DirectionCode& direction() const { return directions[actor]; }

  const Codegen& codegen;
  Emitter& code;
  std::vector<DirectionCode>& directions;
  const Action& action;
};

struct NativeRule {
  ActionKind kind = ActionKind::kThread;
  // It is asked of each thread, of each end that is posted on, or for an adapter's action of every end.
  Offered (*exists)(const Site&) = nullptr;
  // The guard: false only if no choice from Action::choice up is enabled. An idle direction has no action:
  // see the roles in layout.h.
  Value (*may_be_enabled)(const Writing&) = nullptr;
  // The effect, in a state that passes the guard. It tests the rest itself, and may leave with a Status.
  void (*fire)(const Writing&, Value choice) = nullptr;
  // The action is an event of pull/events.h, or is enabled only where that makes its queue pair explicit. A
  // queue pair that has any other action pulls nothing, which is slow but loses no run.
  bool is_pulled = false;
  bool reorders_placement = false;  // So the queue is sorted again, where its order is dead.
};

const NativeRule& native_rule_of(ActionKind kind);

extern const std::span<const NativeRule> kStoreBufferRules, kDeviceRules, kRequestRules, kArrivalRules,
    kExecuteRules, kLandingRules, kReceiveRules, kErrorRules, kFailedRules, kResetRules, kStrayRules,
    kRegionRules, kSrdRules, kUdRules, kCrashRules;

}  // namespace ringcheck::compiler

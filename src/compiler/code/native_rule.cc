#include "compiler/code/native_rule.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace ringcheck::compiler {

bool Site::posts_long(bool (*is_kind)(Verb), uint32_t words) const {
  return std::ranges::any_of(plan.usage.ends[actor].posts,
                             [&](const Post* post) { return is_kind(post->verb) && post->words >= words; });
}

const NativeRule& native_rule_of(ActionKind kind) {
  static const auto by_kind = [] {
    std::array<const NativeRule*, kSteps.kSize> rules{};
    for (const std::span<const NativeRule> file :
         {kStoreBufferRules, kDeviceRules, kRequestRules, kArrivalRules, kExecuteRules, kLandingRules,
          kReceiveRules, kErrorRules, kFailedRules, kResetRules, kStrayRules, kRegionRules, kSrdRules,
          kUdRules, kCrashRules}) {
      for (const NativeRule& rule : file) {
        ensure(rules[static_cast<size_t>(rule.kind)] == nullptr, "no action has two native rules");
        rules[static_cast<size_t>(rule.kind)] = &rule;
      }
    }
    return rules;
  }();
  ensure(by_kind[static_cast<size_t>(kind)] != nullptr, "each action of the fabric has a native rule");
  return *by_kind[static_cast<size_t>(kind)];
}

}  // namespace ringcheck::compiler

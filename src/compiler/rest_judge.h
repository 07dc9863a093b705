// Asks `final` and `stuck` of a state, if it is quiet once its lazy steps are taken.
//
// `stuck` is answered by a depth-first search for progress with no faults. Its order and its limit are fixed,
// so the answer is a function of the state. For one thread at a time.
#pragma once

#include <optional>

#include "compiler/stepper.h"

namespace ringcheck::compiler {

class RestJudge {
 public:
  struct Verdict {
    std::optional<ViolationKind> violation;
    bool undecided = false;
  };

  RestJudge(const Plan& plan, const Layout& layout, const ActionTable& table);

  Verdict judge(const Kernel& kernel, const uint64_t* state, bool done);

 private:
  enum class Answer : uint8_t { kProgress, kStuck, kUndecided };

  // The order in which actions are tried: those likeliest to lead to a delivery first. Faults are in none.
  enum Tier : uint8_t { kDeliverers, kFabric, kProcesses, kServices, kTiers };

  // A thread that delivers, whose actions are worth trying before a whole scan.
  struct Deliverer {
    BitField position;
    std::vector<std::vector<uint32_t>> actions;  // By position.
  };

  template <typename Visit>
  bool any_candidate(Tier first, Tier last, const Visit& visit) const;
  void come_to_rest(const uint64_t* state, std::vector<uint64_t>& rest);
  int64_t take_first_choice(uint32_t action);
  bool is_quiet(const uint64_t* state);
  bool is_progress(int64_t status, const uint64_t* state);
  bool walks_to_progress();
  Answer search();

  Stepper stepper_;
  std::span<const Action> actions_;
  std::array<std::vector<uint64_t>, kTiers> tiers_;  // A bit for each action.
  std::vector<Deliverer> deliverers_;
  int64_t progress_ = 0;
  std::vector<uint64_t> rest_;
  std::vector<uint64_t> here_;
  std::vector<uint64_t> next_;
};

}  // namespace ringcheck::compiler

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

  RestJudge(const Plan& plan, const ActionTable& table, size_t words);

  Verdict judge(const Kernel& kernel, const uint64_t* state, bool done);

 private:
  enum class Answer : uint8_t { kProgress, kStuck, kUndecided };

  bool is_quiet();
  bool is_progress(int64_t status, const uint64_t* state);
  const std::vector<uint32_t>& ranked_candidates();
  bool walks_to_progress();
  Answer search();

  Stepper stepper_;
  std::span<const Action> actions_;
  std::vector<uint32_t>
      rank_;  // For each action. Those likeliest to lead to a delivery come first; faults have kNone.
  int64_t progress_ = 0;
  std::vector<uint32_t> ranked_;
  std::vector<uint64_t> rest_;
  std::vector<uint64_t> here_;
  std::vector<uint64_t> next_;
};

}  // namespace ringcheck::compiler

// A run of the reference checker's literal steps, with what each thread has seen of it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck::induction {

struct SeenStep {
  const Instruction* at = nullptr;
  std::optional<int64_t> result;
};

// Copy it to follow another step.
class LiteralRun : private Observer {
 public:
  explicit LiteralRun(const Fabric& fabric);

  std::vector<Step> enabled_steps() const;  // None after a violation.
  void take(Step step);

  bool is_amid_guard(uint32_t thread) const { return is_amid_guard_[thread]; }
  // Whether it can do no more than try guards.
  bool waits(uint32_t thread) const;
  std::string account() const;

  const Fabric& fabric;
  State state;
  bool is_violation = false;
  std::vector<std::vector<SeenStep>> seen;  // By thread.

 private:
  void gave(int64_t value) override { result_ = value; }
  bool is_broken() const;

  std::optional<int64_t> result_;
  std::vector<bool> is_amid_guard_ = std::vector<bool>(seen.size());
  std::vector<std::pair<Step, SeenStep>> steps_;
};

// It ends where the fabric and the guards under way have come to an end.
LiteralRun random_run(const Fabric& fabric, uint64_t seed);

}  // namespace ringcheck::induction

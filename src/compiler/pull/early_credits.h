// Places the credits (merge/credits.h) that are at the head of a placement queue. For one thread at a time.
#pragma once

#include "compiler/expander/stepper.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class EarlyCredits {
 public:
  // The table must have credits.
  EarlyCredits(const PullTable& table, Stepper& stepper)
      : table_(table), stepper_(stepper), next_(stepper.words) {}

  void place(uint64_t* state);

 private:
  bool may_yet_tell(const Credits::Teller& teller, const uint64_t* state) const;
  bool is_next(EndId end, const uint64_t* state) const;

  const PullTable& table_;
  Stepper& stepper_;
  std::vector<uint64_t> next_;
};

}  // namespace ringcheck::compiler

// What a thread does with one queue pair on its way to a plain `abort`. passes/rails.cc asks.
#pragma once

#include <vector>

#include "language/program.h"
#include "language/traverse.h"

namespace ringcheck::language {

bool can_reach(const Thread& thread, Pc start, const auto& is_wanted) {
  bool found = false;
  walk(thread, start, [&](Pc pc) { return !(found = found || is_wanted(thread.code[pc])); });
  return found;
}

class LastSteps {
 public:
  using Pairs = std::vector<uint32_t>;  // Indexes in Program::queue_pairs, as `pair` is.

  LastSteps(const Program& program, const Thread& thread, uint32_t pair)
      : program_(program), thread_(thread), pair_(pair) {}

  // It can give up behind a look for the errors of those others, but only once it has done this.
  bool must_post(const Pairs& others) const;
  bool must_find_failed(const Pairs& others) const;

  bool may_work_on() const;            // Behind some post, it can end or come to that post again.
  bool posts_only_if_refused() const;  // Each post is behind a test for RNR_EXC.

  // It can give up behind a look at it, or at anything behind a post, with no look at those others between.
  bool may_heed_outcome(const Pairs& others) const;

 private:
  bool looks_at(const Instruction& at, const Pairs& others) const;
  bool is_on_it(const Instruction& at) const;
  bool is_post(const Instruction& at) const { return at.code == Code::kPost && is_on_it(at); }
  bool cuts_off_aborts(const Thread& pruned, const Pairs& others) const;

  const Program& program_;
  const Thread& thread_;
  uint32_t pair_;
};

bool looks_for_errors(const Instruction& at);

}  // namespace ringcheck::language

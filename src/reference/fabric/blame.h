// Whether a fault or the protocol caused an error, which threads have seen it, and so what excuses an
// `abort`. Nothing is noted unless Program::tracks_blame.
//
// Errors are ordered by when any thread first saw them. A thread that turns to a fallback because of an error
// does so after that, so this order has each cause before its effect. And it is an order of the threads'
// steps, so it does not change when pulled steps put a fault off.
#pragma once

#include <vector>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

// Stands around one step, and notes the cause of what it does to each end.
class ErrorCauses {
 public:
  ErrorCauses(const Move& move, Step step);
  void note(State& state) const;

 private:
  std::vector<bool> had_failed_;
  bool is_own_ = false;        // The step is the protocol's doing, whatever has become of the peer.
  bool follows_peer_ = false;  // It is so if the peer's error or reset was.
  EndId reset_ = kNone;
  EndId closed_ = kNone;  // By `actor_`.
  EndId reused_ = kNone;
  uint32_t actor_ = 0;
};

// The thread's step shows it that the end has failed. `status` is that of a completion, or kFlushed for a
// test.
void see_error(const Move& move, uint32_t thread, const Instruction& at, EndId end, Status status);

// The thread finds the fabric quiet, which counts as a look at every end.
void see_silence(const Move& move, uint32_t thread);

// Why an `abort` here would be a violation, as in "aborts, though ..."; nothing if it is excused.
std::optional<std::string> lack_of_excuse(const Program& program, const State& state, uint32_t thread);

}  // namespace ringcheck::rules

// What a thread's step does to the counters.
#pragma once

#include <vector>

#include "induction/translation/counters.h"

namespace ringcheck::induction {

// Which way a step can be moved past every move of other threads and of the fabric, with no run lost.
enum class Mover : uint8_t { kBoth, kLater, kEarlier, kNeither };

// One way in which the step can go. It leaves what the step gives in the Results.
struct Alternative {
  Command command;
  Mover mover = Mover::kNeither;
  bool promises = false;  // It is a test, after which its thread's `poll` or `recv` of that end cannot wait.
};

using Alternatives = std::vector<Alternative>;

// Between them they have every way in which the program can take the step.
Alternatives rule_of(const Counters& counters, const Action& action);

// memory_rules.cc
Alternatives load_rule(const Counters& counters, const Action& action);
Alternatives store_rule(const Counters& counters, const Action& action);
Alternatives fence_rule(const Counters& counters, const Action& action);
Alternatives cpu_atomic_rule(const Counters& counters, const Action& action);

// requester_rules.cc
Alternatives post_rule(const Counters& counters, const Action& action);
Alternatives poll_rule(const Counters& counters, const Action& action);
Alternatives has_completion_rule(const Counters& counters, const Action& action);
Alternatives has_room_rule(const Counters& counters, const Action& action);

// responder_rules.cc
Alternatives post_recv_rule(const Counters& counters, const Action& action);
Alternatives recv_rule(const Counters& counters, const Action& action);
Alternatives has_notice_rule(const Counters& counters, const Action& action);

// error_rules.cc
Alternatives failed_rule(const Counters& counters, const Action& action);
Alternatives close_rule(const Counters& counters, const Action& action);
Alternatives drained_rule(const Counters& counters, const Action& action);
Alternatives begin_settle_rule(const Counters& counters, const Action& action);
Alternatives finish_settle_rule(const Counters& counters, const Action& action);

// A test's answer, where the condition holds.
inline Command answer(const Counters& counters, bool truth, Formula condition = true) {
  return Command().assume(condition).set(counters.results.value, truth ? 1 : 0);
}

// Whether no other thread takes such a step on the action's end or stream.
inline bool is_alone_in(const Counters& counters, const Action& action, std::initializer_list<Code> codes) {
  return std::ranges::none_of(codes, [&](Code code) {
    return has_other(counters.survey.takers(code, action.picked), action.thread);
  });
}

}  // namespace ringcheck::induction

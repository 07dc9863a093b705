// A rule of the literal fabric: all that the reference checker knows of one kind of step, beside its row in
// language/tables/steps.h. Each *_rules.cc ends in its rules, and code that needs them all asks rule_of().
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "reference/fabric/tracking.h"

namespace ringcheck::rules {

struct Move;

// A step, and the state that it would be taken in.
struct Attempt {
  const EndState& end() const { return state.ends[step.actor]; }
  const QueuePair& queue_pair() const { return program.queue_pair_of(step.actor); }

  const Fabric& fabric;
  const State& state;
  Step step;
  const Program& program = fabric.program();
};

// What a step works on, which fills in the sentence of its row.
struct Subject {
  std::string_view verb;
  uint32_t address = kNone;  // Of the word that it moves.
  int64_t value = 0;
  std::string remark;
  std::string told;  // A sentence in place of the row's.
};

// These follow from the subject that the step's row names.
uint32_t usual_choices(const Attempt& at);
Subject usual_subject(const Attempt& at);
uint32_t usual_request(const Attempt& at, const Tracked& tracked);

struct Rule {
  StepKind kind = StepKind::kThread;
  // No Step::which is enabled from here up. It is asked only if the row has choices.
  uint32_t (*choices)(const Attempt&) = usual_choices;
  // The guard, which gets any Step::which and Step::request that the row allows. An idle end has no step: see
  // the roles in state.h.
  bool (*enabled)(const Attempt&) = nullptr;
  void (*fire)(Move&, Step) = nullptr;

  // The rest serve only to tell a trace.
  Subject (*subject)(const Attempt&) = usual_subject;
  uint32_t (*request)(const Attempt&, const Tracked&) = usual_request;  // Its number, or kNone.
  void (*track)(Tracking&) = [](Tracking&) {};
  // In place of that, if the step of an end ends the run.
  void (*track_violation)(Tracking&) = [](Tracking&) {};
};

const Rule& rule_of(StepKind kind);

extern const std::span<const Rule> kThreadRules, kRequestRules, kNoticeRules, kReceiveRules, kFaultRules,
    kFailedRules, kResetRules, kStrayRules, kRegionRules, kDeviceRules, kSrdRules, kUdRules, kCrashRules;

}  // namespace ringcheck::rules

// What holds of a state by itself: expressions, `done`, `quiet`, properties, and the bounds that make steps
// wait.
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "language/crashes.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

using rules::Wait;

class StateEnvironment final : public Environment {
 public:
  StateEnvironment(const Fabric& fabric, const State& state, uint32_t thread, Observer* observer)
      : fabric_(fabric), state_(state), thread_(thread), observer_(observer) {}
  int64_t variable(uint32_t variable, uint32_t element) const override {
    return state_.threads[thread_].variables[fabric_.offset_of(thread_, variable) + element];
  }
  int64_t word(uint32_t address) const override { return state_.memory[address]; }
  void took_remainder(const Expr& remainder, int64_t a, int64_t b) const override {
    if (observer_ != nullptr) observer_->took_remainder(remainder, a, b);
  }

 private:
  const Fabric& fabric_;
  const State& state_;
  uint32_t thread_;
  Observer* observer_;
};

// Notes the words that a property reads.
class WordsRead final : public Environment {
 public:
  WordsRead(const Fabric& fabric, const State& state) : fabric_(fabric), state_(state) {}
  int64_t variable(uint32_t /*variable*/, uint32_t /*element*/) const override {
    die("a property reads a variable");
  }
  int64_t word(uint32_t address) const override {
    const std::string text = word_is(fabric_, address, state_.memory[address]);
    if (texts.size() < kMaxWordsShown && std::ranges::count(texts, text) == 0) {
      texts.push_back(text);
    }
    return state_.memory[address];
  }

  mutable std::vector<std::string> texts;

 private:
  static constexpr size_t kMaxWordsShown = 8;
  const Fabric& fabric_;
  const State& state_;
};

std::optional<Violation> first_broken(const Fabric& fabric, const State& state,
                                      const std::vector<Property>& properties, ViolationKind kind) {
  for (const Property& property : properties) {
    const Evaluation result = rules::evaluate_in(fabric, state, kNone, property.holds);
    if (result.failure) {
      return Violation{ViolationKind::kRange, result.failure->message, result.failure->where};
    }
    if (result.value == 0) {
      const WordsRead words(fabric, state);
      evaluate(fabric.program(), property.holds, words);
      return Violation{
          kind,
          fmt::format("`{}` is false{}{}", statement_at(fabric.program().variant, property.where),
                      words.texts.empty() ? "" : ", with ", fmt::join(words.texts, ", ")),
          property.where};
    }
  }
  return std::nullopt;
}

bool has_crashed(const Program& program, const State& state) {
  return std::ranges::any_of(program.arrays, [&](const Array& array) {
    return array.is_crash_mark && state.memory[array.first] != 0;
  });
}

bool is_met(const Fabric& fabric, const State& state, const ProgressGoal& goal) {
  const Program& program = fabric.program();
  if (goal.stream != kNone)
    return state.streams[goal.stream].delivered == program.streams[goal.stream].messages;
  const auto has_ended = [&](uint32_t thread) {
    return fabric.instruction(state, thread).code == Code::kEnd;
  };
  return (goal.is_end || program.old.infers_intent) && std::ranges::all_of(goal.threads, has_ended);
}

void observe_wait(const Program& program, EndId end, Wait wait, Observer& observer) {
  if (wait == Wait::kForStaleRoom || wait == Wait::kForPlacementRoom || wait == Wait::kForNoticeRoom) {
    observer.reached(program.points.full(end / 2, wait == Wait::kForStaleRoom ? Points::kStaleRequests
                                                  : wait == Wait::kForNoticeRoom
                                                      ? program.queue_of_notices_from(end)
                                                      : Points::kPlacementQueue));
  }
}

}  // namespace

Evaluation rules::evaluate_in(const Fabric& fabric, const State& state, uint32_t thread, ExprId expr,
                              Observer* observer) {
  return evaluate(fabric.program(), expr, StateEnvironment(fabric, state, thread, observer));
}

bool Fabric::is_exempt(const State& state, uint32_t exemption) const {
  return exemption != kNone &&
         rules::evaluate_in(*this, state, kNone, program_.exemptions[exemption].holds).value != 0;
}

bool Fabric::owes_goal(const State& state, uint32_t goal) const {
  const ProgressGoal& owed = program_.goals[goal];
  return !is_exempt(state, owed.exemption) && !is_met(*this, state, owed);
}

bool Fabric::owes_nothing(const State& state, bool counts_clocks) const {
  for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
    if (!program_.threads[thread].is_service && (counts_clocks || !program_.threads[thread].is_clock) &&
        instruction(state, thread).code != Code::kEnd &&
        !is_exempt(state, program_.threads[thread].exemption)) {
      return false;
    }
  }
  return std::ranges::equal(state.streams, program_.streams,
                            [&](const StreamState& sofar, const Stream& stream) {
                              return sofar.delivered == stream.messages || is_exempt(state, stream.exemption);
                            });
}

std::optional<Violation> Fabric::broken_invariant(const State& state) const {
  return first_broken(*this, state, program_.invariants, ViolationKind::kInvariant);
}

std::optional<Violation> Fabric::broken_final(const State& state) const {
  return first_broken(*this, state, program_.finals, ViolationKind::kFinal);
}

void Fabric::observe_accept(const State& state, EndId requester, Observer& observer) const {
  observe_wait(program_, requester, rules::accept_wait(*this, state, requester), observer);
  for (uint32_t index = 0; word_places(requester) != 0 && index < state.ends[requester].in_flight.size();
       ++index) {
    observe_wait(program_, requester, rules::overtake_wait(*this, state, requester, index), observer);
  }
}

void Fabric::observe(const State& state, Observer& observer) const {
  const auto is_called_off = [&](const ProgressGoal& goal) {
    return goal.is_watched && !is_met(*this, state, goal);
  };
  if (done(state) && !has_crashed(program_, state) && std::ranges::none_of(program_.goals, is_called_off)) {
    observer.reached(Points::kDone);
  }
  for (const Property& cover : program_.covers) {
    if (rules::evaluate_in(*this, state, kNone, cover.holds).value != 0) {
      observer.reached(cover.point);
    }
  }
  for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
    const Wait wait = rules::thread_wait(*this, state, thread);
    if (wait == Wait::kForStoreRoom) {
      observer.reached(Points::full_stores_of(program_.threads[thread]));
    } else if (wait == Wait::kForSendRoom) {
      observer.reached(program_.points.full(picked(state, thread) / 2, Points::kSendQueue));
    }
  }
  for (EndId end = 0; end < program_.ends(); ++end) {
    observe_accept(state, end, observer);
    if (rules::has_too_many_datagrams(program_, state, end)) {
      observe_wait(program_, end, Wait::kForPlacementRoom, observer);
    }
    for (uint32_t piece = 0; piece < state.ends[end].pieces.size(); ++piece) {
      for (const StepKind kind : {StepKind::kPieceAtResponder, StepKind::kRepeatWord}) {
        observe_wait(program_, end, rules::piece_wait(*this, state, {kind, end, piece}), observer);
      }
    }
    for (uint32_t request = 0; state.ends[end].late_pieces != 0 && request < state.ends[end].requests.size();
         ++request) {
      for (const StepKind kind :
           {StepKind::kTimeOutByLoss, StepKind::kTimeOutByLinkFailure, StepKind::kTimeOutOnFailedPath}) {
        observe_wait(program_, end, rules::time_out_wait(program_, state, {kind, end, request}), observer);
      }
    }
    for (uint32_t index = 0; index < state.ends[end].stale.size(); ++index) {
      observe_wait(program_, end, rules::stale_wait(*this, state, end, index), observer);
    }
    for (uint32_t index = 0; index < state.ends[end].copies.size(); ++index) {
      observe_wait(program_, end, rules::copy_wait(*this, state, end, index), observer);
    }
  }
}

}  // namespace ringcheck

// Under `cpu = arm`, a test such as `has_notice` is a load too. So it can run ahead of earlier loads, even of
// one on which a branch makes it depend. Others can only turn it true, but for a thread that shares the end.
//
// So this pass also takes the test before each load that it can pass, and keeps a false answer until the next
// fence for loads, or until the thread has seen a true one. Meanwhile the test can give that old answer. Each
// such choice can be declined, so the program keeps all its runs. A guard changes nothing and chooses
// nothing, so a test in one gives no old answer, and what the pass does for a guard it does outside.
#include <algorithm>
#include <set>
#include <tuple>

#include "language/flow_graph.h"
#include "language/passes/appender.h"
#include "language/passes/dependent_loads.h"
#include "language/passes/passes.h"
#include "language/passes/surroundings.h"

namespace ringcheck::language {
namespace {

// One question that a thread asks: a kind of test, on one end or one completion queue.
using Question = std::tuple<Code, std::vector<uint32_t>, uint32_t>;

std::vector<Question> questions_of(const Instruction& at) {
  if (!is_test(at.code)) return {};
  if (at.pick.index == kNone) return {{at.code, at.pick.ids, at.pick.completion_queue}};
  std::vector<Question> questions;
  questions.reserve(at.pick.ids.size());
  for (const uint32_t end : at.pick.ids) questions.push_back({at.code, {end}, kNone});
  return questions;
}

class EarlyTest {
 public:
  EarlyTest(Program& program, Thread& thread, Question question)
      : thread_(thread),
        code_(thread.code),
        question_(std::move(question)),
        around_(program, thread),
        out_(program, thread) {}

  void run() {
    const std::vector<bool> is_early = places_to_ask();
    if (std::ranges::count(is_early, true) == 0) return;
    was_false_ = add_flag();
    answer_ = add_flag();
    const std::vector<bool> ends_answer = within_guards([&](const Instruction& at) {
      return orders_tests(at) || (at.in_guard && place_in_pick(at) != kNone);
    });
    // All ways to one place share its question, or each further question would double the code.
    std::vector<Pc> way_to(code_.size());
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      way_to[pc] = pc;
      if (!is_early[pc] || is_inside_guard(pc)) continue;
      out_.resume(way_to[pc] = out_.label());
      ask_early();
      out_.jump(pc);
    }
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      Instruction at = code_[pc];
      for_each_target(at, [&](Pc& target) {
        if (at.code == Code::kRetry || is_inside_guard(target)) return;
        const Pc detour = out_.label();
        out_.resume(detour);
        if (ends_answer[pc]) assign(was_false_, constant(0));
        if (can_be_old(at)) offer_old_answer(at);
        out_.jump(way_to[std::exchange(target, detour)]);
      });
      thread_.code[pc] = std::move(at);
    }
  }

 private:
  uint32_t place_in_pick(const Instruction& at) const {
    const std::vector<Question> asked = questions_of(at);
    const auto found = std::ranges::find(asked, question_);
    return found == asked.end() ? kNone : static_cast<uint32_t>(found - asked.begin());
  }
  bool can_be_old(const Instruction& at) const {
    return !at.in_guard && at.variable != kNone && place_in_pick(at) != kNone;
  }
  bool orders_tests(const Instruction& at) const {
    return at.code != Code::kRetry && at.text != kDependency && around_.orders_loads(at);
  }
  bool is_inside_guard(Pc pc) const { return code_[pc].in_guard && code_[pc].code != Code::kAwait; }

  // By pc: it `matches`, or comes behind one that does in the same try of a guard.
  std::vector<bool> within_guards(const auto& matches) const {
    std::vector<bool> found(code_.size());
    std::vector<Pc> work;
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      if (matches(code_[pc])) work.push_back(pc);
    }
    while (!work.empty()) {
      const Pc pc = work.back();
      work.pop_back();
      if (found[pc]) continue;
      found[pc] = true;
      for_each_target(code_[pc], [&](Pc next) {
        if (code_[pc].in_guard && is_inside_guard(next)) work.push_back(next);
      });
    }
    return found;
  }

  // The loads that the test can pass, and the starts of the guards that have one.
  std::vector<bool> places_to_ask() {
    const auto is_goal = [&](const Instruction& at) { return can_be_old(at); };
    const std::vector<bool> test_follows =
        goal_follows(thread_, is_goal, [&](const Instruction& at) { return !orders_tests(at); });
    if (const auto test = std::ranges::find_if(thread_.code, is_goal); test != thread_.code.end()) {
      where_ = test->where;
    }
    const std::vector<std::vector<Pc>> before = predecessors(thread_);
    std::vector<bool> places(code_.size());
    std::vector<Pc> work;
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      if (test_follows[pc] && around_.can_be_late(code_[pc])) work.push_back(pc);
    }
    while (!work.empty()) {
      const Pc pc = work.back();
      work.pop_back();
      if (!places[pc] && is_inside_guard(pc)) work.insert(work.end(), before[pc].begin(), before[pc].end());
      places[pc] = true;
    }
    return places;
  }

  uint32_t add_flag() {
    thread_.variables.push_back({"", {0, 1}});
    return static_cast<uint32_t>(thread_.variables.size() - 1);
  }
  ExprId constant(int64_t value) { return out_.constant(value, where_); }
  ExprId value_of(uint32_t variable) {
    return out_.add({.op = Op::kVar, .value = variable, .where = where_});
  }
  ExprId negated(ExprId value) { return out_.add({.op = Op::kNot, .a = value, .where = where_}); }
  void assign(uint32_t variable, ExprId value) {
    out_.emit({.code = Code::kAssign, .where = where_, .variable = variable, .value = value});
  }
  void go_on_if(ExprId condition, Pc otherwise) {
    const Pc then = out_.label();
    out_.branch(condition, then, otherwise, where_);
    out_.resume(then);
  }

  void ask_early() {
    const auto& [code, ends, completion_queue] = question_;
    const Pc done = out_.label();
    go_on_if(negated(value_of(was_false_)), done);
    out_.emit({.code = code, .where = where_, .variable = answer_, .pick = {ends, kNone, completion_queue}});
    assign(was_false_, negated(value_of(answer_)));
    out_.jump(done);
    out_.resume(done);
  }

  void offer_old_answer(const Instruction& test) {
    const Pc done = out_.label();
    if (test.pick.index != kNone) {
      go_on_if(out_.add({.op = Op::kEq,
                         .a = out_.renamed(test.pick.index, {}),
                         .b = constant(place_in_pick(test)),
                         .where = where_}),
               done);
    }
    go_on_if(value_of(was_false_), done);
    go_on_if(value_of(test.variable), done);
    const Pc keeps = out_.label();
    const Pc renews = out_.label();
    out_.either("takes the test's earlier answer, false", keeps, renews, test.where, true);
    for (const auto& [start, variable] : {std::pair(keeps, test.variable), std::pair(renews, was_false_)}) {
      out_.resume(start);
      assign(variable, constant(0));
      out_.jump(done);
    }
    out_.resume(done);
  }

  Thread& thread_;
  const std::vector<Instruction> code_;  // As it was.
  const Question question_;
  const Surroundings around_;
  Appender out_;
  Location where_;
  uint32_t was_false_ = kNone;
  uint32_t answer_ = kNone;
};

// The pass works between instructions, so the first needs one before it.
void start_with_jump(Thread& thread) {
  for (Instruction& at : thread.code) {
    for_each_target(at, [](Pc& target) { ++target; });
  }
  thread.code.insert(thread.code.begin(), {.code = Code::kJump, .next = 1});
}

}  // namespace

void let_tests_pass_loads(Program& program) {
  for (Thread& thread : program.threads) {
    std::set<Question> questions;
    for (const Instruction& at : thread.code) {
      for (const Question& question : questions_of(at)) questions.insert(question);
    }
    for (const Question& question : questions) {
      start_with_jump(thread);
      EarlyTest(program, thread, question).run();
      simplify_flow(program, thread);  // Or the next would give each empty detour one of its own.
    }
  }
}

}  // namespace ringcheck::language

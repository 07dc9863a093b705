// A guard changes nothing, so it is evaluated afresh on the hang's state, noting all that it reads. A loop
// with no guard is run for one round on the fabric.
#include "reference/trace/guards.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "language/evaluate.h"
#include "language/frontend.h"
#include "language/syntax/lexer.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"
#include "reference/fabric/sample_steps.h"
#include "reference/stuck/fault_free.h"
#include "reference/trace/step_words.h"

namespace ringcheck {
namespace {

constexpr size_t kMostThreadsTold = 8;
constexpr size_t kMostItemsTold = 8;  // Guards of a thread, and values of a guard.
constexpr size_t kMostConditionBytes = 120;
constexpr uint32_t kMostGuardInstructions = 100'000;
constexpr uint32_t kMostStepsOfRound = 200;

using language::Token;

void add_once(std::vector<std::string>& items, std::string item) {
  if (std::ranges::count(items, item) == 0) {
    items.push_back(std::move(item));
  }
}

std::string first_few(const std::vector<std::string>& items, std::string_view separator) {
  const size_t shown = std::min(items.size(), kMostItemsTold);
  return fmt::format(
      "{}{}", fmt::join(items.begin(), items.begin() + shown, separator),
      shown < items.size() ? fmt::format("{}and {} more", separator, items.size() - shown) : "");
}

std::string variable_is(const Program& program, const Variable& variable, uint32_t element, int64_t value) {
  return fmt::format("{}{} = {}", variable.name, variable.size == 1 ? "" : fmt::format("[{}]", element),
                     value_text(program, variable.type.notation, value));
}

// What stands between the parenthesis `open` and its match, on one line.
std::string parenthesized(std::vector<Token>::const_iterator open) {
  std::string text;
  int depth = 1;
  for (auto token = open + 1; token->kind != Token::kEnd; ++token) {
    depth += static_cast<int>(token->text == "(") - static_cast<int>(token->text == ")");
    if (depth == 0 || text.size() > kMostConditionBytes) {
      return depth == 0 ? text : text + " ...";
    }
    const Token& last = token[-1];
    const bool touches =
        last.where.line == token->where.line && last.where.column + last.columns == token->where.column;
    text += (text.empty() || touches ? "" : " ") + token->text;
  }
  return text;
}

// The text of an await's condition, or of each guard of a `choose`.
std::vector<std::string> conditions_of(const Variant& variant, const Instruction& start) {
  const std::vector<Token> tokens =
      language::tokenize(variant.files[start.where.file].text, start.where.file);
  std::vector<std::string> conditions;
  auto token = std::ranges::find_if(tokens, [&](const Token& candidate) {
    return candidate.where.line == start.where.line && candidate.where.column == start.where.column;
  });
  for (int depth = 0; token != tokens.end() && token->kind != Token::kEnd; ++token) {
    if (token->kind == Token::kSymbol) {
      depth += static_cast<int>(token->text == "{") - static_cast<int>(token->text == "}");
      if (token->text == "}" && depth == 0) {
        break;
      }
    } else if (token->kind == Token::kWord && token[1].text == "(") {
      if (start.code == Code::kAwait) {
        return {parenthesized(token + 1)};
      }
      if (depth == 1 && token->text == "when") {
        conditions.push_back(parenthesized(token + 1));
      }
    }
  }
  return conditions;
}

// The kAwait or kChoose whose guard the instruction is part of, or kNone.
Pc start_of_guard(const Thread& thread, Pc pc) {
  if (thread.code[pc].code == Code::kAwait || thread.code[pc].code == Code::kChoose) {
    return pc;
  }
  std::set<Pc> seen;
  for (std::vector<Pc> work = {pc}; !work.empty();) {
    const Pc next = work.back();
    work.pop_back();
    if (next != kNone && thread.code[next].in_guard && seen.insert(next).second) {
      if (thread.code[next].code == Code::kRetry) {
        return thread.code[next].next;
      }
      work.insert(work.end(), {thread.code[next].next, thread.code[next].other});
    }
  }
  return kNone;
}

// One evaluation of one guard.
class GuardProbe final : public Environment {
 public:
  GuardProbe(const Fabric& fabric, State state, uint32_t thread)
      : fabric_(fabric),
        state_(std::move(state)),
        index_(thread),
        thread_(fabric.program().threads[thread]) {}

  bool is_false(Pc pc) {
    for (uint32_t count = 0; count < kMostGuardInstructions && pc != kNone && !failed_; ++count) {
      const Instruction& at = thread_.code[pc];
      if (at.code == Code::kRetry || (!at.in_guard && at.code != Code::kJump && at.code != Code::kReach)) {
        return at.code == Code::kRetry;
      }
      state_.threads[index_].pc = pc;
      pc = run(at);
    }
    return false;
  }

  const std::vector<std::string>& values() const { return values_; }
  const std::set<uint32_t>& words() const { return words_; }

  int64_t variable(uint32_t variable, uint32_t element) const override {
    const int64_t value = state_.threads[index_].variables[fabric_.offset_of(index_, variable) + element];
    if (!thread_.variables[variable].name.empty() && !own_.contains(variable)) {
      add_once(values_, variable_is(fabric_.program(), thread_.variables[variable], element, value));
    }
    return value;
  }
  int64_t word(uint32_t address) const override { return state_.memory[address]; }

 private:
  int64_t value(ExprId expr) {
    const Evaluation result = expr == kNone ? Evaluation() : evaluate(fabric_.program(), expr, *this);
    failed_ = failed_ || result.failure.has_value();
    return result.value;
  }

  void set(uint32_t variable, int64_t element, int64_t value) {
    if (variable != kNone) {
      own_.insert(variable);
      state_.threads[index_].variables[fabric_.offset_of(index_, variable) + element] = value;
    }
  }

  Pc run(const Instruction& at) {
    if (at.code == Code::kBranch) {
      return value(at.value) != 0 ? at.next : at.other;
    }
    if (at.code == Code::kAssign) {
      const int64_t assigned = value(at.value);
      for (uint32_t element = 0; element < (at.index == kNone ? thread_.variables[at.variable].size : 1);
           ++element) {
        set(at.variable, element + value(at.index), assigned);
      }
    } else if (at.code == Code::kEvaluate) {
      value(at.value);
    } else if (at.code == Code::kLoad) {
      const uint32_t address = fabric_.program().arrays[at.word.array].first + value(at.word.index);
      add_once(values_, word_is(fabric_, address, word(address)));
      words_.insert(address);
      set(at.variable, 0, word(address));
    } else if (at.code == Code::kQuiet) {
      set(at.variable, 0, 1);  // As a hang is.
    } else if (is_test(at.code) || at.code == Code::kHasEvent || at.code == Code::kExpired) {
      test(at);
    } else if (is_step(at.code)) {
      return kNone;
    }
    return at.next;
  }

  void test(const Instruction& at) {
    value(at.pick.index);
    const std::string call = fmt::format("{}({}{})", kInstructions[at.code].name,
                                         is_on_timer(at.code) ? fabric_.program().timers[at.number].name
                                                              : operand_name(fabric_, state_, index_),
                                         at.code == Code::kHasEvent && at.number != 0 ? ", notices" : "");
    Effects effects;
    State after = state_;
    fabric_.apply(after, {StepKind::kThread, index_}, &effects);
    add_once(values_, fmt::format("{} = {}", call, effects.result != 0));
    set(at.variable, 0, effects.result);
  }

  const Fabric& fabric_;
  State state_;
  uint32_t index_;
  const Thread& thread_;
  std::set<uint32_t> own_;  // The variables that the guard itself has set.
  mutable std::vector<std::string> values_;
  std::set<uint32_t> words_;
  bool failed_ = false;
};

std::string about_guards(const Fabric& fabric, const State& state, uint32_t thread, const Instruction& start,
                         std::set<uint32_t>& words) {
  const std::vector<Pc> arms = start.code == Code::kAwait ? std::vector{start.next} : start.arms;
  const std::vector<std::string> conditions = conditions_of(fabric.program().variant, start);
  std::vector<std::string> clauses;
  for (size_t arm = 0; arm < arms.size(); ++arm) {
    if (GuardProbe probe(fabric, state, thread); probe.is_false(arms[arm])) {
      words.insert(probe.words().begin(), probe.words().end());
      const bool quoted = conditions.size() == arms.size();
      const std::string values = first_few(probe.values(), ", ");
      const bool adds = !values.empty() && !(quoted && values == conditions[arm] + " = false");
      clauses.push_back(fmt::format("{} is false{}{}",
                                    quoted ? "`" + conditions[arm] + "`" : fmt::format("arm {}", arm + 1),
                                    adds ? ", with " : "", adds ? values : ""));
    }
  }
  return clauses.empty()
             ? ""
             : fmt::format("For {}, {}.", fabric.program().threads[thread].name, first_few(clauses, "; "));
}

// Empty unless the thread comes back to where it is with the same variables, having loaded something.
std::string about_loop(const Fabric& fabric, const State& start, uint32_t thread, std::set<uint32_t>& words) {
  const Thread& declared = fabric.program().threads[thread];
  const ThreadState& self = start.threads[thread];
  std::vector<std::string> loads;
  State state = without_faults(fabric.program(), start);
  std::mt19937_64 random(thread);
  for (uint32_t count = 0; count < kMostStepsOfRound; ++count) {
    std::vector<Step> steps = sample_steps(fabric, state, random);
    std::erase_if(steps, [&](Step step) { return is_of_thread(step.kind) && step.actor != thread; });
    if (steps.empty()) {
      break;
    }
    const Step step = steps.back();  // The fabric's steps come first.
    const Instruction& at = fabric.instruction(state, thread);
    const bool loading = step.kind == StepKind::kThread && at.code == Code::kLoad;
    const uint32_t address = loading ? fabric.address(state, thread, at.word) : kNone;
    Effects effects;
    if (!fabric.apply(state, step, &effects).ok()) {
      break;
    }
    if (loading) {
      words.insert(address);
      add_once(loads, word_is(fabric, address, effects.result));
    }
    if (step.kind == StepKind::kThread && !loads.empty() && state.threads[thread].pc == self.pc &&
        state.threads[thread].variables == self.variables) {
      std::vector<std::string> values;
      for (uint32_t index = 0; index < declared.variables.size(); ++index) {
        const Variable& variable = declared.variables[index];
        if (!variable.name.empty() && variable.size == 1 && fabric.liveness().live(thread, self.pc, index)) {
          add_once(values, variable_is(fabric.program(), variable, 0,
                                       self.variables[fabric.offset_of(thread, index)]));
        }
      }
      return fmt::format("{} goes round its loop loading {}{}{}.", declared.name, first_few(loads, ", "),
                         values.empty() ? "" : ", with ", first_few(values, ", "));
    }
  }
  return "";
}

}  // namespace

FalseGuards false_guards(const Fabric& fabric, const State& state) {
  FalseGuards found;
  const std::vector<Thread>& threads = fabric.program().threads;
  for (const bool services : {false, true}) {
    for (uint32_t index = 0; index < threads.size() && found.sentences.size() < kMostThreadsTold; ++index) {
      if (threads[index].is_service != services || threads[index].is_clock) {
        continue;
      }
      const Pc start = start_of_guard(threads[index], state.threads[index].pc);
      std::string sentence =
          start == kNone ? about_loop(fabric, state, index, found.words)
                         : about_guards(fabric, state, index, threads[index].code[start], found.words);
      if (!sentence.empty()) {
        found.sentences.push_back(std::move(sentence));
      }
    }
  }
  return found;
}

}  // namespace ringcheck

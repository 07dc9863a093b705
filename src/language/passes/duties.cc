// The rule: each process must end, each stream must be delivered, and each goal that a `progress` names must
// stay within reach. These are the *duties*. A quiet state is stuck if one of them is still open there, and
// no run without faults can serve it. Only an `exempt` that holds in that very state lifts a duty, except
// that a crash ends its host's processes. So a shutdown that is still to come rescues nothing, and the end of
// a thread neither serves its goals nor lifts them.
//
// What the searches may do depends on what the condition reads:
//
// - Only constants. Then the process is a service, the goal is left out, or the stream is never owed. Nor is
//   a goal that an `abort` names.
// - Crashes too. No run that judges `stuck` has one, so a state that is stuck stays so. It is then enough to
//   ask for any delivery or end while one is owed, since those run out, and for each goal after that. And a
//   reduction may pass over a quiet state if it asks of a later one.
// - A word. The duty is *watched*: a later state may be exempt, so it has a search of its own in each quiet
//   state, for which a process or a stream gets a goal. The search must then ask of an *image* of each quiet
//   state: one with the same words, in which what was out of reach still is. It does that for a `final`
//   already. So each thread may pause, as a service does there, and the eager steps that are left change no
//   word and keep a quiet state quiet. Pulled steps give every quiet successor, with each race in each order,
//   and those words are never dead. All that waits for a later state to show a hang is off: sure steps and
//   what rests on them, due deliveries, deferred polls and finite runs. Under `cpu = arm` an image can have
//   more old values, so there no step of a thread is eager or pulled.
//
// An end that a run can put off also lets a stuck state lead to one that is not, whose fair runs are all cut.
// merge/hang_graph.h has that rule. So each duty gets a goal there, and is asked for by itself in each state
// whose tally allows such an end. A proof that counts on no cut need not do that: if it is hopeful, the
// later state leaves it undecided, and if all runs are finite, the hang is a deadlock. Levels must, or the
// hang would seem deeper than it is.
#include <map>
#include <set>

#include "language/evaluate.h"
#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/passes/passes.h"
#include "language/signals.h"
#include "language/syntax/diagnostics.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Only a goal's statements say that it exists.
using GoalKey = std::pair<std::string, uint32_t>;  // Its name, or else its thread.

GoalKey key_of(const Instruction& progress, uint32_t thread) {
  return {progress.text, progress.text.empty() ? thread : kNone};
}

struct Duty {
  std::string_view kind;  // As an `exempt` can name it.
  std::string name;
  uint32_t index = 0;  // Of a stream or a thread.
  GoalKey key;         // Of a goal.
  bool is_lifted = false;
  Property exemption;  // Of all its other lines.

  std::string in_words() const { return fmt::format("{} {}", kind, name); }
};

// An arm with an empty range names only the start of its goals, as `lane[`. If other code has such a goal,
// the range has only left some indexes out. Otherwise the whole array is owed, as one goal that nothing
// serves.
void complete_names_of_goals(Program& program) {
  std::set<std::string> whole;
  std::vector<Instruction*> begun;
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code != Code::kProgress) continue;
      const bool is_own = at.text.empty() && !program.old.threads_own_their_goals;
      at.text.ends_with('[') ? begun.push_back(&at) : void(whole.insert(is_own ? thread.name : at.text));
    }
  }
  for (Instruction* at : begun) {
    const auto other = whole.lower_bound(at->text);
    at->text = other != whole.end() && other->starts_with(at->text) ? *other
                                                                    : at->text.substr(0, at->text.size() - 1);
  }
}

// The goals that statements of that kind name.
std::set<std::string> goals_named_by(const Program& program, Code code) {
  std::set<std::string> names;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == code) names.insert(at.text);
    }
  }
  return names;
}

// A plain `progress` serves the goal with its thread's name, which others can name too.
void name_goals_of_threads(Program& program) {
  std::set<std::string> names = goals_named_by(program, Code::kProgress);
  names.merge(goals_named_by(program, Code::kAbort));
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code == Code::kProgress && at.text.empty() && names.contains(thread.name)) at.text = thread.name;
    }
  }
}

std::vector<Duty> duties_of(const Program& program) {
  std::vector<Duty> duties;
  std::set<GoalKey> goals;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    if (!thread.is_service && !thread.is_clock) duties.push_back({"process", thread.name, id});
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kProgress && goals.insert(key_of(at, id)).second)
        duties.push_back({"goal", at.text.empty() ? thread.name : at.text, id, key_of(at, id)});
    }
  }
  for (uint32_t id = 0; id < program.streams.size(); ++id)
    duties.push_back({"stream", program.streams[id].name, id});
  return duties;
}

// The name of an array stands for all of it.
std::vector<Duty*> duties_named(const std::string& name, const Declaration& line, std::vector<Duty>& duties) {
  std::vector<Duty*> found;
  for (Duty& duty : duties) {
    if ((line.name.text.empty() || duty.kind == line.name.text) &&
        (duty.name == name || duty.name.starts_with(name + "[")))
      found.push_back(&duty);
  }
  const Location where = line.threads[0].where;
  if (found.empty()) {
    std::vector<std::string> names;
    std::ranges::transform(duties, std::back_inserter(names), &Duty::name);
    std::erase(names, name);
    refuse(where, "no {} is called '{}'{}",
           line.name.text.empty() ? "goal, stream or process" : line.name.text, name,
           suggestion(name, names));
  }
  for (const Duty* other : found) {
    if (other->kind != found[0]->kind) {
      refuse(where, "'{0}' is both a {1} and a {2}; write `exempt {1} {0}` or `exempt {2} {0}`", name,
             found[0]->kind, other->kind);
    }
  }
  return found;
}

bool reads_a_word(const Program& program, ExprId id) {
  bool reads = false;
  for_each_part(program, id, [&](const Expr& part) {
    reads |= part.op == Op::kWord && !program.arrays[part.value].is_crash_mark;
  });
  return reads;
}

void exempt(ProgramBuilder& builder, const Declaration& line, const Scope& scope, const std::string& name,
            std::vector<Duty>& duties) {
  Program& program = builder.program;
  const ExprId holds = line.value ? Lowering::lower_property(builder, *line.value, scope) : kNone;
  const std::optional<int64_t> known =
      line.value ? known_value(program, holds, [](uint32_t) { return std::nullopt; }) : 1;
  if (!known && !builder.length.name.empty()) {
    refuse(line.where, "{} cannot be 'any', because this 'exempt' depends on it or on the state",
           builder.length.name);
  }
  for (Duty* duty : duties_named(name, line, duties)) {
    builder.spend_term(line.where);
    if (known == 0) continue;
    program.exempted.push_back({duty->in_words(), known ? Location() : line.where});
    duty->is_lifted |= known.has_value();
    if (known) continue;
    if (duty->exemption.holds != kNone) {
      refuse(line.where, "the 'exempt' on line {} also has a condition for {}; join the two with `||`",
             duty->exemption.where.line, duty->in_words());
    }
    duty->exemption = {holds, line.where};
  }
}

void read_line(ProgramBuilder& builder, const Declaration& line, std::vector<Duty>& duties) {
  const Node& named = line.threads[0];
  std::string name = named.name.text;
  for (const Node& index : named.children)
    name += fmt::format("[{}]", builder.constant(index, builder.globals));
  if (!line.count) return exempt(builder, line, builder.globals, name, duties);
  const int64_t count = builder.bounded(*line.count, builder.globals, "the count", 0, Unrolled::kMost);
  for (int64_t i = 0; i < count; ++i) {
    Scope scope(&builder.globals);
    scope.declare(line.index, {.value = i});
    exempt(builder, line, scope, fmt::format("{}[{}]", name, i), duties);
  }
}

uint32_t add_goal(Program& program, ProgressGoal goal) {
  goal.point = program.points.count++;
  program.goals.push_back(std::move(goal));
  return program.goals.size() - 1;
}

std::vector<uint32_t> deliverers_of(const Program& program, uint32_t stream) {
  std::vector<uint32_t> threads;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (std::ranges::any_of(program.threads[id].code, [&](const Instruction& at) {
          return is_on_stream(at.code) && std::ranges::count(at.pick.ids, stream) != 0;
        }))
      threads.push_back(id);
  }
  return threads;
}

class FirstMemory final : public Environment {
 public:
  explicit FirstMemory(const Program& program) : program_(program) {}
  int64_t variable(uint32_t /*variable*/, uint32_t /*element*/) const override { return 0; }
  int64_t word(uint32_t address) const override {
    return std::prev(std::ranges::upper_bound(program_.arrays, address, {}, &Array::first))->initial;
  }

 private:
  const Program& program_;
};

// A condition that is the wrong way round may hold in every state. So if it holds in the first, the result
// tells whether the duty is ever owed.
void cover_debt(Program& program, const Duty& duty) {
  const auto [holds, where, unused] = duty.exemption;
  if (duty.is_lifted || evaluate(program, holds, FirstMemory(program)).value == 0) return;
  program.exprs.push_back({.op = Op::kNot, .a = holds, .range = {0, 1}, .where = where});
  program.covers.push_back({static_cast<ExprId>(program.exprs.size() - 1), where, program.points.count});
  program.points.goals.push_back({program.points.count++, duty.in_words() + " is owed"});
}

// Gives its index in Program::goals, or kNone if it needs none.
uint32_t settle(Program& program, Duty& duty) {
  const auto is_given_up = [&] {
    return duty.kind == "goal" && !program.old.lifted_goals_vanish &&
           goals_named_by(program, Code::kAbort).contains(duty.name);
  };
  if (duty.is_lifted && (duty.kind == "stream" || is_given_up())) {
    program.exprs.push_back({.value = 1, .range = {1, 1}});
    duty.exemption.holds = program.exprs.size() - 1;
  } else if (duty.is_lifted) {
    if (duty.kind == "process") program.threads[duty.index].is_service = true;
    return kNone;
  }
  ProgressGoal goal{.name = duty.kind == "goal" ? duty.key.first : duty.name};
  if (duty.exemption.holds != kNone) {
    goal.exemption = program.exemptions.size();
    goal.is_watched = reads_a_word(program, duty.exemption.holds);
    program.exemptions.push_back(duty.exemption);
    cover_debt(program, duty);
  }
  if (duty.kind == "stream") {
    program.streams[duty.index].exemption = goal.exemption;
    goal.stream = duty.index;
    goal.threads = deliverers_of(program, duty.index);
  } else if (duty.kind == "process") {
    program.threads[duty.index].exemption = goal.exemption;
    goal.is_end = true;
    goal.threads = {duty.index};
  }
  return duty.kind == "goal" || goal.is_watched ? add_goal(program, std::move(goal)) : kNone;
}

}  // namespace

void find_duties(ProgramBuilder& builder, const std::vector<Declaration>& declarations) {
  Program& program = builder.program;
  complete_names_of_goals(program);
  if (!program.old.threads_own_their_goals) name_goals_of_threads(program);
  std::vector<Duty> duties = duties_of(program);
  for (const Declaration& line : declarations) {
    if (line.kind == Declaration::kExempt) read_line(builder, line, duties);
  }
  std::map<GoalKey, uint32_t> numbers;
  for (Duty& duty : duties) {
    const uint32_t number = settle(program, duty);
    if (duty.kind == "goal") numbers[duty.key] = number;
  }
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    for (Instruction& at : thread.code) {
      if (at.code != Code::kProgress && (at.code != Code::kAbort || at.text.empty())) continue;
      const auto found = numbers.find(key_of(at, id));
      if (found == numbers.end() && switched_on(program, thread)[&at - thread.code.data()])
        refuse(at.where, "this 'abort' gives up the goal '{0}', but no thread has `progress({0});`", at.text);
      at.number = found == numbers.end() ? kNone : found->second;
      if (at.number == kNone) {
        at.text.clear();
      } else if (std::vector<uint32_t>& threads = program.goals[at.number].threads;
                 at.code == Code::kProgress && (threads.empty() || threads.back() != id)) {
        threads.push_back(id);
      }
    }
  }
}

void ask_for_each_duty(Program& program) {
  if (program.old.infers_intent || !has_avoidable_end(program)) return;
  std::vector<ProgressGoal> goals;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (const Thread& thread = program.threads[id]; !thread.is_service && !thread.is_clock)
      goals.push_back({.name = thread.name, .threads = {id}, .exemption = thread.exemption, .is_end = true});
  }
  for (uint32_t id = 0; id < program.streams.size(); ++id) {
    const Stream& stream = program.streams[id];
    if (stream.messages == 0 && stream.sequence == kNone) continue;
    goals.push_back({.name = stream.name,
                     .threads = deliverers_of(program, id),
                     .exemption = stream.exemption,
                     .stream = id});
  }
  if (goals.size() < 2 && !has_clock(program)) return;  // Then any end or delivery is that one.
  for (ProgressGoal& goal : goals) {
    if (goal.exemption == kNone || !reads_a_word(program, program.exemptions[goal.exemption].holds))
      add_goal(program, std::move(goal));
  }
}

void check_exemptions(const Program& program) {
  for (const Property& exemption : program.exemptions) {
    if (program.exprs[exemption.holds].may_fail)
      refuse(exemption.where, "the condition of this 'exempt' could divide by zero or pass a range");
  }
}

}  // namespace ringcheck::language

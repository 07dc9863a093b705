#include "differential/pulled.h"

#include <fmt/ranges.h>

#include <bitset>
#include <deque>
#include <map>
#include <stdexcept>

#include "compiler/expander/way_search.h"
#include "compiler/native_model.h"
#include "compiler/pull/deferred_polls.h"
#include "compiler/pull/outrun_values.h"
#include "merge/alike_atomics.h"

namespace ringcheck {
namespace {

using Words = std::vector<uint64_t>;

// What can be reached: the kinds of violation, and then states of the threads, by their hashes.
constexpr size_t kKindBits = 32;
constexpr size_t kAnyViolation = kKindBits - 1;
using Future = std::bitset<1024>;

// Deferred polls leave out some values of their counters, and of the variables that a count can make dead.
std::set<uint32_t> changed_by_polls(const Plan& plan, uint32_t thread) {
  const Prospects& prospects = plan.dead().threads[thread];
  std::set<uint32_t> changed;
  for (const compiler::PollingArm& arm : compiler::PollingArm::all_of(plan, thread)) {
    changed.insert(arm.counters.begin(), arm.counters.end());
    const Lookup& lookup = prospects.lookups[arm.choose];
    const auto dead = [&](size_t valuation) {
      return prospects.all[lookup.entries[valuation]].dead_variables;
    };
    for (const auto [variable, weight, span] : lookup.digits) {
      for (size_t at = 0; arm.counters.contains(variable) && at < lookup.entries.size(); ++at) {
        std::vector<std::pair<uint32_t, uint32_t>> differing;
        std::ranges::set_symmetric_difference(dead(at), dead(at / weight % span == 0 ? at : at - weight),
                                              std::back_inserter(differing));
        std::ranges::for_each(differing, [&](const auto& element) { changed.insert(element.first); });
      }
    }
  }
  return changed;
}

// The variables that can be outrun, or be copied from a word that is.
std::set<uint32_t> can_be_outrun(const compiler::NativeModel& model, uint32_t thread) {
  std::set<uint32_t> variables;
  std::set<uint32_t> arrays;
  for (const Ticket& ticket : find_tickets(model.plan)) {
    for (const EarlierValue& old : find_old_values(model.plan, ticket)) {
      const auto is_outrun = [&](Pc pc) {
        return (old.variable == kNone || model.plan.liveness.live(thread, pc, old.variable)) &&
               last_outrun(model.plan, ticket, old, pc, INT64_MAX) > old.type.low;
      };
      if (ticket.thread == thread && std::ranges::any_of(model.layout.threads[thread].rests, is_outrun)) {
        old.variable == kNone ? arrays.insert(old.word.array) : variables.insert(old.variable);
      }
    }
  }
  for (const Instruction& at : model.program.threads[thread].code) {
    const bool copies = at.code == Code::kAssign && model.program.exprs[at.value].op == Op::kVar &&
                        variables.contains(model.program.exprs[at.value].value);
    if (at.variable != kNone && (copies || arrays.contains(at.word.array))) {
      variables.insert(at.variable);
    }
  }
  return variables;
}

// Those whose polls are deferred, unless an arm that clashes has a step.
std::vector<uint32_t> deferring_actions(const compiler::NativeModel& model, compiler::DeferredPolls& polls,
                                        const uint64_t* state) {
  std::vector<uint32_t> found;
  for (uint32_t index = 0; index < model.table.actions.size(); ++index) {
    const compiler::Action& action = model.table.actions[index];
    if (polls.has_arm(index) &&
        model.layout.threads[action.actor].rests[model.layout.threads[action.actor].position.read(state)] ==
            action.pc &&
        polls.end_of(index, state, {}) != kNone) {
      found.push_back(index);
    }
  }
  return found;
}

class Futures {
 public:
  Futures(const compiler::NativeModel& model, uint64_t max_states)
      : model_(model),
        max_states_(max_states),
        thread_bits_(model.state_words()),
        counter_bits_(thread_bits_) {
    for (uint32_t id = 0; id < model.layout.threads.size(); ++id) {
      const compiler::ThreadLayout& thread = model.layout.threads[id];
      thread.position.mark(thread_bits_, 0, 0);
      const auto has_any = [&](const std::set<uint32_t>& variables, uint32_t column) {
        return std::ranges::any_of(variables,
                                   [&](uint32_t each) { return thread.scalar_of[each] == column; });
      };
      for (const compiler::PollingArm& arm : compiler::PollingArm::all_of(model.plan, id)) {
        polling_at_.emplace_back(id, &model.program.threads[id].code[arm.choose]);
      }
      const std::set<uint32_t> counters = changed_by_polls(model.plan, id);
      const std::set<uint32_t> outrun = can_be_outrun(model, id);
      for (uint32_t column = 0; column < thread.scalars.size(); ++column) {
        if (!has_any(outrun, column)) {
          thread.scalars[column].mark(has_any(counters, column) ? counter_bits_ : thread_bits_, 0, 0);
        }
      }
    }
    index_of({model.initial_state().begin(), model.initial_state().end()});
  }

  bool is_too_large() const { return states_.size() > max_states_; }

  // Nothing if there are too many states, or a search for progress is undecided.
  std::optional<std::vector<Future>> by(Expander& expander) {
    std::vector<Future> futures;
    std::vector<std::vector<uint32_t>> parents;
    for (uint32_t index = 0; index < states_.size(); ++index) {
      Words record = states_[index];
      Future& future = futures.emplace_back(index < deferred_.size() ? deferred_[index] : label(record));
      expander.begin_levels(false);
      finish_batch(expander, expander.expand(record), [&](const Expansion& part) {
        for (const Finding& finding : part.findings) {
          future.set(static_cast<size_t>(finding.kind)).set(kAnyViolation);
        }
        for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(record)) {
          const uint32_t child = index_of({at, at + std::ssize(record)});
          parents.resize(states_.size());
          parents[child].push_back(index);
        }
      });
      const std::optional<Suspect> suspect = expander.suspect();
      if (is_too_large() || (suspect && !suspect->stuck)) {
        return {};
      }
      if (suspect) {
        future.set(static_cast<size_t>(ViolationKind::kStuck)).set(kAnyViolation);
      }
    }
    parents.resize(states_.size());
    if (owed_.empty()) note_owed(parents, futures);
    pass_back(parents, futures);
    return futures;
  }

  // The part of the first futures that pulled steps must have. They may have the rest.
  const Future& owed(size_t index) const { return owed_[index]; }

  // From now on, a state that small steps have reached also counts as those that its deferred polls lead to,
  // after any steps of the fabric that move no thread.
  void take_deferred_polls() {
    compiler::DeferredPolls polls(model_.pulls);
    const std::unique_ptr<Expander> expander = model_.small_expander();
    std::vector<std::vector<uint32_t>> parents(states_.size());
    for (uint32_t index = 0; index < states_.size() && std::ranges::any_of(counter_bits_, std::identity());
         ++index) {
      Words record = states_[index];
      deferred_.push_back(label(record));
      std::set<StepId> deferring;
      for (const uint32_t each : deferring_actions(model_, polls, record.data())) {
        const compiler::Action& action = model_.table.actions[each];
        deferring.insert(step_id(action.kind, action.actor, action.choice));
      }
      finish_batch(*expander, expander->take_steps(record), [&](const Expansion& part) {
        for (size_t at = 0; at < part.origins.size(); ++at) {
          const auto words = part.records.subspan(at * record.size(), record.size());
          const uint32_t child = indices_.at({words.begin(), words.end()});
          const StepId step = part.origins[at].step;
          if ((kind_of(step) != ActionKind::kThread || deferring.contains(step)) &&
              masked(states_[child], thread_bits_) == masked(states_[index], thread_bits_)) {
            parents[child].push_back(index);
          }
        }
      });
    }
    pass_back(parents, deferred_);
  }

  // The small steps of a shortest run from one state to another, or else to one with that bit of its own.
  std::string run(size_t from, size_t to, size_t bit) const {
    const std::unique_ptr<Expander> expander = model_.small_expander();
    std::map<Words, std::string> runs = {{states_[from], ""}};
    for (std::deque<Words> queue = {states_[from]}; !queue.empty(); queue.pop_front()) {
      Words record = queue.front();
      const std::string& before = runs[record];
      if (to < states_.size() ? record == states_[to] : label(record)[bit]) {
        return before;
      }
      finish_batch(*expander, expander->take_steps(record), [&](const Expansion& part) {
        for (size_t index = 0; index < part.origins.size(); ++index) {
          const auto words = part.records.subspan(index * record.size(), record.size());
          if (runs.try_emplace({words.begin(), words.end()}, before + told(part.origins[index].step, record))
                  .second) {
            queue.emplace_back(words.begin(), words.end());
          }
        }
      });
    }
    return " ?";
  }

 private:
  static ActionKind kind_of(StepId step) { return static_cast<ActionKind>((step >> 56U) - 1); }

  static Words masked(Words state, const Words& bits) {
    std::ranges::transform(state, bits, state.begin(), std::bit_and());
    return state;
  }

  std::string told(StepId step, const Words& from) const {
    const ActionKind kind = kind_of(step);
    const uint32_t actor = step >> 32U & 0xFFFFFFU;
    const std::string choice =
        static_cast<uint32_t>(step) == 0 ? "" : fmt::format("/{}", static_cast<uint32_t>(step));
    if (kind != ActionKind::kThread) {
      return fmt::format(" {}({}{})", kSteps[kind].name, actor, choice);
    }
    const Instruction& at = *rest_of(actor, from).at;
    return fmt::format(" {}:{}@{}{}", model_.program.threads[actor].name, kInstructions[at.code].name,
                       at.where.line, choice);
  }

  const compiler::PullTable::OfPosition& rest_of(uint32_t thread, const Words& state) const {
    return model_.pulls.threads[thread].positions[model_.layout.threads[thread].position.read(state.data())];
  }

  // A proof has placed that credit, so it holds up no acknowledgement or notice there.
  bool waits_behind_a_credit(const compiler::PullTable::OfPosition& rest, const Words& state) const {
    if (!model_.pulls.credits || !rest.eager || !is_on_end(rest.at->code)) return false;
    return std::ranges::any_of(model_.pulls.credits->ends, [&](EndId giver) {
      return model_.layout.directions[giver].placing.read(state.data()) != 0 &&
             std::ranges::any_of(rest.at->pick.ids, [&](EndId end) { return end / 2 == giver / 2; });
    });
  }

  // Nor need a thread wait only for commits that may follow at once.
  bool gated_commits_move_a_thread(Words state) const {
    for (const uint32_t thread : model_.pulls.storers) {
      if (!model_.pulls.gated_commits.can_apply_to(thread)) continue;
      compiler::Stepper stepper(model_.table, state.size(), model_.program.points.count);
      stepper.kernel = &model_.kernel();
      for (Words next = state; model_.layout.threads[thread].stores.read_size(state.data()) != 0;
           state = next) {
        if (stepper.take(model_.pulls.threads[thread].commit.first, 0, state.data(), next.data()) !=
                compiler::kTaken ||
            masked(next, thread_bits_) != masked(state, thread_bits_))
          return true;
      }
    }
    return false;
  }

  void note_owed(const std::vector<std::vector<uint32_t>>& parents, const std::vector<Future>& own) {
    owed_ = own;
    for (size_t index = 0; index < owed_.size(); ++index) {
      if (gated_commits_move_a_thread(states_[index])) owed_[index] &= ~label(states_[index]);
      for (uint32_t thread = 0; thread < model_.layout.threads.size(); ++thread) {
        if (waits_behind_a_credit(rest_of(thread, states_[index]), states_[index]))
          owed_[index] &= ~label(states_[index]);
      }
    }
    pass_back(parents, owed_);
  }

  uint32_t index_of(Words state) {
    const auto [found, is_new] = indices_.try_emplace(state, states_.size());
    if (is_new) {
      states_.push_back(std::move(state));
    }
    return found->second;
  }

  // Pulled steps need not rest where a thread is in the middle of a loop, or of a `settle`, nor where a word
  // holds up its notice, nor where a thread waits because alike atomics have run out of order.
  Future label(const Words& state) const {
    for (uint32_t thread = 0; thread < model_.layout.threads.size(); ++thread) {
      const auto& rest = rest_of(thread, state);
      const auto is_alike = [&](EndId end) {
        return likeness_of_atomics(model_.plan, end) != Likeness::kNoTwo;
      };
      if ((!rest.eager && !rest.loop_head && is_step(rest.at->code)) ||
          (rest.eager && is_on_end(rest.at->code) && std::ranges::any_of(rest.at->pick.ids, is_alike)) ||
          rest.at->code == Code::kFinishSettle ||
          (rest.at->code == Code::kRecv &&
           std::ranges::any_of(model_.plan.directions, &Direction::word_places))) {
        return {};
      }
    }
    const auto bit_of = [](const Words& words) {
      return kKindBits + compiler::StateHash(words).rank % (Future().size() - kKindBits);
    };
    const Words threads = masked(state, thread_bits_);
    // A poll can be deferred past a whole arm, so its count is owed only at its `choose`.
    if (!std::ranges::all_of(polling_at_,
                             [&](const auto& at) { return rest_of(at.first, state).at == at.second; })) {
      return Future().set(bit_of(threads));
    }
    Words with_counters = masked(state, counter_bits_);
    std::ranges::transform(with_counters, threads, with_counters.begin(), std::bit_or());
    return Future().set(bit_of(threads)).set(bit_of(with_counters));
  }

  static void pass_back(const std::vector<std::vector<uint32_t>>& parents, std::vector<Future>& futures) {
    for (bool changed = true; std::exchange(changed, false);) {
      for (size_t child = futures.size(); child-- > 0;) {
        for (const uint32_t parent : parents[child]) {
          const Future joined = futures[parent] | futures[child];
          changed = std::exchange(futures[parent], joined) != joined || changed;
        }
      }
    }
  }

  const compiler::NativeModel& model_;
  uint64_t max_states_;
  Words thread_bits_;  // Without those of the counters.
  Words counter_bits_;
  std::vector<std::pair<uint32_t, const Instruction*>>
      polling_at_;                // The thread and `choose` of each polling arm.
  std::vector<Future> deferred_;  // By state.
  std::vector<Future> owed_;      // Likewise.
  std::vector<Words> states_;
  std::map<Words, uint32_t> indices_;
};

}  // namespace

PulledRules pulled_rules_reached(const Model& model) {
  constexpr size_t kMostRecords = 2000;
  const auto& native = dynamic_cast<const compiler::NativeModel&>(model);
  compiler::DeferredPolls polls(native.pulls);
  compiler::OutrunValues outrun(native.pulls);
  PulledRules reached;
  const std::unique_ptr<Expander> expander = model.small_expander();
  Words first(model.initial_state().begin(), model.initial_state().end());
  std::set<Words> seen;
  for (std::deque<Words> queue = {first};
       !model.initial_violation() && !queue.empty() && seen.size() < kMostRecords; queue.pop_front()) {
    const Words& record = queue.front();
    reached.deferred_polls |= !deferring_actions(native, polls, record.data()).empty();
    reached.outrun_values |= outrun.blank(Words(record).data());
    finish_batch(*expander, expander->take_steps(record), [&](const Expansion& part) {
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(record)) {
        if (const auto [found, is_new] = seen.emplace(at, at + std::ssize(record)); is_new) {
          queue.push_back(*found);
        }
      }
    });
  }
  return reached;
}

Compared compare_futures(const Model& model, uint64_t max_states) {
  if (model.initial_violation()) {
    return Compared::kAll;
  }
  const auto& native = dynamic_cast<const compiler::NativeModel&>(model);
  Futures futures(native, max_states);
  const auto why_not = [&] { return futures.is_too_large() ? Compared::kTooLarge : Compared::kUndecided; };
  const std::optional<std::vector<Future>> small = futures.by(*model.small_expander());
  if (!small) {
    return why_not();
  }
  futures.take_deferred_polls();
  const std::optional<std::vector<Future>> pulled = futures.by(*model.expander());
  for (size_t index = pulled ? small->size() : 0; index-- > 0;) {
    Future differs = (futures.owed(index) & ~(*pulled)[index]) | ((*pulled)[index] & ~(*small)[index]);
    // A step that fails can hide what would have come after it, but for a hang.
    if ((*small)[index][kAnyViolation] && (*pulled)[index][kAnyViolation]) {
      differs &= Future().set(static_cast<size_t>(ViolationKind::kStuck));
    }
    if (differs.any()) {
      size_t bit = 0;
      while (!differs[bit]) {
        ++bit;
      }
      throw std::logic_error(fmt::format(
          "after{}, pulled steps {} {}", futures.run(0, index, 0), (*small)[index][bit] ? "miss" : "add",
          bit < kAnyViolation ? std::string(name_of(static_cast<ViolationKind>(bit)))
                              : "the end of" + futures.run(index, SIZE_MAX, bit)));
    }
  }
  return pulled ? Compared::kAll : why_not();
}

}  // namespace ringcheck

// A permitted `abort` or a false assumption ends its run. That is a way out, unless it is *avoidable*: a fair
// run might put it off for ever. An assumption is avoidable if its thread can loop or wait before it, and an
// `abort` unless it is `fair`. A search that meets one and no progress looks for a fair cycle in all that it
// saw.
//
// The searches:
// - The *hopeful*, with which a job begins. To it, such an `abort` is a reason to begin again. It keeps every
//   reduction.
// - A proof, if no thread can move for ever. To it, such an `abort` is a way out. It keeps every reduction.
// - The *hasty*. To it, such an `abort` is a way out, if no fair cycle shuns it. It keeps pulled and eager
//   steps, but each thread may pause.
// - That of every fair run, if a hasty one is undecided, and beside any avoidable assumption. To it, such an
//   `abort` is the same. It keeps dead values, and eager steps of the fabric.
//
// `src/language/passes/clock.cc` and `picks.cc` have the exceptions beside a timer that is held back.
//
// Eager steps of threads and pulled steps leave out quiet states, on which fairness depends. A search that
// must keep each fair run has only eager steps of the fabric and posts as fences, which move steps between
// one quiet state and the next, and dead values, since a fair set stays so as it grows. A variant with an
// avoidable assumption is always searched so. With only avoidable aborts there are three quicker ways.
//
// A *hopeful* search has every reduction, and asks for a way out that needs no such `abort`. That is the
// usual question of a variant whose threads wait there for ever. If it finds no way and meets no `abort`,
// that is a hang. If it meets one, it is undecided.
//
// A proof takes such an `abort` as a way out if runs are *finite*: without a fault or a delivery, no thread
// can move for ever. A fair set then has no move, so it is a deadlock that can reach no `abort`, and the
// usual question finds it, if later.
//
// A *hasty* search has pulled and eager steps, but each thread may pause, and no poll is deferred. Its
// violations stand, and it misses no hang:
//
// - Those steps only reorder a run, and each loop keeps a step of its own. So if a run can go on for ever
//   from a state, one of eager steps can too.
// - An eager step leaves a quiet state quiet, and a fair run takes each. So for each hang, the search asks of
//   a quiet state on a run that stays in it.
// - That state has the same steps, except that under `cpu = arm` it may have more old values. So a way out
//   counts only if it loads none. If each does, the state is undecided.
// - Its states and moves are real, so a fair set among them is a hang. If there is none and no thread can
//   move for ever, every run ends.
// - A reordered run serves the same goals. So a set that can reach an `abort` without old values, and serves
//   none of the goals that it gives up, hides no hang.
// - Each quiet state of a fair run has a quiet *image* in the reordered run: that state, after the eager
//   steps that are due. Neither run loads old values or keeps a late load waiting for ever, so such steps are
//   taken out of the graph. A set with no quiet state thus hides no fair run.
// - Where threads pause, the eager steps are fences, the wait of `settle`, loads of a thread's own words,
//   `deliver`, and a `poll` whose completions no other thread takes or tests. None changes a word, a notice
//   or an error, so a thread that cannot move in a quiet state cannot move in its image. A set in which it
//   never moves, though it can in each quiet state, thus hides no fair run.
// - That last point fails for a thread that needs room on an end that another polls, uses a declared timer,
//   or can get an old answer to a test under `cpu = arm`, since an eager step can change what it finds. If a
//   thread can move for ever in any set that is left, the state is undecided.
#include "merge/hang_graph.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <set>
#include <utility>

namespace ringcheck {
namespace {

bool polls(const Thread& thread, EndId end) {
  return std::ranges::any_of(thread.code, [&](const Instruction& at) {
    return at.code == Code::kPoll && std::ranges::count(at.pick.ids, end) != 0;
  });
}

// Whether eager steps play no part in what the thread can do in a quiet state, old values aside. Where
// threads pause, others can tell only the room that an eager `poll` makes, and that a thread has come to
// where it leaves a timer. An eager fence can also change the dates of its own thread's old answers.
bool ignores_eager_steps(const Program& program, const Thread& thread) {
  const auto another_polls = [&](EndId end) {
    return std::ranges::any_of(program.threads,
                               [&](const Thread& other) { return &other != &thread && polls(other, end); });
  };
  return std::ranges::none_of(thread.code, [&](const Instruction& at) {
    return is_undeclared(at.code) || is_on_timer(at.code) || is_on_old_answer(at.code) ||
           (needs(at.code, of(Condition::kRoom)) && std::ranges::any_of(at.pick.ids, another_polls));
  });
}

std::vector<bool> quiet_states(const auto& steps, uint32_t states) {
  std::vector<bool> is_quiet(states, true);
  for (const auto& step : steps) {
    if (step.deed.thread == kNone) is_quiet[step.from] = false;
  }
  return is_quiet;
}

void erase_steps(auto& steps, auto& servings, const auto& is_unfair) {
  std::erase_if(servings, [&](const auto& serving) { return is_unfair(serving.step); });
  std::erase_if(steps, is_unfair);
}

using Links = std::vector<std::pair<uint32_t, uint32_t>>;

// By state: it is in `work`, or the links lead to it from there.
std::vector<bool> reached_from(std::vector<uint32_t> work, const Links& links, uint32_t states) {
  std::vector<uint32_t> last_link(states, kNone);
  std::vector<uint32_t> link_before(links.size());  // From the same state.
  for (uint32_t link = 0; link < links.size(); ++link) {
    link_before[link] = std::exchange(last_link[links[link].first], link);
  }
  std::vector<bool> reached(states);
  while (!work.empty()) {
    const uint32_t state = work.back();
    work.pop_back();
    if (!reached[state]) {
      reached[state] = true;
      for (uint32_t link = last_link[state]; link != kNone; link = link_before[link]) {
        work.push_back(links[link].second);
      }
    }
  }
  return reached;
}

}  // namespace

// The millions of values of an `any` often all lead to one state.
void HangGraph::add_step(uint32_t from, uint32_t to, const Deed& deed,
                         std::span<const uint32_t> goals_served) {
  const Arc step{from, to, deed};
  if (steps_.empty() || steps_.back() != step) {
    steps_.push_back(step);
  }
  for (const uint32_t goal : goals_served) {
    const auto latest = std::span(servings_).last(std::min(servings_.size(), goals_served.size()));
    if (std::ranges::count(latest, Serving{step, goal}) == 0) servings_.push_back({step, goal});
  }
}

void HangGraph::add_cut(uint32_t from, uint32_t thread, const Instruction& at) {
  const std::vector<uint32_t>& own_goals = at.own_goals;
  if (at.code == Code::kAbort) aborts_.emplace_back(from, &at);
  cuts_.emplace_back(from, thread);
  if (!own_goals.empty()) states_giving_up_[{thread, own_goals}].push_back(from);
}

Location HangGraph::abort_ahead_of(const std::vector<bool>& hang) const {
  Links links;
  for (const Arc& step : steps_) links.emplace_back(step.from, step.to);
  const uint32_t member = std::ranges::find(hang, true) - hang.begin();
  const std::vector<bool> reached = reached_from({member}, links, hang.size());
  const auto found = std::ranges::find_if(aborts_, [&](const auto& abort) { return reached[abort.first]; });
  return found == aborts_.end() ? Location{} : found->second->where;
}

// By state: the thread can move there, if need be after steps of its own that only try guards.
std::vector<bool> HangGraph::can_move(uint32_t thread, uint32_t states) const {
  std::vector<uint32_t> work;
  Links tries;  // To, and from.
  for (const Arc& step : steps_) {
    if (step.deed.thread == thread) {
      step.deed.moves ? work.push_back(step.from) : tries.push_back({step.to, step.from});
    }
  }
  for (const auto& [state, cutter] : cuts_) {
    if (cutter == thread) {
      work.push_back(state);
    }
  }
  return reached_from(std::move(work), tries, states);
}

std::vector<uint16_t> HangGraph::movers(uint32_t states) const {
  HangGraph fair;
  fair.cuts_ = cuts_;
  uint32_t threads = 0;
  for (const Arc& step : steps_) {
    if (step.deed.thread == kNone || step.deed.lingers || step.deed.loads_old) continue;
    fair.steps_.push_back(step);
    threads = std::max(threads, step.deed.thread + 1);
  }
  std::vector<uint16_t> movers(states);
  for (uint32_t thread = 0; thread < std::min(threads, kMostMovers); ++thread) {
    const std::vector<bool> able = fair.can_move(thread, states);
    for (uint32_t state = 0; state < states; ++state) movers[state] |= able[state] ? 1U << thread : 0;
  }
  return movers;
}

void HangGraph::drop_starving(uint32_t thread, const std::vector<uint32_t>& set_of,
                              const std::vector<bool>& counts, std::vector<bool>& sets) const {
  const std::vector<bool> able = can_move(thread, set_of.size());
  std::vector<bool> starves(sets.size(), true);
  for (uint32_t state = 0; state < set_of.size(); ++state) {
    if (counts[state] && !able[state]) {
      starves[set_of[state]] = false;
    }
  }
  for (const Arc& step : steps_) {
    if (step.deed.thread == thread && step.deed.moves && set_of[step.from] == set_of[step.to]) {
      starves[set_of[step.from]] = false;
    }
  }
  for (uint32_t set = 0; set < sets.size(); ++set) {
    sets[set] = sets[set] && !starves[set];
  }
}

void HangGraph::drop_giving_up(const std::vector<uint32_t>& set_of, std::vector<bool>& sets) const {
  if (states_giving_up_.empty()) return;
  Links back;
  for (const Arc& step : steps_) {
    if (!step.deed.lingers && !step.deed.loads_old) back.emplace_back(step.to, step.from);
  }
  for (const auto& [abort, states] : states_giving_up_) {
    const auto& [thread, goals] = abort;
    std::vector<bool> puts_off(sets.size());
    for (const auto& [step, served] : servings_) {
      const uint32_t set = set_of[step.from];
      if (sets[set] && set == set_of[step.to] && is_among(served, goals)) puts_off[set] = true;
    }
    const std::vector<bool> can_give_up = reached_from(states, back, set_of.size());
    for (uint32_t state = 0; state < set_of.size(); ++state) {
      if (!can_give_up[state]) puts_off[set_of[state]] = true;
    }
    for (uint32_t set = 0; set < sets.size(); ++set) {
      sets[set] = sets[set] && puts_off[set];
    }
  }
}

std::vector<bool> HangGraph::fair_sets(const std::vector<uint32_t>& set_of, uint32_t sets) const {
  const std::vector<bool> is_quiet = quiet_states(steps_, set_of.size());
  std::set<uint32_t> threads;
  for (const Arc& step : steps_) {
    if (step.deed.thread != kNone) threads.insert(step.deed.thread);
  }
  for (const auto& [state, thread] : cuts_) {
    threads.insert(thread);
  }
  std::vector<bool> fair(sets);
  for (uint32_t state = 0; state < set_of.size(); ++state) {
    fair[set_of[state]] = fair[set_of[state]] || is_quiet[state];
  }
  for (const uint32_t thread : threads) {
    drop_starving(thread, set_of, is_quiet, fair);
  }
  drop_giving_up(set_of, fair);
  return fair;
}

// A shutdown has begun once the fabric and the store buffers alone can bring it about.
HangGraph HangGraph::without_shutdowns(uint32_t states) const {
  Links back;
  for (const Arc& step : steps_) {
    if (step.deed.thread == kNone) back.emplace_back(step.to, step.from);
  }
  const std::vector<bool> has_begun = reached_from(exempt_, back, states);
  HangGraph rest = *this;
  rest.exempt_.clear();
  erase_steps(rest.steps_, rest.servings_, [&](const Arc& step) { return has_begun[step.to]; });
  for (uint32_t state = 0; state < states; ++state) {
    if (has_begun[state]) rest.add_step(state, state, {}, {});  // So that it is not quiet.
  }
  return rest;
}

bool HangGraph::are_shut_down(const Program& program, const std::vector<uint32_t>& set_of,
                              const std::vector<bool>& sets) const {
  if (exempt_.empty() || !has_cuts() || program.old.exempt_runs_hang) return false;
  const uint32_t states = set_of.size();
  std::vector<bool> is_owed = quiet_states(steps_, states);
  for (const uint32_t state : exempt_) is_owed[state] = false;
  for (uint32_t state = 0; state < states; ++state) {
    if (is_owed[state] && sets[set_of[state]]) return false;
  }
  return without_shutdowns(states).find_hang(program, states).empty();
}

std::vector<uint32_t> HangGraph::find_sets(uint32_t states) const {
  boost::adjacency_list<> graph(states);
  for (const Arc& step : steps_) {
    boost::add_edge(step.from, step.to, graph);
  }
  std::vector<uint32_t> set_of(states);
  boost::strong_components(graph, set_of.data());
  return set_of;
}

bool HangGraph::may_hide_fair_run(const Program& program, uint32_t states) const {
  const auto stalls = [](const Arc& step) { return step.deed.loads_old || step.deed.lingers; };
  if (std::ranges::any_of(steps_, stalls)) {
    HangGraph settled = *this;
    erase_steps(settled.steps_, settled.servings_, stalls);
    return settled.may_hide_fair_run(program, states);
  }
  if (!exempt_.empty() && without_shutdowns(states).may_hide_fair_run(program, states)) return true;
  const std::vector<uint32_t> set_of = find_sets(states);
  const std::vector<bool> is_quiet = quiet_states(steps_, states);
  std::vector<bool> has_move(std::ranges::max(set_of) + 1);
  for (const Arc& step : steps_) {
    if (step.deed.moves && set_of[step.from] == set_of[step.to]) has_move[set_of[step.from]] = true;
  }
  std::vector<bool> is_endless(has_move.size());
  for (uint32_t state = 0; state < states; ++state) {
    if (is_quiet[state] && has_move[set_of[state]]) is_endless[set_of[state]] = true;
  }
  if (std::ranges::count(is_endless, true) == 0) return false;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (ignores_eager_steps(program, program.threads[thread]))
      drop_starving(thread, set_of, is_quiet, is_endless);
  }
  drop_giving_up(set_of, is_endless);
  return std::ranges::count(is_endless, true) != 0;
}

std::vector<bool> HangGraph::find_hang(const Program& program, uint32_t states) const {
  const bool has_cut_assumptions = has_cuts() && has_avoidable(program, Code::kCut);
  const auto is_unfair = [&](const Arc& step) {
    return step.deed.lingers || (step.deed.loads_old && !has_cut_assumptions);
  };
  if (has_cuts() && std::ranges::any_of(steps_, is_unfair)) {
    HangGraph settled = *this;
    erase_steps(settled.steps_, settled.servings_, is_unfair);
    return settled.find_hang(program, states);
  }
  const std::vector<uint32_t> set_of = find_sets(states);
  const uint32_t sets = std::ranges::max(set_of) + 1;
  const std::vector<bool> is_hang = fair_sets(set_of, sets);
  if (are_shut_down(program, set_of, is_hang)) return {};

  Links links;
  for (const Arc& step : steps_) {
    if (set_of[step.from] != set_of[step.to]) {
      links.emplace_back(set_of[step.from], set_of[step.to]);
    }
  }
  std::ranges::sort(links);
  std::vector<bool> leads_to_hang(sets);  // To another.
  for (const auto& [from, to] : links) {
    leads_to_hang[from] = leads_to_hang[from] || leads_to_hang[to] || is_hang[to];
  }
  std::vector<uint32_t> last_state(sets);
  for (uint32_t state = 0; state < states; ++state) {
    last_state[set_of[state]] = state;
  }
  std::vector<bool> hang;
  for (uint32_t state = 0; state < states && hang.empty(); ++state) {
    if (const uint32_t set = set_of[state]; last_state[set] == state && is_hang[set] && !leads_to_hang[set]) {
      std::ranges::transform(set_of, std::back_inserter(hang), [&](uint32_t other) { return other == set; });
    }
  }
  return hang;
}

}  // namespace ringcheck

#include "reference/stuck/hang_message.h"

#include <fmt/format.h>

#include <algorithm>

#include "language/crashes.h"
#include "language/frontend.h"
#include "language/locks.h"
#include "language/signals.h"
#include "merge/usage.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck {

using rules::Wait;

namespace {

std::string about_clock(const Program& program, const Instruction& at) {
  return fmt::format(
      "the timer {} can never expire, since one that it outlasts is never stopped or restarted",
      program.timers[at.number].name);
}

// The advice for a duty whose threads are all on hosts that are down for good. Otherwise it is empty.
std::string for_crashes(const Program& program, const State& state, const std::string& duty,
                        const std::vector<uint32_t>& threads) {
  std::vector<std::string> tests;
  for (const uint32_t thread : threads) {
    const uint32_t host = program.threads[thread].host;
    if (!can_crash(program, host) || restarts(program, host) ||
        state.memory[program.arrays[crash_mark_of(program, host)].first] == 0)
      return "";
    const std::string test = fmt::format("crashed({})", program.hosts[host]);
    if (std::ranges::count(tests, test) == 0) tests.push_back(test);
  }
  if (tests.empty()) return "";
  return fmt::format(". If that is not owed after such a crash, write `exempt {} when {};`", duty,
                     fmt::join(tests, " && "));
}

}  // namespace

HangMessage::HangMessage(const Fabric& fabric, uint32_t goal, Location shunned)
    : fabric_(fabric),
      goal_(goal),
      shunned_(shunned),
      threads_(fabric.program().threads.size()),
      room_tested_(fabric.program().ends()),
      tries_cut_path_(fabric.program().queue_pairs.size()),
      sending_blocked_(fabric.program().ends(), true),
      placement_blocked_(fabric.program().ends(), true),
      notices_blocked_(fabric.program().ends(), true) {}

void HangMessage::add(const State& state) {
  for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
    Activity& activity = threads_[thread];
    const Instruction& at = fabric_.instruction(state, thread);
    const bool guard = tries_guard(at);
    activity.moves = activity.moves || rules::thread_wait(fabric_, state, thread) == Wait::kNot;
    if (at.code == Code::kAwaitStores && !state.threads[thread].stores.empty())
      awaits_stores_ = std::ranges::any_of(fabric_.program().pools, &SharedQueue::waits_for_stores);
    if (at.code == Code::kHasRoom) {
      room_tested_[fabric_.picked(state, thread)] = true;
    }
    activity.only_polls = activity.only_polls && guard;
    activity.only_spins = activity.only_spins && takes_lock(fabric_.program(), at);
    if (activity.where.line == 0 ||
        std::pair(!guard, at.where.line) < std::pair(!activity.where_is_guard, activity.where.line)) {
      activity.where = at.where;
      activity.where_is_guard = guard;
    }
  }
  for (EndId end = 0; end < state.ends.size(); ++end) {
    const QueuePair& pair = fabric_.program().queue_pair_of(end);
    if (!pair.reliable && state.failed_paths[pair.path] == kPathCut &&
        !((state.ends[end].error || state.ends[end].requests.empty()) && state.ends[end].pieces.empty())) {
      tries_cut_path_[end / 2] = true;
    }
    const Wait accepting = rules::accept_wait(fabric_, state, peer_of(end));
    const Wait placing = rules::place_wait(fabric_.program(), state, end, 0);
    sending_blocked_[end] = sending_blocked_[end] && send_places(state.ends[end]) >= pair.depth;
    placement_blocked_[end] = placement_blocked_[end] && accepting == Wait::kForPlacementRoom;
    notices_blocked_[end] =
        notices_blocked_[end] && (accepting == Wait::kForNoticeRoom || placing == Wait::kForNoticeRoom);
  }
}

void HangMessage::add_passing(const State& state) {
  add(state);
  is_passing_ = true;
}

std::string HangMessage::about_thread(const State& rest, uint32_t thread) const {
  const Program& program = fabric_.program();
  const Activity& activity = threads_[thread];
  const std::string place = file_and_line(program.variant, activity.where);
  const Code code = fabric_.instruction(rest, thread).code;
  if (code == Code::kAwait || (activity.moves && activity.only_polls)) {
    return fmt::format("waits at {} for `{}`", place, statement_at(program.variant, activity.where));
  }
  if (activity.moves && activity.only_spins) {
    const std::string& lock = program.arrays[fabric_.instruction(rest, thread).word.array].name;
    return lock == kHostsLock ? fmt::format("waits at {} to enter an `atomic` block", place)
                              : fmt::format("waits at {} for the lock {}", place, lock);
  }
  if (activity.moves) {
    return fmt::format("{} {}, `{}`", is_passing_ ? "stands at" : "loops for ever through", place,
                       statement_at(program.variant, activity.where));
  }
  if (is_early_end(fabric_.instruction(rest, thread))) {
    return fmt::format("can end the run at {}, but the timer may be due before that", place);
  }
  const EndId end = fabric_.picked(rest, thread);
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const std::string on =
      operand_name(fabric_, rest, thread) +
      (rest.ends[end].error && fabric_.instruction(rest, thread).pick.completion_queue == kNone
           ? ", which is in error"
           : "");
  if (needs(code, of(Condition::kRoom))) {
    return fmt::format("waits at {} for room in the send queue of {} (the bound depth = {} blocks it)", place,
                       on, queue_pair.depth);
  }
  const char* what = code == Code::kGetEvent                   ? "for an event on"
                     : needs(code, of(Condition::kCompletion)) ? "for a completion on"
                     : needs(code, of(Condition::kNotice))     ? "for a notice on"
                     : needs(code, of(Condition::kSettled))    ? "to settle"
                                                               : "on";
  return fmt::format("waits at {} {} {}", place, what, on);
}

std::string HangMessage::lost_progress(const State& rest) const {
  const Program& program = fabric_.program();
  if (goal_ != kAnyGoal) {
    const ProgressGoal& goal = program.goals[goal_];
    if (goal.stream != kNone) return "no run delivers the next message of " + goal.name;
    if (goal.is_end) return "no run ends " + goal.name;
    return goal.name.empty()
               ? fmt::format("no run reaches the `progress` of {}", program.threads[goal.threads[0]].name)
               : fmt::format("no run reaches `progress({})`", goal.name);
  }
  const bool needs_statement =
      program.has_progress && (program.old.progress_is_all || fabric_.owes_nothing(rest));
  return needs_statement ? "no run reaches `progress`" : "no progress is possible";
}

std::string HangMessage::how_to_share_goal() const {
  const Program& program = fabric_.program();
  if (goal_ == kAnyGoal || !program.goals[goal_].name.empty() || program.goals.size() < 2) return "";
  return fmt::format(
      ". If {} may idle while another thread works, as a standby does, write `progress(NAME);` with one NAME "
      "in both",
      program.threads[program.goals[goal_].threads[0]].name);
}

std::string HangMessage::how_to_run_for_ever(const State& rest) const {
  const Program& program = fabric_.program();
  if (goal_ != kAnyGoal || !program.has_progress || program.old.code_counts_as_written) return "";
  for (uint32_t id = 0; id < threads_.size(); ++id) {
    if (!program.threads[id].is_service && !program.threads[id].is_clock &&
        fabric_.instruction(rest, id).code != Code::kEnd &&
        !fabric_.is_exempt(rest, program.threads[id].exemption))
      return fmt::format(". If {} is meant to run for ever, declare it a `service`",
                         program.threads[id].name);
  }
  return "";
}

// It guesses at no condition on words, since one that fits this state would pass any hang like it.
std::string HangMessage::how_to_exempt(const State& rest) const {
  const Program& program = fabric_.program();
  if (program.old.infers_intent) return "";
  if (goal_ == kAnyGoal) {
    const Usage usage = find_usage(program);
    for (uint32_t id = 0; id < program.streams.size(); ++id) {
      const Stream& stream = program.streams[id];
      if (rest.streams[id].delivered == stream.messages || stream.exemption != kNone) continue;
      const std::vector<uint32_t> threads(usage.deliverers[id].begin(), usage.deliverers[id].end());
      if (std::string how = for_crashes(program, rest, "stream " + stream.name, threads); !how.empty())
        return how;
    }
    return "";
  }
  const ProgressGoal& goal = program.goals[goal_];
  if (goal.is_watched) {
    return fmt::format(
        ". The `exempt` at {} does not hold yet, and one that is still to come rescues nothing",
        file_and_line(program.variant, program.exemptions[goal.exemption].where));
  }
  if (goal.is_end || goal.exemption != kNone) return "";
  if (goal.stream != kNone) return for_crashes(program, rest, "stream " + goal.name, goal.threads);
  const std::string duty = "goal " + (goal.name.empty() ? program.threads[goal.threads[0]].name : goal.name);
  if (std::string how = for_crashes(program, rest, duty, goal.threads); !how.empty()) return how;
  const auto can_serve = [&](uint32_t thread) {
    return std::ranges::any_of(program.threads[thread].code, [&](const Instruction& at) {
      return at.code == Code::kProgress && at.number == goal_;
    });
  };
  if (std::ranges::none_of(goal.threads, can_serve)) {
    return fmt::format(
        ". Constants keep every run from it. If that is meant, write `exempt {} when CONDITION;` with the "
        "parameters that switch it off",
        duty);
  }
  return fmt::format(
      ". If it is meant to stop here, write `exempt {} when CONDITION;` with the word that orders that, such "
      "as a shutdown's",
      duty);
}

std::string HangMessage::how_to_give_up() const {
  if (shunned_.line == 0 || fabric_.program().old.infers_intent) return "";
  return fmt::format(
      ". A fair run can put off the `abort` at {} for ever. If the real program is sure to come to it, write "
      "`fair abort` there",
      file_and_line(fabric_.program().variant, shunned_));
}

Violation HangMessage::violation(const State& rest) const {
  const Program& program = fabric_.program();
  Violation violation{.kind = ViolationKind::kStuck, .awaits_stores = awaits_stores_, .goal = goal_};
  std::vector<std::string> clauses;
  // The threads that owe the progress come first.
  const auto owes = [&](uint32_t thread) {
    return goal_ == kAnyGoal ? !program.threads[thread].is_service
                             : std::ranges::count(program.goals[goal_].threads, thread) != 0;
  };
  for (const bool owing : {true, false}) {
    for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
      if (owes(thread) == owing && fabric_.instruction(rest, thread).code != Code::kEnd) {
        violation.where = clauses.empty() ? threads_[thread].where : violation.where;
        clauses.push_back(program.threads[thread].is_clock
                              ? about_clock(program, fabric_.instruction(rest, thread))
                              : program.threads[thread].name + " " + about_thread(rest, thread));
      }
    }
  }
  if (clauses.empty()) {
    clauses.emplace_back(program.has_progress ? "every thread has ended" : "every process has ended");
  }
  for (size_t index = 0; index < program.queue_pairs.size(); ++index) {
    if (const QueuePair& pair = program.queue_pairs[index]; tries_cut_path_[index]) {
      clauses.push_back(fmt::format("{} is tried again and again, but its path {} has failed for good",
                                    pair.name, pair.path_number));
    }
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const QueuePair& pair = program.queue_pair_of(end);
    const auto add_if = [&](bool blocked, const char* queue, const char* bound, uint32_t size) {
      if (blocked) {
        clauses.push_back(fmt::format("the {} queue of {} is full (the bound {} = {} blocks it)", queue,
                                      end_name(program, end), bound, size));
      }
    };
    add_if(room_tested_[end] && sending_blocked_[end], "send", "depth", pair.depth);
    const uint32_t notices = program.has_own_receives(end) ? pair.own_receives : pair.notices;
    add_if(notices_blocked_[end], "notice", notices > 0 ? "notices" : "depth",
           notices > 0 ? notices : pair.depth);
    add_if(placement_blocked_[end], "placement", "unplaced", pair.unplaced);
  }
  for (size_t stream = 0; stream < program.streams.size(); ++stream) {
    if (rest.streams[stream].delivered < program.streams[stream].messages &&
        !fabric_.is_exempt(rest, program.streams[stream].exemption)) {
      clauses.push_back(fmt::format("stream {} has delivered {} of {}", program.streams[stream].name,
                                    rest.streams[stream].delivered, program.streams[stream].messages));
    }
  }
  violation.message =
      fmt::format("{}: {}{}{}{}{}", lost_progress(rest), fmt::join(clauses, "; "), how_to_exempt(rest),
                  how_to_share_goal(), how_to_run_for_ever(rest), how_to_give_up());
  return violation;
}

}  // namespace ringcheck

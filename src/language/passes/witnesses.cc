// Whose last error decides if an `abort` is excused, and if a `close` or a `reset` answers a fault. Those are
// the step's witnesses, and docs/language.md, "Giving up", has the rule.
//
// The code is followed back from the step, as far as a `poll` whose status it uses, or a timer. If a load or
// a notice lies on the way, the thread may act on what another has seen, so each thread that can report an
// error there counts too. If none plainly does, and the step is no answer to an error that its own thread
// saw, any word may be the report, and all that could have told it anything count.
//
// A thread whose `quiet()` lies on the way to the step, or to such a word, is one of the step's timers.
#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/drains.h"
#include "language/passes/looks.h"
#include "language/passes/passes.h"
#include "language/passes/retries.h"

namespace ringcheck::language {
namespace {

bool breaks_connection(const Instruction& at) { return at.code == Code::kClose || at.code == Code::kReset; }

// By queue pair: the protocol can make it fail by itself. Refusals of the `retrying` ends are left out.
std::vector<bool> find_breakable(const Program& program, const std::set<EndId>& retrying = {}) {
  std::vector<bool> breakable(program.queue_pairs.size());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for (const EndId end : is_on_end(at.code) ? at.pick.ids : std::vector<EndId>()) {
        if (breaks_connection(at) || at.post.key != kNone ||
            (at.post.notice != kNone && program.queue_pair_of(end).rnr_fails && !retrying.contains(end))) {
          breakable[end / 2] = true;
        }
      }
    }
  }
  return breakable;
}

// An array, or after the last of those, the notices of an end.
using Channels = std::set<size_t>;

void add_heard(const Program& program, const Instruction& at, Channels& heard) {
  if (reads_word(at.code) && !is_on_lock(program, at)) {
    heard.insert(at.word.array);
  } else if (at.code == Code::kRecv || at.code == Code::kHasNotice) {
    for (const EndId end : at.pick.ids) heard.insert(program.arrays.size() + end);
  } else if (at.code == Code::kPost && has_result(at.post.verb)) {
    heard.insert(at.post.remote.array);
  }
}

Channels told_by(const Program& program, const Instruction& at) {
  if (at.code != Code::kPost) return writes_word(at.code) ? Channels{at.word.array} : Channels();
  Channels told;
  if (is_write(at.post.verb) || is_atomic(at.post.verb)) told.insert(at.post.remote.array);
  for (const EndId end : at.pick.ids) {
    if (at.post.notice != kNone) told.insert(program.arrays.size() + peer_of(end));
  }
  return told;
}

bool overlap(const Channels& few, const Channels& many) {
  return std::ranges::any_of(few, [&](size_t channel) { return many.contains(channel); });
}

bool tells(const Program& program, const Instruction& at, const Channels& heard) {
  return overlap(told_by(program, at), heard);
}

// What can have led a thread to a step.
struct Grounds {
  Grounds(const Program& program, const Thread& thread, const std::vector<bool>& looks,
          const std::vector<std::vector<Pc>>& before, Pc step) {
    Interruptible::end_if_stopped();
    std::vector<std::array<std::array<bool, 2>, 2>> seen(thread.code.size());  // By the parts of a Place.
    for (std::vector<Place> work = {{step}}; !work.empty();) {
      const auto [pc, listens, tests] = work.back();
      work.pop_back();
      only_times_out = only_times_out && pc != 0;
      for (const Pc earlier : before[pc]) {
        const Instruction& at = thread.code[earlier];
        follows_silence |= at.code == Code::kQuiet;
        if (at.code == Code::kQuiet && is_in_arm(thread, earlier)) continue;
        // A test can only confirm what the thread was told just before, so the way goes on to the head of its
        // loop.
        const bool ends_way = (looks[earlier] && at.code == Code::kPoll && at.variable != kNone) ||
                              (at.code == Code::kQuiet && listens) ||
                              (at.code == Code::kChoose && (tests || !thread.code[pc].in_guard)) ||
                              (at.code == Code::kRound && tests);
        only_times_out = only_times_out && !ends_way && !looks[earlier];
        if (ends_way) continue;
        Channels read;
        add_heard(program, at, read);
        heard.insert(read.begin(), read.end());
        if (const Place place{earlier, listens || !read.empty(), tests || looks[earlier]};
            !std::exchange(seen[earlier][place.listens][place.tests], true)) {
          work.push_back(place);
        }
      }
    }
  }

  // With what lies between it and the step: a load or a notice, and a test for an error.
  struct Place {
    Pc pc = 0;
    bool listens = false;
    bool tests = false;
  };

  static bool is_in_arm(const Thread& thread, Pc guard) {
    bool found = false;
    walk(thread, guard, [&](Pc pc) {
      const Instruction& at = thread.code[pc];
      found = found || (at.code == Code::kRetry && thread.code[at.next].code == Code::kChoose);
      return at.in_guard && at.code != Code::kRetry && at.code != Code::kAwait;
    });
    return found;
  }

  bool only_times_out = true;    // Each way to the step begins at a `when (quiet())`.
  bool follows_silence = false;  // Some way has a `quiet()`.
  Channels heard;
};

class Witnesses {
 public:
  explicit Witnesses(const Program& program) : program_(program), breakable_(find_breakable(program)) {
    for (const Thread& thread : program.threads) {
      before_.push_back(predecessors(thread));
      std::vector<bool> looks = looks_.emplace_back(find_looks(program, thread));
      reacts_.push_back(find_reactions(program, thread, looks));
      std::vector<bool> timers(looks.size());
      for (Pc pc = 0; pc < looks.size(); ++pc) timers[pc] = thread.code[pc].code == Code::kQuiet;
      is_timed_.push_back(find_reactions(program, thread, timers));
      for (Pc pc = 0; pc < looks.size(); ++pc) {
        looks[pc] = looks[pc] && std::ranges::any_of(thread.code[pc].pick.ids,
                                                     [&](EndId end) { return breakable_[end / 2]; });
      }
      may_know_.push_back(reached_from(thread, looks, [](Pc, Pc) { return true; }));
    }
  }

  std::vector<uint32_t> of(uint32_t thread, Pc pc) {
    const Grounds grounds(program_, program_.threads[thread], looks_[thread], before_[thread], pc);
    if (grounds.only_times_out) return {};
    const auto [known, is_new] = tellers_.try_emplace({thread, grounds.heard});
    if (is_new) known->second = tellers(thread, grounds.heard);
    const auto& [reporting, speaking, is_reported] = known->second;
    std::set<uint32_t> found = is_reported || reacts_[thread][pc] ? reporting : speaking;
    if (may_know_[thread][pc]) found.insert(thread);
    return {found.begin(), found.end()};
  }

  std::vector<uint32_t> timers_of(uint32_t thread, Pc step) const {
    const Grounds grounds(program_, program_.threads[thread], looks_[thread], before_[thread], step);
    std::set<uint32_t> found;
    if (grounds.follows_silence) found.insert(thread);
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (is_timed_[id][pc] && (id == thread ? pc == step : tells(program_, at, grounds.heard)))
        found.insert(id);
    });
    return {found.begin(), found.end()};
  }

  // The queue pairs that the protocol can break, and on which an error, a timer or the news of one can make a
  // thread post.
  std::set<uint32_t> fallbacks() const {
    std::vector<std::vector<bool>> answers = reacts_;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction&) {
      if (is_timed_[id][pc]) answers[id][pc] = true;
    });
    while (spread_news(answers) || spread_completions(answers)) {
    }
    std::set<EndId> retrying;  // Each of their refusals is routine.
    std::set<EndId> quitting;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (at.code != Code::kPoll || !looks_[id][pc]) return;
      for (const EndId end : at.pick.ids)
        (at.tries_again && retries(program_, end) ? retrying : quitting).insert(end);
    });
    for (const EndId end : quitting) retrying.erase(end);
    const std::vector<bool> breakable = find_breakable(program_, retrying);
    std::set<uint32_t> found;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (at.code != Code::kPost || !answers[id][pc]) return;
      for (const EndId end : at.pick.ids) {
        if (breakable[end / 2]) found.insert(end / 2);
      }
    });
    return found;
  }

  // What threads can do once one has used a queue pair, and they can have heard of that.
  struct Aftermath {
    std::set<uint32_t> posted;  // These are queue pairs.
    std::set<uint32_t> failed;  // By the same fault, or by a `close` or `reset`.
  };

  Aftermath aftermath_of(uint32_t pair) const {
    std::vector<std::vector<bool>> follows;
    follows.reserve(program_.threads.size());
    for (const Thread& thread : program_.threads) follows.emplace_back(thread.code.size());
    std::set<uint32_t> used = {pair};  // Their completions and errors can carry news too.
    const auto is_used = [&](EndId end) { return used.contains(end / 2); };
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
        if (!is_on_end(at.code)) return;
        if (!follows[id][pc] && std::ranges::any_of(at.pick.ids, is_used))
          has_grown |= mark_from(id, pc, follows);
        if (!follows[id][pc]) return;
        for (const EndId end : at.pick.ids) has_grown |= used.insert(end / 2).second;
      });
      has_grown |= spread_news(follows);
    }
    Aftermath found;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (!follows[id][pc] || (at.code != Code::kPost && !breaks_connection(at))) return;
      for (const EndId end : at.pick.ids)
        (at.code == Code::kPost ? found.posted : found.failed).insert(end / 2);
    });
    for (uint32_t other = 0; other < program_.queue_pairs.size(); ++other) {
      if (fail_together(program_, pair, other)) found.failed.insert(other);
    }
    return found;
  }

 private:
  void for_each_instruction(const std::function<void(uint32_t, Pc, const Instruction&)>& visit) const {
    for (uint32_t id = 0; id < program_.threads.size(); ++id) {
      Interruptible::end_if_stopped();
      const std::vector<Instruction>& code = program_.threads[id].code;
      for (Pc pc = 0; pc < code.size(); ++pc) visit(id, pc, code[pc]);
    }
  }

  // Marks all that a thread does once it can have heard a marked instruction. Gives whether any is new.
  bool spread_news(std::vector<std::vector<bool>>& marked) const {
    Channels told;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (!marked[id][pc]) return;
      told.merge(told_by(program_, at));
      if (at.code == Code::kPost && has_result(at.post.verb)) told.insert(at.post.local.array);
    });
    bool has_grown = false;
    for_each_instruction([&](uint32_t id, Pc, const Instruction& at) {
      Channels heard;
      add_heard(program_, at, heard);
      if (overlap(heard, told)) has_grown |= mark_from(id, at.next, marked);
    });
    return has_grown;
  }

  // The same for a thread that finds another's marked request in the queues of its end.
  bool spread_completions(std::vector<std::vector<bool>>& marked) const {
    std::map<EndId, std::set<uint32_t>> posters;
    for_each_instruction([&](uint32_t id, Pc pc, const Instruction& at) {
      if (at.code != Code::kPost || !marked[id][pc]) return;
      for (const EndId end : at.pick.ids) posters[end].insert(id);
    });
    bool has_grown = false;
    for_each_instruction([&](uint32_t id, Pc, const Instruction& at) {
      if (at.code != Code::kPoll && at.code != Code::kHasCompletion && at.code != Code::kHasRoom) return;
      const auto has_other = [&](EndId end) { return posters[end].size() > posters[end].count(id); };
      if (std::ranges::any_of(at.pick.ids, has_other)) has_grown |= mark_from(id, at.next, marked);
    });
    return has_grown;
  }

  bool mark_from(uint32_t thread, Pc start, std::vector<std::vector<bool>>& marked) const {
    bool has_grown = false;
    walk(program_.threads[thread], start, [&](Pc pc) {
      has_grown |= !marked[thread][pc];
      marked[thread][pc] = true;
      return true;
    });
    return has_grown;
  }

  // The threads that can be heard after they have seen an error of the protocol.
  struct Tellers {
    std::set<uint32_t> reporting;  // They say so.
    std::set<uint32_t> speaking;   // They say anything.
    bool is_reported = false;      // Some thread reports an error, if only a fault.
  };

  Tellers tellers(uint32_t thread, Channels heard) const {
    Tellers found;
    for (size_t channels = 0; channels != heard.size();) {
      channels = heard.size();
      for (uint32_t other = 0; other < program_.threads.size(); ++other) {
        if (other != thread) listen_to(other, heard, found);
      }
    }
    return found;
  }

  // If the thread can tell anything, what it hears is heard.
  void listen_to(uint32_t thread, Channels& heard, Tellers& found) const {
    const std::vector<Instruction>& code = program_.threads[thread].code;
    bool speaks = false;
    for (Pc pc = 0; pc < code.size(); ++pc) {
      if (!tells(program_, code[pc], heard)) continue;
      speaks = true;
      found.is_reported |= reacts_[thread][pc];
      if (may_know_[thread][pc]) found.speaking.insert(thread);
      if (may_know_[thread][pc] && reacts_[thread][pc]) found.reporting.insert(thread);
    }
    for (Pc pc = 0; speaks && pc < code.size(); ++pc) add_heard(program_, code[pc], heard);
  }

  const Program& program_;
  std::vector<bool> breakable_;
  std::vector<std::vector<bool>> looks_;  // These four are by thread and pc.
  std::vector<std::vector<bool>> reacts_;
  std::vector<std::vector<bool>> is_timed_;  // It reacts to a `quiet()`.
  std::vector<std::vector<std::vector<Pc>>> before_;
  std::map<std::pair<uint32_t, Channels>, Tellers> tellers_;
  // By thread and pc: it can have seen an error that the protocol caused.
  std::vector<std::vector<bool>> may_know_;
};

void mark_looks(const Program& program, Thread& thread) {
  const std::vector<bool> looks = find_looks(program, thread);
  const std::vector<bool> breakable = find_breakable(program);
  const auto can_fail = [&](EndId end) { return breakable[end / 2] || !program.queue_pair_of(end).reliable; };
  const UsesOfClosedEnds closed = find_uses_of_closed_ends(program, thread);
  for (Pc pc = 0; pc < looks.size(); ++pc) {
    Instruction& at = thread.code[pc];
    const bool is_ordered =
        at.code == Code::kQuiet || (looks[pc] && std::ranges::any_of(at.pick.ids, can_fail));
    at.sees_errors = (thread.is_witness && looks[pc]) || (program.orders_errors && is_ordered);
    at.drains = closed.drains[pc];
    at.reuses = closed.reuses[pc];
  }
  for (Pc pc = 0; pc < looks.size(); ++pc) {
    if (thread.is_witness && looks[pc] && thread.code[pc].code != Code::kPoll)
      mark_joint_looks(program, thread, pc);
  }
}

void mark_fallbacks(Program& program, const Witnesses& witnesses, const std::set<uint32_t>& fallbacks) {
  program.orders_errors = !fallbacks.empty();
  std::map<uint32_t, std::set<uint32_t>> causes;
  for (uint32_t pair = 0; program.orders_errors && pair < program.queue_pairs.size(); ++pair) {
    const auto [posted, failed] = witnesses.aftermath_of(pair);
    for (const uint32_t next : posted) causes[next].insert(failed.begin(), failed.end());
  }
  for (const uint32_t pair : fallbacks) {
    program.queue_pairs[pair].is_fallback = true;
    program.queue_pairs[pair].stands_in_for.assign(causes[pair].begin(), causes[pair].end());
  }
}

// All threads that see or cause errors write the one order of them.
void let_all_hear(Program& program) {
  const auto takes_part = [](const Thread& thread) {
    return std::ranges::any_of(thread.code, [](const Instruction& at) {
      return at.sees_errors || breaks_connection(at) || !at.timers.empty();
    });
  };
  if (std::ranges::count_if(program.threads, takes_part) < 2) return;
  for (Thread& thread : program.threads) thread.is_heard = true;
}

}  // namespace

void find_witnesses(Program& program) {
  if (!can_excuse_aborts(program) || program.old.any_error_excuses) return;
  mark_retries(program);
  Witnesses witnesses(program);
  const std::set<uint32_t> fallbacks = witnesses.fallbacks();
  const auto name_for = [&](const auto& is_judged) {
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      walk(program.threads[id], 0, [&](Pc pc) {
        Instruction& at = program.threads[id].code[pc];
        if (is_judged(at)) at.witnesses = witnesses.of(id, pc);
        if (is_judged(at) && !fallbacks.empty()) at.timers = witnesses.timers_of(id, pc);
        for (const uint32_t witness : at.witnesses) {
          program.tracks_blame = program.threads[witness].is_witness = true;
          program.threads[witness].is_heard |= witness != id;
        }
        for (const uint32_t timer : at.timers) program.tracks_blame = program.threads[timer].is_timer = true;
        return !always_fails(program, at);
      });
    }
  };
  name_for([](const Instruction& at) { return at.code == Code::kAbort; });
  if (!program.tracks_blame) return;
  name_for(breaks_connection);
  mark_fallbacks(program, witnesses, fallbacks);
  for (Thread& thread : program.threads) mark_looks(program, thread);
  if (program.orders_errors) let_all_hear(program);
}

}  // namespace ringcheck::language

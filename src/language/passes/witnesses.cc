// Whose last error decides if an `abort` is excused, and if a `close` or a `reset` answers a fault. Those are
// the step's witnesses, and docs/language.md, "Giving up", has the rule.
//
// The code is followed back from the step, as far as a `poll` whose status it uses, or a timer. If a load or
// a notice lies on the way, the thread may act on what another has seen, so each thread that can report an
// error there counts too. If none plainly does, and the step is no answer to an error that its own thread
// saw, any word may be the report, and all that could have told it anything count.
#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/looks.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

bool breaks_connection(const Instruction& at) { return at.code == Code::kClose || at.code == Code::kReset; }

// By queue pair: the protocol can make it fail by itself.
std::vector<bool> find_breakable(const Program& program) {
  std::vector<bool> breakable(program.queue_pairs.size());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for (const EndId end : is_on_end(at.code) ? at.pick.ids : std::vector<EndId>()) {
        if (breaks_connection(at) || at.post.key != kNone ||
            (at.post.notice != kNone && program.queue_pair_of(end).rnr_fails)) {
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

bool tells(const Program& program, const Instruction& at, const Channels& heard) {
  if (at.code != Code::kPost) {
    return writes_word(at.code) && heard.contains(at.word.array);
  }
  const auto is_heard = [&](EndId end) { return heard.contains(program.arrays.size() + peer_of(end)); };
  return ((is_write(at.post.verb) || is_atomic(at.post.verb)) && heard.contains(at.post.remote.array)) ||
         (at.post.notice != kNone && std::ranges::any_of(at.pick.ids, is_heard));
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

  bool only_times_out = true;  // Each way to the step begins at a `when (quiet())`.
  Channels heard;
};

class Witnesses {
 public:
  explicit Witnesses(const Program& program) : program_(program) {
    const std::vector<bool> breakable = find_breakable(program);
    for (const Thread& thread : program.threads) {
      before_.push_back(predecessors(thread));
      std::vector<bool> looks = looks_.emplace_back(find_looks(program, thread));
      reacts_.push_back(find_reactions(program, thread, looks));
      for (Pc pc = 0; pc < looks.size(); ++pc) {
        looks[pc] = looks[pc] && std::ranges::any_of(thread.code[pc].pick.ids,
                                                     [&](EndId end) { return breakable[end / 2]; });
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

 private:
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
  std::vector<std::vector<bool>> looks_;  // These three are by thread and pc.
  std::vector<std::vector<bool>> reacts_;
  std::vector<std::vector<std::vector<Pc>>> before_;
  std::map<std::pair<uint32_t, Channels>, Tellers> tellers_;
  // By thread and pc: it can have seen an error that the protocol caused.
  std::vector<std::vector<bool>> may_know_;
};

}  // namespace

void find_witnesses(Program& program) {
  if (!can_excuse_aborts(program) || program.old.any_error_excuses) return;
  Witnesses witnesses(program);
  const auto name_for = [&](const auto& is_judged) {
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      walk(program.threads[id], 0, [&](Pc pc) {
        Instruction& at = program.threads[id].code[pc];
        if (is_judged(at)) at.witnesses = witnesses.of(id, pc);
        for (const uint32_t witness : at.witnesses) {
          program.tracks_blame = program.threads[witness].is_witness = true;
          program.threads[witness].is_heard |= witness != id;
        }
        return !always_fails(program, at);
      });
    }
  };
  name_for([](const Instruction& at) { return at.code == Code::kAbort; });
  if (program.tracks_blame) name_for(breaks_connection);
  for (Thread& thread : program.threads) {
    const std::vector<bool> looks = find_looks(program, thread);
    for (Pc pc = 0; pc < looks.size(); ++pc) thread.code[pc].sees_errors = thread.is_witness && looks[pc];
    for (Pc pc = 0; pc < looks.size(); ++pc) {
      if (thread.code[pc].sees_errors && thread.code[pc].code != Code::kPoll)
        mark_joint_looks(program, thread, pc);
    }
  }
}

}  // namespace ringcheck::language

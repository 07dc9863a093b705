// Which aborts give up for a time-out of an `srd` queue pair, and so for none of its refusals.
//
// Such a queue pair works on behind a time-out, so a refusal can be its latest error and yet have no part in
// the `abort`. A *sighting* is a step that shows a thread the failure. An `abort` *answers* the failure if
// each way to it has a sighting behind which no refusal can matter: the thread comes to the `abort` whatever
// else it sees, or nobody uses the queue pair again.
//
// A completion is seen once, and behind all refusals that the thread has polled. But `failed` stays true, as
// does a flag that is stored only in answer to the failure, and a refusal may be why a thread looks at those.
// So they are sightings only if nothing else that it sees can keep it from the `abort`, or if no thread goes
// on once it knows of the failure.
//
// A `close` looks like a failure, so each must answer one too. In any doubt, the refusals count.
#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

constexpr int64_t kTimedOutStatus = 1;  // RETRY_EXC.
constexpr int64_t kMostLooks = 16;      // A thread that takes more is taken to wait in a loop.

// A place in a thread, and the scalars whose values are known there.
struct Place {
  Pc pc = 0;
  int64_t tag = 0;  // Ways with different tags are kept apart.
  std::map<uint32_t, int64_t> known;

  Place behind(const Instruction& at, std::optional<int64_t> result) const {
    Place next{at.next, tag, known};
    for (const uint32_t variable : {at.variable, at.id_variable, at.which_variable})
      next.known.erase(variable);
    if (result && at.variable != kNone) next.known[at.variable] = *result;
    return next;
  }
};
using Places = std::vector<Place>;

// Whether `follow` gives the next places of each that it leads to. Where ways meet, only what they agree on
// stays known.
template <typename Follow>
bool all_ways_pass(const Place& start, Follow follow) {
  Interruptible::end_if_stopped();
  std::map<std::pair<Pc, int64_t>, Place> seen;
  for (Places work = {start}; !work.empty();) {
    const Place place = std::move(work.back());
    work.pop_back();
    const auto [met, is_new] = seen.try_emplace({place.pc, place.tag}, place);
    const size_t lost = std::erase_if(met->second.known, [&](const auto& fact) {
      const auto other = place.known.find(fact.first);
      return other == place.known.end() || other->second != fact.second;
    });
    if (!is_new && lost == 0) continue;
    const std::optional<Places> next = follow(met->second);
    if (!next) return false;
    work.insert(work.end(), next->begin(), next->end());
  }
  return true;
}

// A step may give any result.
Places successors(const Program& program, const Instruction& at, const Place& place) {
  std::optional<int64_t> value;
  if (at.code == Code::kAssign || at.code == Code::kBranch) {
    value = known_value(program, at.value, [&](uint32_t variable) {
      const auto found = place.known.find(variable);
      return found == place.known.end() ? std::nullopt : std::optional(found->second);
    });
  }
  Places places;
  for_each_target(at, [&](Pc pc) {
    if (at.code == Code::kBranch && value && pc != (*value != 0 ? at.next : at.other)) return;
    places.emplace_back(place.behind(at, value)).pc = pc;
  });
  return places;
}

// Whether it is a step whose result the thread can read.
bool is_look(const Program& program, const Thread& thread, const Instruction& step) {
  if (!is_step(step.code) || step.variable == kNone) return false;
  bool is_read = false;
  walk(thread, step.next, [&](Pc pc) {
    for_each_operand(thread.code[pc], [&](ExprId operand) {
      for_each_part(program, operand,
                    [&](const Expr& part) { is_read |= part.op == Op::kVar && part.value == step.variable; });
    });
    return !is_read && thread.code[pc].variable != step.variable;
  });
  return is_read;
}

// The failure of a queue pair, or of any one of an array.
class Failure {
 public:
  Failure(const Program& program, std::set<uint32_t> pairs) : program_(program), pairs_(std::move(pairs)) {
    for (const Thread& thread : program.threads) {
      if (std::ranges::any_of(thread.code, [&](const Instruction& at) { return can_be_refused(at); }))
        senders_.insert(&thread);
    }
    stops_all_ = std::ranges::all_of(program.threads, [&](const Thread& thread) { return stops(thread); });
    for (uint32_t array = 0; array < program.arrays.size(); ++array) {
      if (is_flag(array)) flags_.insert(array);
    }
  }

  bool is_answered_by(const Thread& thread, const Instruction& abort) const {
    if (!answers(thread, abort)) return false;
    for (const Thread& closer : program_.threads) {
      for (const Instruction& at : closer.code) {
        if (at.code != Code::kClose || !may_concern(at)) continue;
        bool can_precede = &closer != &thread || thread.recovers;
        walk(closer, at.next, [&](Pc pc) { return !(can_precede |= &closer.code[pc] == &abort); });
        if (can_precede && !answers(closer, at)) return false;
      }
    }
    return true;
  }

 private:
  size_t ends_among(const Instruction& at) const {
    return std::ranges::count_if(at.pick.ids, [&](EndId end) { return pairs_.contains(end / 2); });
  }
  bool may_concern(const Instruction& at) const { return is_on_end(at.code) && ends_among(at) != 0; }
  bool can_be_refused(const Instruction& at) const { return at.post.notice != kNone && may_concern(at); }
  bool may_show(const Instruction& at) const {
    return (at.code == Code::kPoll || at.code == Code::kFailed) && may_concern(at);
  }
  bool may_hint(const Instruction& at) const {
    return at.code == Code::kQuiet ||
           ((at.code == Code::kHasCompletion || at.code == Code::kDrained) && may_concern(at));
  }
  bool can_sight(const Instruction& at) const {
    return at.code == Code::kLoad ? flags_.contains(at.word.array)
                                  : may_show(at) && ends_among(at) == at.pick.ids.size();
  }

  // Whether the step must give 1 behind that sighting.
  static bool confirms(const Instruction& at, const Instruction& sighting) {
    if (sighting.code == Code::kLoad) return at.code == Code::kLoad && at.word.array == sighting.word.array;
    return at.code == Code::kFailed && at.pick.ids.size() == 1 && at.pick.ids == sighting.pick.ids;
  }

  // Whether the thread comes to an instruction that `is_goal`, whatever else it sees. It may drain on its
  // way.
  template <typename IsGoal>
  bool is_bound_for(const Thread& thread, Place start, const Instruction& sighting, IsGoal is_goal) const {
    start.tag = 0;  // It counts looks.
    return all_ways_pass(start, [&](Place place) -> std::optional<Places> {
      const Instruction& at = thread.code[place.pc];
      if (is_goal(at)) return Places();
      if (confirms(at, sighting) || (at.code == Code::kDrained && at.in_guard))
        return Places{place.behind(at, 1)};
      place.tag += is_look(program_, thread, at) ? 1 : 0;
      Places next = successors(program_, at, place);
      if (next.empty() || at.code == Code::kRetry || at.code == Code::kRecv || place.tag > kMostLooks)
        return std::nullopt;
      return next;
    });
  }

  // Whether it can choose to be so from its start.
  template <typename IsGoal>
  bool only_watches(const Thread& thread, const Instruction& sighting, IsGoal is_goal) const {
    return all_ways_pass({}, [&](const Place& place) -> std::optional<Places> {
      const Instruction& at = thread.code[place.pc];
      Places next = successors(program_, at, place);
      if (!is_step(at.code)) return next;
      for (const Place& arm : at.code == Code::kChoose ? next : Places{place}) {
        if (is_bound_for(thread, arm, sighting, is_goal)) return Places();
      }
      return std::nullopt;
    });
  }

  bool others_send(const Thread& thread) const { return senders_.size() > senders_.count(&thread); }

  // Whether the thread sends nothing more there, heeds no more completions, and tells no other sender.
  bool leaves(const Thread& thread, const Place& start, const Instruction& sighting) const {
    return all_ways_pass(start, [&](const Place& place) -> std::optional<Places> {
      const Instruction& at = thread.code[place.pc];
      if (can_be_refused(at) ||
          (at.code == Code::kPoll && may_concern(at) && is_look(program_, thread, at)) ||
          (others_send(thread) && (at.code == Code::kPost || writes_word(at.code))))
        return std::nullopt;
      return confirms(at, sighting) ? Places{place.behind(at, 1)} : successors(program_, at, place);
    });
  }

  // Whether it leaves or aborts as soon as it can know.
  bool stops(const Thread& thread) const {
    return std::ranges::all_of(thread.code, [&](const Instruction& at) {
      if (!may_show(at) && !may_hint(at)) return true;
      const Place next = Place().behind(at, at.code == Code::kPoll ? kTimedOutStatus : 1);
      return leaves(thread, next, at) || is_bound_for(thread, next, at, [](const Instruction& each) {
               return each.code == Code::kAbort;
             });
    });
  }

  bool answers(const Thread& thread, const Instruction& goal) const {
    const auto is_goal = [&](const Instruction& at) { return &at == &goal; };
    const auto settles = [&](const Instruction& sighting, const Place& next) {
      return (is_bound_for(thread, next, sighting, is_goal) ||
              (!others_send(thread) && leaves(thread, next, sighting))) &&
             (sighting.code == Code::kPoll || stops_all_ || only_watches(thread, sighting, is_goal));
    };
    return all_ways_pass({}, [&](Place place) -> std::optional<Places> {
      const Instruction& at = thread.code[place.pc];
      if (is_goal(at)) return std::nullopt;
      if (!can_sight(at)) return successors(program_, at, place);
      Places unsettled;
      for (int64_t result = 0; result <= (at.code == Code::kPoll ? kRefusedStatus : 1); ++result) {
        place.tag = result;
        const Place next = place.behind(at, result);
        if (result == 0 || result == kRefusedStatus || !settles(at, next)) unsettled.push_back(next);
      }
      return unsettled;
    });
  }

  bool is_flag(uint32_t id) const {
    const Array& array = program_.arrays[id];
    if (array.size != 1 || array.type.low != 0 || array.type.high != 1 || array.initial != 0) return false;
    bool is_stored = false;
    for (const Thread& thread : program_.threads) {
      for (const Instruction& at : thread.code) {
        if (at.post.remote.array == id || at.post.local.array == id) return false;
        if (at.word.array != id || at.code == Code::kLoad) continue;
        if (!answers(thread, at)) return false;
        is_stored = true;
      }
    }
    return is_stored;
  }

  const Program& program_;
  std::set<uint32_t> pairs_;
  std::set<const Thread*> senders_;  // Of what can be refused.
  bool stops_all_ = false;
  std::set<uint32_t> flags_;
};

// What an `abort` may give up for. If it has one name, that is whichever queue pair the name picks.
std::vector<std::set<uint32_t>> subjects_of(const Program& program, const Instruction& abort) {
  std::set<uint32_t> named;
  for (const Pick& name : abort.named) {
    for (const EndId end : name.ids) named.insert(end / 2);
  }
  if (abort.named.size() == 1) return {named};
  std::vector<std::set<uint32_t>> subjects;
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    if (named.empty() || named.contains(pair)) subjects.push_back({pair});
  }
  return subjects;
}

}  // namespace

void find_time_out_aborts(Program& program) {
  const auto refuses = [&](uint32_t id) {
    const QueuePair& pair = program.queue_pairs[id];
    return pair.is_srd() && pair.rnr_fails && pair.errs_without_close;
  };
  std::map<std::set<uint32_t>, Failure> failures;
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code != Code::kAbort) continue;
      for (const std::set<uint32_t>& pairs : subjects_of(program, at)) {
        if (std::ranges::all_of(pairs, refuses) &&
            failures.try_emplace(pairs, program, pairs).first->second.is_answered_by(thread, at))
          at.answered.insert(at.answered.end(), pairs.begin(), pairs.end());
      }
    }
  }
}

}  // namespace ringcheck::language

// A *part* is a set of threads, joined by the words, streams, queue pairs and properties that they can use.
// Queue pairs are joined by a shared pool or completion queue, and words by a region or by one host's device
// memory. Budgets, paths and adapters join nothing. Nor does a *transparent* queue pair: neither end can go
// into error, a full send queue only makes a post wait until an acknowledgement, it carries only unsignaled
// writes without notices or keys, in order of arrival, and no step but a post names it.
//
// Each part is searched with all the queue pairs and the whole budget of faults. If all are safe, so is the
// variant.
// - Safety. Delete the other parts' steps from a run, and a run of the part remains. A transparent queue then
//   only has more room, and the part can pay for any fault that the others paid for.
// - `stuck`. In a quiet state that is not done, some part is not done, and the transparent queues are empty.
//   So that part's way out is open while the others stand still. If another part has failed a path that it
//   crosses, the part can instead time out there and pay for the failure itself. That leads to a state of its
//   own search, which has a way out too.
//
// A variant is kept whole if it has:
// - `reset` and `link_failures`. A disconnected queue pair times out for free, which breaks that last step.
// - `crashes`. One crash ends the threads of several parts.
// - declared timers. They order threads that share nothing else.
// - `progress`, or an `exempt` on words. One part's progress can stand in for another's.
// - `quiet()` or `assume`. One part could hold up or cut the runs of another.
// - parts that could each need the same fault to finish. So of those that can abort, all but one must show a
//   random run that finishes without a fault.
//
// A part with an avoidable `abort` may put off that time-out for ever. So if it shares a path that can fail,
// it is searched once more, with one `send` of another part on each such path. That send can fail the path at
// any time, so the search has every quiet state that the part has in the whole. Its coverage does not count.
#include "merge/parts.h"

#include <algorithm>
#include <map>

#include "language/traverse.h"

namespace ringcheck {
namespace {

// All that others' posts on such a queue pair can do to a thread is make it wait, and only until the fabric
// has run.
bool is_transparent(const Plan& plan, uint32_t pair) {
  const Program& program = plan.program;
  const QueuePair& queue_pair = program.queue_pairs[pair];
  if (plan.can_fail[2 * pair] || plan.can_fail[2 * pair + 1] || queue_pair.holds_places() ||
      queue_pair.any_arrival || queue_pair.has_pieces() || queue_pair.completions != 0 ||
      queue_pair.receives != 0 || program.ownership) {
    return false;
  }
  const auto only_writes = [&](const Instruction& at) {
    if (!is_on_end(at.code) ||
        std::ranges::none_of(at.pick.ids, [&](EndId end) { return end / 2 == pair; })) {
      return true;
    }
    const Post& post = at.post;
    return at.code == Code::kPost && is_write(post.verb) && post.notice == kNone && post.key == kNone &&
           program.exprs[post.signaled].range.high == 0 && !program.arrays[post.remote.array].device;
  };
  return std::ranges::all_of(
      program.threads, [&](const Thread& thread) { return std::ranges::all_of(thread.code, only_writes); });
}

// Joins each thread and property with all that it can touch.
class Groups {
 public:
  enum Kind : uint8_t { kThread, kWord, kStream, kPair, kPool, kCompletions, kRegion, kDevice };
  using Thing = std::pair<Kind, uint32_t>;

  explicit Groups(const Plan& plan) : program_(plan.program) {
    for (uint32_t pair = 0; pair < program_.queue_pairs.size(); ++pair) {
      transparent.push_back(is_transparent(plan, pair));
    }
    for (EndId end = 0; end < program_.ends(); ++end) {
      join_if_any({kPair, end / 2}, {kPool, program_.pool_of(end)});
      join_if_any({kPair, end / 2}, {kCompletions, program_.completion_queue_of(end)});
    }
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
      for (const Instruction& at : program_.threads[thread].code) join_step({kThread, thread}, at);
    }
    for (const auto* properties : {&program_.invariants, &program_.finals, &program_.covers}) {
      for (const Property& property : *properties) {
        const Thing anchor = anchor_of(property);
        for_each_part(program_, property.holds, [&](const Expr& part) {
          if (part.op == Op::kWord) join_words(anchor, word_of(part), 1);
        });
      }
    }
  }

  Thing root_of(Thing thing) {
    const Thing parent = parents_.try_emplace(thing, thing).first->second;
    return parent == thing ? thing : parents_[thing] = root_of(parent);
  }

  // A word that the property reads, or else the first thread.
  Thing anchor_of(const Property& property) const {
    Thing anchor{kThread, 0};
    for_each_part(program_, property.holds, [&](const Expr& part) {
      if (part.op == Op::kWord) anchor = {kWord, addresses_of(program_, word_of(part), 1).first};
    });
    return anchor;
  }

  std::vector<bool> transparent;

 private:
  static WordRef word_of(const Expr& read) { return {static_cast<uint32_t>(read.value), read.a}; }

  // The lesser root stays, so a group with a thread has its first thread as its root.
  void join_if_any(Thing one, Thing other) {
    if (other.second == kNone) return;
    const auto [kept, dropped] = std::minmax({root_of(one), root_of(other)});
    parents_[dropped] = kept;
  }

  void join_words(Thing user, const WordRef& word, uint32_t words) {
    if (word.array == kNone) return;
    const Array& array = program_.arrays[word.array];
    join_if_any(user, {kRegion, array.region});
    join_if_any(user, {kDevice, array.device ? array.host : kNone});
    const auto [first, last] = addresses_of(program_, word, words);
    for (uint32_t address = first; address <= last; ++address) join_if_any(user, {kWord, address});
  }

  void join_step(Thing thread, const Instruction& at) {
    join_words(thread, at.word, 1);
    join_words(thread, at.post.remote, at.post.words);
    join_words(thread, at.post.local, at.post.words);
    join_if_any(thread, {kRegion, is_on_region(at.code) ? at.number : at.post.region});
    join_if_any(thread, {kPool, at.code == Code::kPostRecv ? at.number : pool_rung_by(program_, at)});
    for (const uint32_t goal : at.own_goals) {  // Whoever serves it puts this `abort` off.
      for (const uint32_t server : program_.goals[goal].threads) join_if_any(thread, {kThread, server});
    }
    for (const uint32_t id : at.pick.ids) {
      if (is_on_stream(at.code)) {
        join_if_any(thread, {kStream, id});
      } else if (!transparent[id / 2]) {
        join_if_any(thread, {kPair, id / 2});
      }
    }
  }

  const Program& program_;
  std::map<Thing, Thing> parents_;
};

// An instruction that is not listed here keeps the variant whole, so a new one is safe until it is added.
bool is_understood(const Instruction& at) {
  const bool names_all_it_touches = is_on_end(at.code) || is_on_stream(at.code) || is_on_region(at.code) ||
                                    at.word.array != kNone || at.code == Code::kPostRecv;
  const bool is_private = !is_step(at.code) || is_fence(at.code) || at.code == Code::kAbort ||
                          at.code == Code::kAny || at.code == Code::kChoose;
  return !is_undeclared(at.code) && (names_all_it_touches || is_private);
}

bool may_split(const Program& program) {
  if (program.crashes > 0) return false;  // One crash ends the threads of several parts.
  const bool resets = has_step(program, Code::kReset);
  // While a queue pair is disconnected it times out for free, so a part could not always fail a path itself.
  const bool hides_failed_paths = resets && program.link_failures > 0;
  return !program.has_progress && !watches_duties(program) && !has_avoidable(program, Code::kCut) &&
         !hides_failed_paths && std::ranges::all_of(program.threads, [](const Thread& thread) {
           return std::ranges::all_of(thread.code, is_understood);
         });
}

// What no thread touches belongs to the part of the first thread.
Program part_of(Program program, Groups& groups, uint32_t first_thread) {
  const auto is_elsewhere = [&](Groups::Thing thing) {
    const auto [kind, number] = groups.root_of(thing);
    return (kind == Groups::kThread ? number : 0) != first_thread;
  };
  for (uint32_t index = 0; index < program.threads.size(); ++index) {
    Thread& thread = program.threads[index];
    if (is_elsewhere({Groups::kThread, index})) {
      thread = {.name = thread.name, .host = thread.host, .is_service = true, .code = {{.code = Code::kEnd}}};
    }
  }
  for (uint32_t stream = 0; stream < program.streams.size(); ++stream) {
    if (is_elsewhere({Groups::kStream, stream}))
      program.streams[stream] = {.name = program.streams[stream].name};
  }
  for (auto* properties : {&program.invariants, &program.finals, &program.covers}) {
    std::erase_if(*properties,
                  [&](const Property& property) { return is_elsewhere(groups.anchor_of(property)); });
  }
  return program;
}

struct Poster {
  uint32_t part = 0;
  uint32_t thread = 0;
  EndId end = 0;
};

// The thread is one of another part, so it has nothing but such sends to do.
void add_send(Program& part, const Poster& poster) {
  const auto zero = static_cast<ExprId>(part.exprs.size());
  part.exprs.push_back({.range = {0, 0}});
  std::vector<Instruction>& code = part.threads[poster.thread].code;
  code.back() = {.code = Code::kPost,
                 .next = static_cast<Pc>(code.size()),
                 .pick = {.ids = {poster.end}},
                 .post = {.verb = Verb::kSend, .notice = zero, .signaled = zero, .fence = zero, .id = zero}};
  code.push_back({.code = Code::kEnd});
}

void expose(Parts& parts, const std::map<uint32_t, std::vector<Poster>>& posters_of_path) {
  for (uint32_t part = 0; part < parts.programs.size(); ++part) {
    const auto is_own = [&](const Poster& poster) { return poster.part == part; };
    for (const auto& [path, posters] : posters_of_path) {
      const auto other = std::ranges::find_if_not(posters, is_own);
      if (other == posters.end() || std::ranges::none_of(posters, is_own)) continue;
      if (parts.exposed.empty()) parts.exposed = parts.programs;
      add_send(parts.exposed[part], *other);
    }
  }
}

}  // namespace

// From a quiet state no team can help another, and one that stands still hinders none. Their fair runs can
// take turns at their quiet states, so that holds beside avoidable ends too. A team without work has no way
// out but a violation. If it is too large to search, the others decide, since the variant is broken either
// way.
std::vector<Team> find_teams(const Plan& plan, uint32_t goal) {
  const Program& program = plan.program;
  const auto all_steps = [&](const auto& test) {
    return std::ranges::all_of(program.threads,
                               [&](const Thread& thread) { return std::ranges::all_of(thread.code, test); });
  };
  const bool splits = all_steps([](const Instruction& at) {
    return is_understood(at) || at.code == Code::kCut || at.code == Code::kQuiet;
  });
  Groups groups(plan);
  std::map<uint32_t, Team> by_first_thread = {{0, {}}};
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    Team& team = by_first_thread[splits ? groups.root_of({Groups::kThread, id}).second : 0];
    team.has_thread.resize(program.threads.size());
    team.has_thread[id] = true;
    team.goal = goal;
    const auto has = [&](Code code) {
      return std::ranges::count(thread.code, code, &Instruction::code) != 0;
    };
    team.has_work |= has(Code::kAbort) || has(Code::kCut) ||
                     (goal == kAnyGoal ? !thread.is_service || has(Code::kDeliver) || has(Code::kProgress)
                                       : std::ranges::count(program.goals[goal].threads, id) != 0);
  }
  const auto turn_of = [&](const Team& team) {
    const auto is_in_team = [&](uint32_t thread) { return team.has_thread[thread]; };
    const bool serves_goal = goal != kAnyGoal && std::ranges::any_of(program.goals[goal].threads, is_in_team);
    return serves_goal ? 0 : team.has_work ? 1 : 2;
  };
  std::vector<Team> teams;
  for (const int turn : {0, 1, 2}) {
    for (const auto& [first, team] : by_first_thread) {
      if (turn_of(team) == turn) teams.push_back(team);
    }
  }
  return teams;
}

Parts independent_parts(const Program& program) {
  if (!may_split(program)) return {};
  const Plan plan(program, {});
  Groups groups(plan);
  const auto first_thread_with = [&](uint32_t thread) {
    return groups.root_of({Groups::kThread, thread}).second;
  };
  ThreadSet first_threads;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    first_threads.insert(first_thread_with(thread));
  }
  if (first_threads.size() < 2) return {};

  Parts parts;
  for (const uint32_t first : first_threads) parts.programs.push_back(part_of(program, groups, first));
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    parts.part_of_thread.push_back(
        std::distance(first_threads.begin(), first_threads.find(first_thread_with(thread))));
  }
  std::map<uint32_t, std::vector<Poster>> posters_of_path;  // Of those that can fail.
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    ThreadSet posting_parts;
    for (const EndId end : {2 * pair, 2 * pair + 1}) {
      for (const uint32_t thread : plan.usage.ends[end].posters()) {
        posting_parts.insert(first_thread_with(thread));
        if (program.link_failures > 0 && !program.queue_pairs[pair].reliable)
          posters_of_path[program.queue_pairs[pair].path].push_back(
              {parts.part_of_thread[thread], thread, end});
      }
    }
    if (posting_parts.size() > 1) parts.shared_pairs.push_back(pair);
  }
  if (has_avoidable(program, Code::kAbort)) expose(parts, posters_of_path);
  return parts;
}

}  // namespace ringcheck

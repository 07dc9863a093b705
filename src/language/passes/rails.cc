// Which queue pairs an `abort` gives up for besides those that it names. docs/language.md, "Giving up", has
// the rule.
//
// A broken failover can have the very runs of a correct ring that has none. So every queue pair of a ring is
// taken for a *rail*, unless the variant says that it is none, or it has one of a few narrow shapes. Each
// shape must hold on all ways through the code, so that a doubt gives a violation.
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <set>
#include <vector>

#include "language/crashes.h"
#include "language/passes/last_steps.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

constexpr int64_t kTimedOutStatus = 1;  // RETRY_EXC.

// A ring is a set of threads that are in touch, with the directions of queue pairs that they use. A direction
// goes by its requester's end.
class Rings {
 public:
  explicit Rings(const Program& program) : program_(program) {
    for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
      if (program.threads[thread].is_clock) continue;
      for (const Instruction& at : program.threads[thread].code) join_step({kThread, thread}, at);
    }
    for (uint32_t timer = 0; timer < program.timers.size(); ++timer) {
      for (const uint32_t other : program.timers[timer].outlasts) join({kTimer, timer}, {kTimer, other});
    }
  }

  size_t of_thread(uint32_t thread) { return sets_.find_set(number_of({kThread, thread})); }
  bool is_used(EndId end) const { return numbers_.contains({kDirection, end}); }
  bool uses(size_t ring, EndId end) {
    return is_used(end) && sets_.find_set(number_of({kDirection, end})) == ring;
  }

 private:
  enum Kind : uint8_t { kThread, kWord, kDirection, kStream, kTimer, kPool, kRegion };
  using Thing = std::pair<Kind, uint32_t>;

  size_t number_of(Thing thing) { return numbers_.try_emplace(thing, numbers_.size()).first->second; }

  void join(Thing one, Thing other) {
    if (other.second != kNone) sets_.union_set(number_of(one), number_of(other));
  }

  // Who waits for a host's crash may be the heir of anything that it did.
  void join_host(Thing thread, uint32_t host) {
    for (uint32_t id = 0; id < program_.threads.size(); ++id) {
      if (program_.threads[id].host == host) join(thread, {kThread, id});
    }
    for (const EndId end : ends_of_host(program_, host)) join(thread, {kDirection, peer_of(end)});
  }

  void join_step(Thing thread, const Instruction& at) {
    for (const WordRef& word : {at.word, at.post.remote, at.post.local}) {
      if (word.array == kNone || is_on_lock(program_, at)) continue;
      if (const Array& array = program_.arrays[word.array];
          array.is_crash_mark && can_crash(program_, array.host))
        join_host(thread, array.host);
      const auto [first, last] = addresses_of(program_, word, at.post.words);
      for (uint32_t address = first; address <= last; ++address) join(thread, {kWord, address});
    }
    join(thread, {kTimer, is_on_timer(at.code) ? at.number : kNone});
    join(thread, {kRegion, is_on_region(at.code) ? at.number : at.post.region});
    join(thread, {kPool, at.code == Code::kPostRecv ? at.number : pool_rung_by(program_, at)});
    const bool only_requests =
        !is_on_events(at.code) && needs(at.code, of(Condition::kRoom, Condition::kCompletion));
    const bool only_receives = at.code == Code::kRecv || at.code == Code::kHasNotice;
    for (const uint32_t id : at.pick.ids) {
      if (is_on_stream(at.code)) {
        join(thread, {kStream, id});
        continue;
      }
      if (!only_receives) join(thread, {kDirection, id});
      if (!only_requests) join(thread, {kDirection, peer_of(id)});
      if (at.post.notice != kNone) join(thread, {kPool, program_.pool_of(peer_of(id))});
    }
  }

  const Program& program_;
  std::map<Thing, size_t> numbers_;
  boost::disjoint_sets_with_storage<> sets_{program_.threads.size() + program_.words + program_.ends() +
                                            program_.streams.size() + program_.timers.size() +
                                            program_.pools.size() + program_.regions.size()};
};

using Verbs = std::vector<std::set<Verb>>;  // Those that are posted on each end.

Verbs find_verbs(const Program& program) {
  Verbs verbs(program.ends());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code != Code::kPost) continue;
      for (const EndId end : at.pick.ids)
        verbs[end].insert(is_write(at.post.verb) ? Verb::kWrite : at.post.verb);
    }
  }
  return verbs;
}

// Whether it owes something, or can give up by itself. A service that only keeps a queue pair alive, or waits
// to take it over, does neither.
bool has_own_work(const Thread& thread) {
  const auto is_work = [](const Instruction& at) {
    return at.code == Code::kDeliver || at.code == Code::kProgress || at.code == Code::kAbort;
  };
  return !thread.is_clock && (!thread.is_service || std::ranges::any_of(thread.code, is_work));
}

// The rails of one thread's ring. Each is an index in Program::queue_pairs.
class Rails {
 public:
  using Pairs = std::vector<uint32_t>;

  // The standby that a ring never turns to is in touch with none of it. So the ring has each queue pair that
  // nobody posts on, and each of the thread's host, unless a thread there is in touch with it, and with some
  // work.
  Rails(const Program& program, const Verbs& verbs, Rings& rings, uint32_t thread)
      : program_(program), thread_(program.threads[thread]), verbs_(verbs.size()) {
    const size_t ring = rings.of_thread(thread);
    std::set<size_t> at_work;
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      if (has_own_work(program.threads[id])) at_work.insert(rings.of_thread(id));
    }
    std::set<size_t> rings_here;
    bool hears_all = false;  // Any queue pair's error can bring `quiet()` about.
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      const Thread& member = program.threads[id];
      if (member.host == thread_.host && at_work.contains(rings.of_thread(id)))
        rings_here.insert(rings.of_thread(id));
      if (rings.of_thread(id) != ring) continue;
      hears_all |= std::ranges::count(member.code, Code::kQuiet, &Instruction::code) != 0;
      if (member.host == thread_.host) neighbours_.push_back(&member);
    }
    for (uint32_t id = 0; id < program.queue_pairs.size(); ++id) {
      bool belongs = !rings.is_used(2 * id) && !rings.is_used(2 * id + 1);
      for (const EndId end : {2 * id, 2 * id + 1}) {
        if (!rings.uses(ring, end)) continue;
        verbs_[end] = verbs[end];
        belongs = true;
      }
      if (!belongs && !hears_all) foreign_.push_back(id);
      const auto has_it = [&](size_t other) {
        return rings.uses(other, 2 * id) || rings.uses(other, 2 * id + 1);
      };
      const bool is_spare =
          (verbs[2 * id].empty() && verbs[2 * id + 1].empty()) ||
          (std::ranges::count(pair(id).hosts, thread_.host) != 0 && std::ranges::none_of(rings_here, has_it));
      if (!(belongs || is_spare) || !pair(id).fails_over) continue;
      pairs_.push_back(id);
      if (!pair(id).reliable) weak_.push_back(id);
    }
  }

  const Pairs& foreign() const { return foreign_; }

  // By queue pair of the ring, another that fails with its path.
  std::map<uint32_t, uint32_t> twins() const {
    std::map<uint32_t, uint32_t> twins;
    for (const uint32_t id : weak_) {
      for (const uint32_t other : weak_) {
        if (other != id && pair(other).path == pair(id).path) twins.emplace(id, other);
      }
    }
    return twins;
  }

  // By rail that a plain `abort` gives up for, the queue pairs whose strike counts for it.
  std::map<uint32_t, Pairs> given_up() const {
    std::map<uint32_t, Pairs> rails;
    const std::map<uint32_t, Pairs> paths = like_paths();
    for (const auto& [path, ids] : paths) rails[ids[0]] = ids;
    for (const uint32_t id : pairs_) {
      if (pair(id).reliable ? !has_another_use(id) : paths.empty()) rails[id] = {id};
    }
    if (rails.size() == 1) rails.clear();  // It has no standby.
    return rails;
  }

  // Whether the host leaves the failover to its peer. Each rail that can fail needs a thread that follows it
  // to a standby of its own, or else it may be the standby of another.
  bool only_follows() const {
    std::set<uint32_t> taken;
    const auto is_followed = [&](uint32_t rail) {
      return std::ranges::any_of(neighbours_, [&](const Thread* thread) {
        const uint32_t standby = standby_of(*thread, rail);
        return standby != kNone && taken.insert(standby).second;
      });
    };
    return std::ranges::any_of(weak_, [&](uint32_t id) { return standby_of(thread_, id) != kNone; }) &&
           std::ranges::all_of(weak_, is_followed);
  }

 private:
  using Post = std::pair<uint32_t, Verb>;  // With its host.

  const QueuePair& pair(uint32_t id) const { return program_.queue_pairs[id]; }

  static bool is_on(const Instruction& at, const Pairs& ids) {
    return is_on_end(at.code) &&
           std::ranges::any_of(at.pick.ids, [&](EndId end) { return std::ranges::count(ids, end / 2) != 0; });
  }

  static bool is_only_on(const Instruction& at, const Pairs& ids) {
    return is_on(at, ids) &&
           std::ranges::all_of(at.pick.ids, [&](EndId end) { return std::ranges::count(ids, end / 2) != 0; });
  }

  static bool uses(const Thread& thread, uint32_t id) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) { return is_on(at, {id}); });
  }

  static bool looks_for_errors(const Instruction& at) {
    using enum Code;
    return at.code == kPoll || at.code == kHasCompletion || at.code == kFailed || at.code == kDrained;
  }

  bool is_watched(uint32_t id) const {
    return std::ranges::any_of(neighbours_, [&](const Thread* thread) {
      return std::ranges::any_of(
          thread->code, [&](const Instruction& at) { return looks_for_errors(at) && is_on(at, {id}); });
    });
  }

  std::set<Post> posts_on(uint32_t id) const {
    std::set<Post> posts;
    for (const EndId end : {2 * id, 2 * id + 1}) {
      for (const Verb verb : verbs_[end]) posts.emplace(program_.host_of(end), verb);
    }
    return posts;
  }

  bool has_hosts_of(uint32_t id, const Pairs& others) const {
    return std::ranges::all_of(others, [&](uint32_t other) {
      return std::ranges::is_permutation(pair(id).hosts, pair(other).hosts);
    });
  }

  bool has_own_verbs(uint32_t id, const Pairs& others) const {
    const std::set<Post> own = posts_on(id);
    return !own.empty() && std::ranges::none_of(others, [&](uint32_t other) {
      return other != id && std::ranges::find_first_of(own, posts_on(other)) != own.end();
    });
  }

  // The queue pairs that can fail, by path, if each of several paths has the same division of labour, as into
  // data and a probe. Then each path is one rail. A loss would strike only a part of it.
  std::map<uint32_t, Pairs> like_paths() const {
    std::map<uint32_t, Pairs> paths;
    for (const uint32_t id : weak_) paths[pair(id).path].push_back(id);
    if (paths.size() < 2 || program_.loss > 0) return {};
    const Pairs& first = paths.begin()->second;
    const auto posts = [&](uint32_t id) { return posts_on(id); };
    for (const auto& [path, ids] : paths) {
      if (!std::ranges::is_permutation(ids, first, {}, posts, posts)) return {};
      for (const uint32_t id : ids) {
        if (!has_own_verbs(id, ids) || !has_hosts_of(id, first)) return {};
      }
    }
    return paths;
  }

  bool only_brings_data(uint32_t id) const {
    const std::set<Post> posts = posts_on(id);
    return std::ranges::none_of(posts, [&](const Post& post) { return post.first == thread_.host; }) &&
           std::ranges::any_of(posts, [](const Post& post) { return !replies(post.second); });
  }

  // kNone, unless the thread takes in no other rail that can fail, and gives up only on what it then receives
  // on a `reliable` standby. That one brings all that the rail does, and its host never looks for its errors.
  uint32_t standby_of(const Thread& thread, uint32_t rail) const {
    const auto tells_last = [&](uint32_t id) {
      const auto is_told = [&](const Instruction& at) {
        return at.code == Code::kRecv && is_only_on(at, {id});
      };
      const auto waits_to_be_told = [&](const Instruction& at) {
        return !looks_for_errors(at) || comes_before_aborts(thread, at.next, is_told);
      };
      return pair(id).reliable && only_brings_data(id) &&
             std::ranges::includes(posts_on(id), posts_on(rail)) && !is_watched(id) &&
             comes_before_aborts(thread, 0, is_told) && std::ranges::all_of(thread.code, waits_to_be_told);
    };
    const auto standby = std::ranges::find_if(pairs_, tells_last);
    const bool follows =
        std::ranges::any_of(thread.code, is_plain_abort) && only_brings_data(rail) &&
        std::ranges::all_of(weak_, [&](uint32_t id) { return uses(thread, id) == (id == rail); });
    return follows && standby != pairs_.end() ? *standby : kNone;
  }

  bool is_private(uint32_t id) const {
    return std::ranges::all_of(
        neighbours_, [&](const Thread* thread) { return uses(*thread, id) == (thread == &thread_); });
  }

  bool is_followed_by(uint32_t id, const StepTest& is_wanted) const {
    return std::ranges::all_of(thread_.code, [&](const Instruction& at) {
      return !is_on(at, {id}) || comes_before_aborts(thread_, at.next, is_wanted);
    });
  }

  bool has_another_use(uint32_t id) const {
    return returns_credits(id) || controls_a_failover(id) || serves_refusals(id);
  }

  // Whether data may go from that end to its peer. With no post at all, it may be meant to go either way.
  bool carries_from(EndId end) const {
    const std::set<Verb>& of_peer = verbs_[peer_of(end)];
    return !verbs_[end].empty() || of_peer.empty() || std::ranges::any_of(of_peer, has_result);
  }

  // It carries data only against each rail that can fail, and the thread gives up straight at an error.
  bool returns_credits(uint32_t id) const {
    const EndId from = carries_from(2 * id) ? 2 * id : 2 * id + 1;
    const auto runs_against = [&](uint32_t other) {
      const EndId end = carries_from(2 * other) ? 2 * other : 2 * other + 1;
      return !carries_from(peer_of(end)) && !pair(other).is_loopback() &&
             program_.host_of(end) == program_.host_of(peer_of(from)) &&
             program_.host_of(peer_of(end)) == program_.host_of(from);
    };
    const auto sees_error = [&](const Instruction& at) {
      return looks_for_errors(at) && is_only_on(at, weak_);
    };
    return !carries_from(peer_of(from)) && std::ranges::all_of(weak_, runs_against) &&
           gives_up_straight_at(thread_, sees_error);
  }

  // It is no last resort, since the thread hears from its peer there, and goes on to one of several rails
  // that can fail.
  bool controls_a_failover(uint32_t id) const {
    const auto hears = [&](const Instruction& at) { return at.code == Code::kRecv && is_only_on(at, {id}); };
    const auto tries_a_rail = [&](const Instruction& at) {
      return at.code == Code::kPost && is_only_on(at, weak_);
    };
    const auto goes_on = [&](const Instruction& at) {
      return !is_on(at, {id}) || can_reach(thread_, at.next, tries_a_rail);
    };
    return weak_.size() > 1 && is_private(id) && has_hosts_of(id, weak_) && has_own_verbs(id, weak_) &&
           std::ranges::any_of(thread_.code, hears) && std::ranges::all_of(thread_.code, goes_on) &&
           is_followed_by(id, tries_a_rail);
  }

  // The thread says in so many words that it gives up at a time-out, and turns to this one at a refusal.
  bool serves_refusals(uint32_t id) const {
    const auto is_refusable = [&](const Instruction& at) {
      return at.code == Code::kPost && at.post.notice != kNone &&
             std::ranges::any_of(weak_,
                                 [&](uint32_t other) { return pair(other).rnr_fails && is_on(at, {other}); });
    };
    return is_private(id) && !posts_on(id).empty() && std::ranges::any_of(thread_.code, is_refusable) &&
           is_followed_by(id, [](const Instruction&) { return false; }) &&
           is_behind_status(program_, thread_, kTimedOutStatus, is_plain_abort) &&
           is_behind_status(program_, thread_, kRefusedStatus,
                            [&](const Instruction& at) { return is_on(at, {id}); });
  }

  const Program& program_;
  const Thread& thread_;
  Verbs verbs_;                            // Only those of this ring.
  std::vector<const Thread*> neighbours_;  // The ring's threads on its host, with itself.
  Pairs pairs_;                            // Those of the ring that may have a part in a failover.
  Pairs weak_;                             // Those of them that are not `reliable`.
  Pairs foreign_;
};

}  // namespace

void find_rails(Program& program) {
  const Program narrowed = with_narrow_picks(program);
  const Verbs verbs = find_verbs(narrowed);
  Rings rings(narrowed);
  size_t most = 0;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (std::ranges::count(thread.code, Code::kAbort, &Instruction::code) == 0) continue;
    const Rails rails(narrowed, verbs, rings, id);
    Failover& failover = thread.failover;
    failover.foreign = rails.foreign();
    if (program.link_failures + program.nic_failures > 0) failover.twins = rails.twins();
    if (std::ranges::any_of(thread.code, is_plain_abort)) {
      failover.witnesses = rails.given_up();
      failover.may_lose_data = program.nic_failures > 0 && rails.only_follows();
    }
    for (const auto& [rail, witnesses] : failover.witnesses) {
      failover.rails.push_back(rail);
      for (const uint32_t pair : witnesses) program.queue_pairs[pair].is_witness = true;
    }
    most = std::max<size_t>({most, failover.rails.size(), failover.twins.empty() ? 0U : 2U});
    for (const Instruction& at : thread.code) most = std::max(most, at.named.size());
  }
  program.counted_faults = most > 1 || program.crashes > 0 ? most : 0;
}

}  // namespace ringcheck::language

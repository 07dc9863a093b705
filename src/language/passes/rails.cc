// Which queue pairs an `abort` gives up for besides those that it names. docs/language.md, "Giving up", has
// the rule.
//
// A broken failover can have the very runs of a correct ring that has none. So any two queue pairs of a ring
// that could stand in for each other are taken for *rails*, unless the variant says that they are not. Where
// the verbs leave that open, the last steps of the thread that gives up decide.
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "language/crashes.h"
#include "language/passes/last_steps.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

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

// The rails of one thread's ring. Each is an index in Program::queue_pairs.
class Rails {
 public:
  // A queue pair that nobody posts on may be the standby that a ring never turns to, so each ring has it.
  Rails(const Program& program, const Verbs& verbs, Rings& rings, uint32_t thread)
      : program_(program), thread_(program.threads[thread]), verbs_(verbs.size()) {
    const size_t ring = rings.of_thread(thread);
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      if (rings.of_thread(id) == ring) note_steps(program.threads[id]);
    }
    for (uint32_t id = 0; id < program.queue_pairs.size(); ++id) {
      bool belongs = !rings.is_used(2 * id) && !rings.is_used(2 * id + 1);
      for (const EndId end : {2 * id, 2 * id + 1}) {
        if (!rings.uses(ring, end)) continue;
        verbs_[end] = verbs[end];
        belongs = true;
      }
      if (!belongs && !hears_all_) foreign_.push_back(id);
      const bool is_spare = verbs[2 * id].empty() && verbs[2 * id + 1].empty();
      if ((belongs || is_spare) && pair(id).fails_over) pairs_.push_back(id);
    }
    std::vector<uint32_t> able;
    std::ranges::copy_if(pairs_, std::back_inserter(able), [&](uint32_t id) { return !has_another_use(id); });
    std::ranges::copy_if(able, std::back_inserter(rails_), [&](uint32_t id) {
      return std::ranges::any_of(able, [&](uint32_t other) { return stand_in(id, other); });
    });
  }

  const std::vector<uint32_t>& foreign() const { return foreign_; }

  // By queue pair of the ring, a rail that fails with its path.
  std::map<uint32_t, uint32_t> twins() const {
    std::map<uint32_t, uint32_t> twins;
    for (const uint32_t id : pairs_) {
      for (const uint32_t rail : rails_) {
        if (rail != id && fail_together(id, rail)) twins.emplace(id, rail);
      }
    }
    return twins;
  }

  // Those that a plain `abort` gives up for: the main ones, each that outlives them, the last resorts, and at
  // least two. That leaves out the probes and control channels of a failover.
  std::vector<uint32_t> given_up() const {
    std::vector<uint32_t> chosen = main_rails();
    if (chosen.empty()) return chosen;
    for (const uint32_t id : rails_) {
      const auto goes_with = [&](uint32_t other) {
        return (is_idle(id) || std::ranges::is_permutation(pair(id).hosts, pair(other).hosts)) &&
               (pair(id).reliable || fail_together(id, other));
      };
      if (std::ranges::count(chosen, id) == 0 &&
          (std::ranges::none_of(chosen, goes_with) || is_last_resort(id, chosen)))
        chosen.push_back(id);
    }
    if (chosen.size() == 1)
      chosen.push_back(*std::ranges::find_if(rails_, [&](uint32_t id) { return stand_in(id, chosen[0]); }));
    return chosen;
  }

  // A ring may learn from a probe that a rail's path has failed. No fault strikes a rail of datagrams.
  std::map<uint32_t, std::vector<uint32_t>> witnesses(const std::vector<uint32_t>& chosen) const {
    std::map<uint32_t, std::vector<uint32_t>> witnesses;
    for (const uint32_t rail : chosen) {
      if (pair(rail).is_ud() || only_reconnects(rail, chosen)) continue;
      for (uint32_t id = 0; id < program_.queue_pairs.size(); ++id) {
        if (id == rail || (fail_together(id, rail) && !is_idle(id) && std::ranges::count(chosen, id) == 0))
          witnesses[rail].push_back(id);
      }
    }
    return witnesses;
  }

  // Whether the thread's host leaves the failover to its peer. Then it has a rail that outlives some adapter,
  // and whose errors it never looks for, so it cannot give up for lack of rails.
  bool only_follows(const std::vector<uint32_t>& chosen) const {
    const auto is_trusted = [&](uint32_t id) {
      return !watched_.contains(id) && std::ranges::any_of(chosen, [&](uint32_t other) {
        return !pair(other).reliable && !fail_together(id, other);
      });
    };
    return only_receives() && std::ranges::any_of(chosen, is_trusted);
  }

 private:
  void note_steps(const Thread& thread) {
    for (const Instruction& at : thread.code) {
      hears_all_ |= at.code == Code::kQuiet;
      if (!is_on_end(at.code)) continue;
      for (const EndId end : at.pick.ids) {
        const bool is_here = thread.host == thread_.host;
        if (is_here && looks_for_errors(at)) watched_.insert(end / 2);
        if (is_here || at.code == Code::kPost) (&thread == &thread_ ? own_ : shared_).insert(end / 2);
      }
    }
  }

  bool only_receives() const {
    bool receives = false;
    for (EndId end = 0; end < verbs_.size(); ++end) {
      if (program_.host_of(end) != thread_.host || pair(end / 2).reliable) continue;
      if (!verbs_[end].empty()) return false;
      receives |= !std::ranges::all_of(verbs_[peer_of(end)], replies);
    }
    return receives;
  }

  const QueuePair& pair(uint32_t id) const { return program_.queue_pairs[id]; }
  bool is_idle(uint32_t id) const { return verbs_[2 * id].empty() && verbs_[2 * id + 1].empty(); }
  bool is_loopback(uint32_t id) const { return pair(id).hosts[0] == pair(id).hosts[1]; }

  bool can_fail(uint32_t id) const {
    return !pair(id).reliable ||
           std::ranges::any_of(pair(id).hosts, [&](uint32_t host) { return can_crash(program_, host); });
  }

  bool can_break(uint32_t id) const { return can_fail(id) || pair(id).notes_mistakes; }

  bool fail_together(uint32_t one, uint32_t other) const {
    return !pair(one).reliable && !pair(other).reliable && pair(one).path == pair(other).path;
  }

  // Whether data may go from that end to its peer. With no post at all, it may be meant to go either way.
  bool carries_from(EndId end) const {
    const std::set<Verb>& of_peer = verbs_[peer_of(end)];
    return !verbs_[end].empty() || of_peer.empty() || std::ranges::any_of(of_peer, has_result);
  }

  static bool any_ends(uint32_t one, uint32_t other, const auto& match) {
    return match(2 * one, 2 * other) || match(2 * one, 2 * other + 1) || match(2 * one + 1, 2 * other) ||
           match(2 * one + 1, 2 * other + 1);
  }

  // Whether one host posts on both, with verbs for which `kind` gives the same.
  bool post_alike(uint32_t one, uint32_t other, auto kind) const {
    return any_ends(one, other, [&](EndId first, EndId second) {
      return program_.host_of(first) == program_.host_of(second) &&
             std::ranges::find_first_of(verbs_[first], verbs_[second], {}, kind, kind) != verbs_[first].end();
    });
  }

  bool has_own_verbs(uint32_t id, const std::vector<uint32_t>& others) const {
    return std::ranges::none_of(
        others, [&](uint32_t other) { return other != id && post_alike(id, other, std::identity()); });
  }

  // Nothing breaks it, and the thread does not turn to it at last. So a second fault elsewhere pays for it.
  bool only_reconnects(uint32_t id, const std::vector<uint32_t>& others) const {
    return !can_break(id) && !is_idle(id) && has_own_verbs(id, others) &&
           !LastSteps(program_, thread_, id).must_post(others);
  }

  // A `reliable` one can never carry what a fault lost if it serves only refusals, or only a goodbye by
  // another verb. The thread gives up whatever becomes of either.
  bool has_another_use(uint32_t id) const {
    if (can_fail(id) || is_idle(id) || shared_.contains(id)) return false;
    const LastSteps steps(program_, thread_, id);
    const auto refuses = [&](uint32_t other) { return other != id && pair(other).rnr_fails; };
    return (has_own_verbs(id, pairs_) && steps.must_post(pairs_) && !steps.may_heed_outcome(pairs_)) ||
           (std::ranges::any_of(pairs_, refuses) && steps.posts_only_if_refused() &&
            !steps.may_heed_outcome({}));
  }

  bool is_last_resort(uint32_t id, const std::vector<uint32_t>& others) const {
    const LastSteps steps(program_, thread_, id);
    return can_break(id) && steps.may_work_on() && steps.must_post(others);
  }

  // Whichever way it carries data, the thread hopes for `spare` when `id` has failed.
  bool falls_back(uint32_t id, uint32_t spare) const {
    return own_.contains(id) && own_.contains(spare) &&
           LastSteps(program_, thread_, spare).must_find_failed({id});
  }

  bool stand_in(uint32_t one, uint32_t other) const {
    if (one == other || !(can_fail(one) || can_fail(other))) return false;
    const auto run_alike = [&](EndId first, EndId second) {
      const bool meet = program_.host_of(first) == program_.host_of(second) ||
                        program_.host_of(peer_of(first)) == program_.host_of(peer_of(second));
      return meet && carries_from(first) && carries_from(second);
    };
    // A loopback meets all that its host has, but one that only flushes stands in for no write.
    const bool are_alike = is_loopback(one) == is_loopback(other)
                               ? any_ends(one, other, run_alike)
                               : can_break(is_loopback(one) ? one : other) && post_alike(one, other, replies);
    return are_alike || falls_back(one, other) || falls_back(other, one);
  }

  // Of the sets of rails on which one host posts one verb, that with the most that are not `reliable`.
  std::vector<uint32_t> main_rails() const {
    std::map<std::pair<uint32_t, Verb>, std::set<uint32_t>> sets;
    for (const uint32_t id : rails_) {
      for (const EndId end : {2 * id, 2 * id + 1}) {
        for (const Verb verb : verbs_[end]) sets[{program_.host_of(end), verb}].insert(id);
      }
    }
    const auto rank = [&](const std::set<uint32_t>& ids) {
      return std::pair(std::ranges::count_if(ids, [&](uint32_t id) { return !pair(id).reliable; }),
                       ids.size());
    };
    std::set<uint32_t> most;
    for (const auto& [post, ids] : sets) most = std::ranges::max(most, ids, {}, rank);
    return {most.begin(), most.end()};
  }

  const Program& program_;
  const Thread& thread_;
  bool hears_all_ = false;       // The ring asks for `quiet()`, which any queue pair's error can bring about.
  std::set<uint32_t> own_;       // Those that the thread has a step on.
  std::set<uint32_t> shared_;    // Those that another thread of its host has one on, or any other posts on.
  std::set<uint32_t> watched_;   // Those whose errors its host looks for.
  Verbs verbs_;                  // Only those of this ring.
  std::vector<uint32_t> pairs_;  // Those of the ring that may have a part in a failover.
  std::vector<uint32_t> rails_;
  std::vector<uint32_t> foreign_;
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
    if (std::ranges::any_of(thread.code, is_plain_abort)) failover.rails = rails.given_up();
    failover.may_lose_data = program.nic_failures > 0 && rails.only_follows(failover.rails);
    failover.witnesses = rails.witnesses(failover.rails);
    for (const auto& [rail, witnesses] : failover.witnesses) {
      for (const uint32_t pair : witnesses) program.queue_pairs[pair].is_witness = true;
    }
    most = std::max<size_t>({most, failover.rails.size(), failover.twins.empty() ? 0U : 2U});
    for (const Instruction& at : thread.code) most = std::max(most, at.named.size());
  }
  program.counted_faults = most > 1 || program.crashes > 0 ? most : 0;
}

}  // namespace ringcheck::language

#include "report/model_limits.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "language/crashes.h"
#include "language/failures.h"
#include "language/passes/dependent_loads.h"
#include "language/tables/settings.h"
#include "merge/failing_ends.h"
#include "merge/usage.h"
#include "reference/trace/numbering.h"
#include "report/weakenings.h"
#include "report/words.h"

namespace ringcheck {
namespace {

constexpr size_t kMostPairsNamed = 8;

class ModelLimits {
 public:
  explicit ModelLimits(const Program& program)
      : program_(program),
        usage_(find_usage(program)),
        can_fail_(find_failing_ends(program, usage_)),
        but_devices_(std::ranges::any_of(program.arrays, &Array::device) ? ", but not in device memory"
                                                                         : "") {}

  std::vector<std::string> list() && {
    add_memory();
    add_settings();
    add_queues();
    add_faults();
    add_failed_requests();
    add_if(std::ranges::count(program_.arrays, kHostsLock, &Array::name) != 0,
           "the `atomic` blocks of a host that name no lock share one lock");
    add_if(has_step(program_, Code::kQuiet),
           "a timer that waits for `quiet()` outlasts all that is under way");
    add_if(std::ranges::any_of(program_.timers,
                               [](const DeclaredTimer& timer) { return !timer.outlasts.empty(); }),
           "a timer that `outlasts` another also outlasts the thread that stops that one");
    add_if(!program_.armed_queues.empty(),
           "an armed queue gives its event at once and only for a new entry, and holds one at most");
    add_if(std::ranges::any_of(program_.armed_queues, &ArmedQueue::of_notices),
           "every notice can give an event: no queue is armed for solicited ones only");
    add_if(!program_.timers.empty(),
           "no timer expires while another thread's `start` or `stop` of it, or of one that held it back, is "
           "behind a buffered store");
    add_if(has_sequence_numbers(program_),
           "with `reuse = same`, no packet outlives 2^23 later ones, and no reset starts amid the numbers of "
           "retransmitted copies");
    return std::move(phrases_);
  }

 private:
  void add_if(bool applies, std::string phrase) {
    if (applies) phrases_.push_back(std::move(phrase));
  }

  // The queue pairs that pass `test`, in words. Empty if there are none.
  std::string pairs(const auto& test) const {
    std::vector<std::string> names;
    for (const QueuePair& pair : program_.queue_pairs) {
      if (std::invoke(test, pair)) names.push_back(pair.name);
    }
    return names.empty() ? "" : listed(names, kMostPairsNamed);
  }

  // Whether some post passes `test`, which also gets its queue pair.
  bool posts(const auto& test) const {
    for (EndId end = 0; end < program_.ends(); ++end) {
      for (const Post* post : usage_.ends[end].posts) {
        if (test(*post, program_.queue_pair_of(end))) return true;
      }
    }
    return false;
  }

  // Whether some end passes `test`, which gets its id and its usage.
  bool an_end(const auto& test) const {
    for (EndId end = 0; end < program_.ends(); ++end) {
      if (test(end, usage_.ends[end])) return true;
    }
    return false;
  }

  // Whether the usage of some end that can fail passes `test`, which also gets its queue pair.
  bool fails(const auto& test) const {
    return an_end([&](EndId id, const EndUsage& end) {
      return can_fail_[id] && test(end, program_.queue_pair_of(id));
    });
  }

  std::string arm_phrase() const {
    if (program_.old.stores_follow_loads) return "the CPU orders like Arm, but no store passes a load";
    return has_step(program_, Code::kDeliver) && has_step(program_, Code::kPost)
               ? "the CPU orders like Arm, but a `deliver` copies its message, so a later post stays behind "
                 "those loads"
               : "the CPU orders like Arm";
  }

  void add_memory() {
    const auto is_relaxed = [](const QueuePair& pair) { return pair.placement == Placement::kAny; };
    const std::string relaxed = pairs(is_relaxed);
    add_if(relaxed.empty() || !std::ranges::all_of(program_.queue_pairs, is_relaxed),
           fmt::format("a queue pair's writes become visible in order{}{}",
                       relaxed.empty() ? "" : fmt::format(" (except on {})", relaxed), but_devices_));
    phrases_.emplace_back("no word is torn");
    phrases_.emplace_back(program_.cpu == Cpu::kTso ? "the CPU orders like x86"
                          : program_.cpu == Cpu::kArm
                              ? arm_phrase()
                              : "the CPU is sequentially consistent, which is stronger than x86");
    add_if(program_.cpu == Cpu::kArm &&
               (has_step(program_, Code::kCpuFetchAdd) || has_step(program_, Code::kCpuCompareSwap)),
           "a CPU atomic keeps its order with stores, which a relaxed one or a failed compare need not");
    add_if(program_.cpu == Cpu::kArm && program_.old.lock_is_fence &&
               std::ranges::any_of(program_.arrays, &Array::is_lock),
           "entering an `atomic` block is an `mfence`, which a lock that only acquires is not");
    const auto has_dependency = [](const Thread& thread) {
      return !thread.dates.empty() ||
             std::ranges::count(thread.code, language::kDependency, &Instruction::text) != 0;
    };
    add_if(std::ranges::any_of(program_.threads, has_dependency),
           "the compiler keeps each index dependent on the loads that it is computed from");
    add_if(program_.old.post_is_fence, "a post drains the store buffer");
  }

  // The settings that are stronger than some hardware is, less what other settings take from them.
  void add_settings() {
    const std::map<std::string, std::string> weakenings = weakenings_felt_by(program_);
    const auto add_row = [&](const auto& row) {
      if (row.weaker.assumed.empty() || !weakenings.contains(fmt::format("{}{}", kSettingPrefix, row.name)))
        return;
      if (row.name == "notice") return add_notices(row.weaker.assumed);
      const bool orders_requests = row.name == "atomics" || row.name == "landing";
      const std::string loose =
          pairs([](const QueuePair& pair) { return pair.any_arrival || pair.has_pieces(); });
      phrases_.push_back(
          fmt::format("{}{}", row.weaker.assumed,
                      orders_requests && !loose.empty() ? ", but for what can overtake on " + loose : ""));
    };
    std::ranges::for_each(kFabricSettings, add_row);
    std::ranges::for_each(kQueuePairSettings, add_row);
  }

  void add_notices(std::string_view on_connections) {
    const auto is_ordered = [](const Post& post, const QueuePair& pair) {
      return post.notice != kNone && !pair.early_notice;
    };
    const std::string unordered = pairs(&QueuePair::has_pieces);
    add_if(posts([&](const Post& post, const QueuePair& pair) {
             return is_ordered(post, pair) && !pair.has_pieces();
           }),
           fmt::format("{}{}{}", on_connections,
                       unordered.empty() ? "" : fmt::format(" (except on {})", unordered), but_devices_));
    add_if(posts([&](const Post& post, const QueuePair& pair) {
             return is_ordered(post, pair) && pair.is_srd() && is_write(post.verb);
           }),
           fmt::format("with `transport = srd`, an `imm` comes after its own write's data, and after what "
                       "had arrived for "
                       "the same words{}",
                       but_devices_));
  }

  void add_queues() {
    const std::string waiting = pairs([](const QueuePair& pair) { return !pair.overflows; });
    add_if(
        !waiting.empty(),
        fmt::format("with `when_full = wait`, a post on {} waits for room, where a real one fails", waiting));
    const bool receives = has_step(program_, Code::kRecv);
    const bool notifies = an_end([](EndId, const EndUsage& end) { return end.posts_notices(); });
    add_if((receives || notifies) && !program_.old.receives_are_endless,
           fmt::format("without a pool or a stated `notices`, no notice has to wait for a receive{}",
                       receives ? "; `recv` posts one again as soon as its thread's stores allow" : ""));
    const auto is_shared = [](const EndUsage& end, Condition entry) {
      return std::ranges::any_of(end.threads(&EndUse::waits_for, of(entry)), [&](uint32_t taker) {
        return has_other(end.threads(&EndUse::tests, of(entry)), taker) ||
               has_other(end.threads(&EndUse::waits_for, of(entry)), taker);
      });
    };
    add_if(program_.cpu != Cpu::kSc && an_end([&](EndId, const EndUsage& end) {
             return is_shared(end, Condition::kNotice) || is_shared(end, Condition::kCompletion) ||
                    (program_.cpu == Cpu::kArm && end.senders().size() > 1);
           }),
           "other threads see a `poll` or `recv` as soon as the stores before it");
    add_if(!program_.doorbells.empty(),
           "on EFA, an adapter has seen a receive once it has sent a later post or read from memory");
    const auto is_doorbell = [](const Array& array) { return array.doorbell_of != kNone; };
    if (has_step(program_, Code::kPostRecv) || std::ranges::any_of(program_.arrays, is_doorbell)) {
      phrases_.emplace_back("a `post_recv` takes effect no later than a store");
    }
    add_if(posts([](const Post& post, const QueuePair& pair) {
             return pair.any_arrival && !pair.has_pieces() && is_atomic(post.verb);
           }),
           "an atomic never arrives ahead of an earlier write");
    add_if(posts([](const Post& post, const QueuePair&) {
             return is_flush(post.verb) && post.remote.array == kNone;
           }),
           fmt::format("a flush covers all earlier writes of its queue pair{}", but_devices_));
    add_if(
        posts([](const Post& post, const QueuePair&) { return post.covers != 0; }),
        fmt::format(
            "a ranged or persistent flush covers its queue pair's earlier writes and atomics in its range{}",
            but_devices_));
  }

  void add_faults() {
    const std::string reliable = pairs(&QueuePair::reliable);
    add_if(!reliable.empty(), fmt::format("with `reliable`, no fault {}ever touches {}",
                                          program_.crashes > 0 ? "but a crash " : "", reliable));
    add_if(!program_.queue_pairs.empty() && program_.crashes == 0, "no host crashes");
    add_if(an_end([&](EndId id, const EndUsage& end) {
             return end.posts_keys() && can_crash(program_, program_.host_of(peer_of(id)));
           }),
           "a region keeps its key across a crash");
    const auto suspects = [&](const Instruction& at) {
      return at.code == Code::kLoad && program_.arrays[at.word.array].is_crash_mark;
    };
    add_if(
        std::ranges::any_of(program_.threads,
                            [&](const Thread& thread) { return std::ranges::any_of(thread.code, suspects); }),
        "`suspects` is never true of a host that has not crashed");
  }

  // The verbs promise none of these. See journal/failed-requests.md.
  void add_failed_requests() {
    const auto looks = [](const EndUsage& end) {
      return !end.posts.empty() && !end.threads(&EndUse::two_way, of(Condition::kCompletion)).empty();
    };
    const auto is_lossy_srd = [&](const QueuePair& pair) {
      return pair.is_srd() && !pair.reliable &&
             program_.loss + program_.link_failures + program_.nic_failures > 0;
    };
    const OldRules& old = program_.old;
    add_if(fails([](const EndUsage& end, const QueuePair&) { return end.posts_any(has_result); }),
           fmt::format("no result lands after {}a time-out, a refusal or an `ACCESS`, or twice, or if it is "
                       "served after an error",
                       old.giving_up_drops_results ? "" : "the completion of "));
    const auto reads_a_region = [](const Post* post) { return is_read(post->verb) && post->region != kNone; };
    add_if(old.errors_end_reads && an_end([&](EndId id, const EndUsage& end) {
             return (can_fail_[id] || end.resets()) && std::ranges::any_of(end.posts, reads_a_region);
           }),
           "no read is denied once it is sampled, nor once it is accepted if its requester has failed or "
           "reset");
    const auto lends = [](const EndUsage& end) {
      return end.posts_any(has_source) || end.posts_any(has_result);
    };
    add_if(an_end([&](EndId id, const EndUsage& end) { return outlives_death(program_, id) && lends(end); }),
           "a dead adapter uses a request's words only while it still owes that a completion");
    add_if(an_end([&](EndId id, const EndUsage& end) {
             return outlives_death(program_, id) && !end.posts.empty();
           }),
           "a dead adapter sends nothing that is posted after its death");
    add_if(an_end([&](EndId id, const EndUsage& end) {
             return can_die(program_, id) && !outlives_death(program_, id) && (lends(end) || looks(end));
           }),
           fmt::format("{}a dead adapter reads no source, lands no result and makes no `OK` completion",
                       old.death_stops_requests ? "" : "on `srd` and `ud`, "));
    add_if(an_end([&](EndId id, const EndUsage& end) {
             const bool is_cut_off =
                 old.death_ends_service || usage_.ends[peer_of(id)].resets() || end.posts_keys();
             return can_die(program_, peer_of(id)) && !end.posts.empty() && is_cut_off;
           }),
           old.death_stops_requests ? "a dead adapter serves and places nothing more"
           : old.death_ends_service
               ? "a dead adapter accepts nothing more, and places all that it has accepted or none of it"
               : "a dead adapter heeds a `reset` and a `revoke`");
    add_if(fails([&](const EndUsage& end, const QueuePair& pair) {
             return is_lossy_srd(pair) && pair.rnr_fails && end.posts_notices();
           }),
           "with `transport = srd`, no copy of a refused notice arrives");
    add_if(fails([&](const EndUsage& end, const QueuePair& pair) { return pair.is_srd() && looks(end); }),
           "with `transport = srd`, `failed` shows a time-out no sooner than its completion");
  }

  const Program& program_;
  const Usage usage_;
  const std::vector<bool> can_fail_;
  const std::string_view but_devices_;
  std::vector<std::string> phrases_;
};

}  // namespace

std::vector<std::string> model_limits(const Program& program) { return ModelLimits(program).list(); }

}  // namespace ringcheck

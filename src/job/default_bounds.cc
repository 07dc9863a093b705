#include "job/default_bounds.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "compiler/compile.h"
#include "language/doorbells.h"
#include "language/frontend.h"
#include "language/held_clocks.h"
#include "language/shared_calls.h"
#include "language/tables/settings.h"
#include "merge/buffered_posts.h"
#include "merge/failing_ends.h"
#include "merge/plan.h"
#include "merge/usage.h"

namespace ringcheck {
namespace {

// Finding a queue endless means filling it. So a bound passes these only if the variant's own sizes put it
// past.
constexpr uint32_t kMostRaisedAtRequester = 255;
constexpr uint32_t kMostRaisedAtResponder = 4096;

std::string bound_of(const SettingRow<QueuePair>& row, const QueuePair& pair) {
  return fmt::format("{}.{}", row.name, pair.name);
}

std::string_view pair_name_of(std::string_view bound) { return bound.substr(bound.find('.') + 1); }

const QueuePair* pair_of(const Program& program, std::string_view bound) {
  const auto pair = std::ranges::find(program.queue_pairs, pair_name_of(bound), &QueuePair::name);
  return pair == program.queue_pairs.end() ? nullptr : &*pair;
}

// Whether it carries only plain writes to words that nothing reads, as a probe does. A run can then place
// each of them just before the next is accepted, and nothing can tell, so one place in the queue is as good
// as any number.
bool is_unwatched(const Program& program, const Usage& usage, uint32_t pair) {
  const auto is_unread_write = [&](const Post* post) {
    const Array& target = program.arrays[post->remote.array];
    return !usage.arrays[post->remote.array].read && !target.device && target.region == kNone;
  };
  const auto is_harmless = [&](const Post* post) {
    return is_write(post->verb) && post->notice == kNone && is_unread_write(post);
  };
  return !program.queue_pairs[pair].has_pieces() && !program.queue_pairs[pair].any_arrival &&
         std::ranges::all_of(usage.ends[2 * pair].posts, is_harmless) &&
         std::ranges::all_of(usage.ends[2 * pair + 1].posts, is_harmless);
}

// For a queue pair that is unwatched. See compiler/pull/backlog.cc.
bool always_pulls_writes(const Plan& plan, uint32_t pair) {
  const auto persists = [&](const Post* post) { return plan.program.arrays[post->remote.array].persistent; };
  return plan.reductions.applies(Reduction::kPulledSteps, pair) && !plan.usage.resets_either_end(2 * pair) &&
         std::ranges::none_of(plan.usage.ends[2 * pair].posts, persists) &&
         std::ranges::none_of(plan.usage.ends[2 * pair + 1].posts, persists);
}

bool tests_room(const Program& program, uint32_t pair) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      return at.code == Code::kHasRoom &&
             std::ranges::any_of(at.pick.ids, [&](EndId end) { return end / 2 == pair; });
    });
  });
}

ThreadSet filling_at_once(const Program& program, uint32_t pool) {
  ThreadSet threads;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    for (const Instruction& at : program.threads[id].code) {
      if (at.code == Code::kPostRecv && at.number == pool) threads.insert(id);
    }
  }
  return threads;
}

// The threads whose store buffer can hold back something that another can miss: a call, a signal or a post. A
// late receive is a store, so there it matters though no notice misses it. Beside a fair goal it is enough
// that a buffered post keeps another thread's posts waiting.
ThreadSet hiding_behind_stores(const Program& program, const Usage& usage) {
  const std::vector<bool> can_fail = find_failing_ends(program, usage);
  ThreadSet threads;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const auto is_contested = [&](const EndUsage& end) {
      return end.posters().contains(id) && has_other(end.posters(), id);
    };
    const Thread& thread = program.threads[id];
    if (thread.buffers_signals || language::shares_calls(program, thread) ||
        posts_tell(program, usage, can_fail, id) ||
        (needs_cycle_search(program) && std::ranges::any_of(usage.ends, is_contested)))
      threads.insert(id);
  }
  return threads;
}

// The ends that pass the test with their thread, and whose `recv` gives its receive back at once.
Bounds late_recvs_where(const Program& searched, const auto& matters) {
  Bounds needed;
  for (uint32_t thread = 0; thread < searched.threads.size(); ++thread) {
    for (const BufferedCall& call : searched.threads[thread].prompt_receives) {
      if (matters(thread, call.end))
        needed.emplace(bound_of(kLateReceivesOfPair, searched.queue_pair_of(call.end)), 1);
    }
  }
  return needed;
}

// The pools whose receives take effect at once, and for which `matters` says that this may hide a run.
Bounds late_receives_where(const Program& searched, const std::vector<bool>& reached, const auto& matters) {
  const Usage usage = find_usage(searched);
  const ThreadSet hiding = hiding_behind_stores(searched, usage);
  // Only where a notice can be refused does a `recv` begin with a store.
  Bounds needed = late_recvs_where(searched, [&](uint32_t thread, EndId end) {
    return hiding.contains(thread) && searched.queue_pair_of(end).rnr_fails;
  });
  for (EndId end = 0; searched.cpu != Cpu::kSc && end < searched.ends(); ++end) {
    const QueuePair& pair = searched.queue_pair_of(end);
    const bool can_miss = searched.cpu == Cpu::kArm
                              ? pair.rnr_fails || pair.is_ud()
                              : reached[searched.points.full(end / 2, Points::kEmptyPool)];
    // A reset empties a pool, and waits only for its own thread's receives.
    const auto can_matter = [&](uint32_t thread) {
      return can_miss || hiding.contains(thread) || late_receives_stay_unseen(searched, end) ||
             has_other(usage.ends[end].resetters(), thread) || matters(searched.pools[searched.pool_of(end)]);
    };
    if (std::ranges::any_of(filling_at_once(searched, searched.pool_of(end)), can_matter))
      needed.emplace(bound_of(kLateReceivesOfPair, pair), 1);
  }
  needed.merge(missed_recvs(searched, reached));
  return needed;
}

void add_notice_bounds(const QueuePair& stated, const Program& searched, const Usage& usage, uint32_t index,
                       std::vector<DefaultBound>& bounds) {
  for (const EndId sender : {2 * index, 2 * index + 1}) {
    const Points::Queue queue = searched.queue_of_notices_from(sender);
    const bool is_pooled = queue == Points::kPooledNotices;
    if (stated.states_notices || !usage.ends[sender].posts_notices()) continue;
    const auto& row = searched.has_own_receives(peer_of(sender)) ? kReceivesOfPair : kNoticesOfPair;
    const bool refuses = !is_pooled && (stated.rnr_fails || stated.is_ud());
    bounds.push_back({bound_of(row, stated), searched.notice_places(peer_of(sender)), index, queue,
                      searched.points.full(index, queue), refuses, refuses});
  }
}

}  // namespace

bool can_be_searched(const Program& written, const Bounds& raised) {
  try {
    check_state_width(with_bounds(written, raised));
    return true;
  } catch (const InputError&) {
    return false;
  }
}

std::string_view setting_of(std::string_view bound) {
  if (kind_of(bound) == kReceivesOfPair.name) return kNoticesOfPair.name;
  return kind_of(bound) == kPostsOfPair.name ? "depth" : kind_of(bound);
}

Variant with_bounds(Variant variant, const Bounds& bounds) {
  for (const auto& [name, value] : bounds) {
    const std::string define = std::string(kSettingPrefix) + name;
    variant.defines[define] = std::to_string(value);
    if (std::ranges::count(variant.raised, define) == 0) variant.raised.push_back(define);
  }
  return variant;
}

Bounds raised_in(const Program& searched, Bounds raised) {
  std::erase_if(raised, [&](const auto& bound) {
    return kind_of(bound.first) != bound.first && pair_of(searched, bound.first) == nullptr;
  });
  return raised;
}

Program with_bounds(const Program& written, Bounds bounds) {
  bounds = raised_in(written, std::move(bounds));
  return bounds.empty() ? written : build_program(with_bounds(written.variant, bounds));
}

std::vector<DefaultBound> default_bounds(const Program& written, const Program& searched) {
  std::vector<DefaultBound> bounds;
  if (!written.states_stores)
    bounds.push_back(
        {.name = std::string(kStoresName), .value = searched.stores, .point = Points::kStoresFull});
  const Usage usage = find_usage(written);
  for (uint32_t index = 0; index < written.queue_pairs.size(); ++index) {
    const QueuePair& stated = written.queue_pairs[index];
    const QueuePair& pair = searched.queue_pairs[index];
    const auto add = [&](const SettingRow<QueuePair>& row, uint32_t value, Points::Queue queue) {
      bounds.push_back({bound_of(row, pair), value, index, queue, searched.points.full(index, queue)});
    };
    if (!stated.states_unplaced && !is_unwatched(written, usage, index))
      add(kUnplacedOfPair, pair.unplaced, Points::kPlacementQueue);
    if (!stated.states_stale && usage.resets_either_end(2 * index))
      add(kStaleOfPair, pair.most_stale(), Points::kStaleRequests);
    if (const bool is_tested = tests_room(written, index);
        !stated.states_depth && (is_tested || !stated.overflows)) {
      add(kPostsOfPair, pair.depth, Points::kSendQueue);
      bounds.back().refuses = stated.overflows;
      bounds.back().is_visible = is_tested;
    }
    add_notice_bounds(stated, searched, usage, index, bounds);
  }
  return bounds;
}

void Needs::add(const Needs& more) {
  late_receives.insert(more.late_receives.begin(), more.late_receives.end());
  for (const auto& [name, value] : more.waiting) waiting[name] = std::max(waiting[name], value);
  unsized.insert(more.unsized.begin(), more.unsized.end());
}

void Needs::add(const DefaultBound& full) {
  uint32_t& value = (full.is_visible ? unsized : waiting)[full.name];
  value = std::max(value, full.value);
}

Needs needs_of(const Program& written, const Program& searched, const std::vector<bool>& reached) {
  Needs needs{.late_receives =
                  late_receives_where(searched, reached, std::mem_fn(&SharedQueue::waits_for_stores))};
  for (const DefaultBound& bound : default_bounds(written, searched)) {
    if (reached[bound.point]) needs.add(bound);
  }
  return needs;
}

Bounds unwatched_waits(const Program& written, const Program& searched, Reductions reductions,
                       const std::vector<bool>& reached) {
  const Usage usage = find_usage(written);
  Bounds waits;
  if (reached[Points::kPrivateStoresFull] && !written.states_stores)
    waits.emplace(kStoresName, searched.stores);
  for (uint32_t index = 0; index < written.queue_pairs.size(); ++index) {
    const QueuePair& pair = searched.queue_pairs[index];
    if (reached[searched.points.full(index, Points::kPlacementQueue)] &&
        !written.queue_pairs[index].states_unplaced && is_unwatched(written, usage, index) &&
        !always_pulls_writes(Plan(searched, reductions), index))
      waits.emplace(bound_of(kUnplacedOfPair, pair), pair.unplaced);
  }
  return waits;
}

Bounds late_receives_for_hang(const Program& searched, const std::vector<bool>& reached, bool awaits_stores) {
  return late_receives_where(searched, reached,
                             [&](const SharedQueue& pool) { return awaits_stores && pool.waits_for_stores; });
}

Bounds missed_recvs(const Program& searched, const std::vector<bool>& reached) {
  return late_recvs_where(searched, [&](uint32_t /*thread*/, EndId end) -> bool {
    return reached.at(searched.points.full(end / 2, Points::kNoticeQueue));
  });
}

Bounds all_late_recvs(const Program& searched) {
  return late_recvs_where(searched, [](uint32_t /*thread*/, EndId /*end*/) { return true; });
}

Bounds all_late_receives(const Program& searched) {
  Bounds bounds;
  for (EndId end = 0; searched.cpu != Cpu::kSc && end < searched.ends(); ++end) {
    if (!filling_at_once(searched, searched.pool_of(end)).empty())
      bounds.emplace(bound_of(kLateReceivesOfPair, searched.queue_pair_of(end)), 1);
  }
  const bool adds_stores = !bounds.empty();
  bounds.merge(all_late_recvs(searched));
  if (!adds_stores || searched.states_stores) return bounds;
  const Needs room{.waiting = {{std::string(kStoresName), searched.stores}}};
  return raise_bounds(searched, bounds, room).value_or(bounds);
}

bool late_receives_lose_no_run(const Program& searched) {
  const auto has_both = [&](const Thread& thread) {
    return std::ranges::any_of(thread.code,
                               [](const Instruction& at) { return at.code == Code::kPostRecv; }) &&
           std::ranges::any_of(thread.code,
                               [&](const Instruction& at) { return buffers_store(searched, at.code); });
  };
  return searched.cpu == Cpu::kTso && std::ranges::none_of(searched.threads, has_both);
}

uint32_t most_of(std::string_view name, uint32_t value) {
  if (name == kStoresName) return limits::kStores;
  const auto* row = std::ranges::find(kBoundsOfPair, kind_of(name), &SettingRow<QueuePair>::name);
  const uint32_t allowed = row == kBoundsOfPair.end() ? limits::kDepth : row->high;
  const bool is_of_requester = setting_of(name) == "depth" || setting_of(name) == kStaleOfPair.name;
  const uint32_t usual = is_of_requester ? kMostRaisedAtRequester : kMostRaisedAtResponder;
  return value <= usual ? std::min(usual, allowed) : allowed;
}

std::optional<uint32_t> larger_value(std::string_view name, uint32_t value) {
  const uint32_t most = most_of(name, value);
  return value < most ? std::optional(std::clamp(2 * value, kLeastRaisedBound, most)) : std::nullopt;
}

std::optional<Bounds> with_larger(const Program& written, Bounds raised, const std::string& name,
                                  uint32_t value) {
  uint32_t fits = value;
  uint32_t too_wide = larger_value(name, value).value_or(value) + 1;
  for (uint32_t tried = too_wide - 1; tried > fits; tried = (fits + too_wide) / 2) {
    raised[name] = tried;
    (can_be_searched(written, raised) ? fits : too_wide) = tried;
  }
  raised[name] = fits;
  return fits > value ? std::optional(raised) : std::nullopt;
}

std::optional<Bounds> raise_bounds(const Program& written, Bounds raised, const Needs& needs) {
  if (!needs.late_receives.empty()) {
    raised.insert(needs.late_receives.begin(), needs.late_receives.end());
    return raised;
  }
  for (const auto& [name, value] : needs.waiting) {
    std::optional<Bounds> larger = with_larger(written, std::move(raised), name, value);
    if (!larger) return {};
    raised = *std::move(larger);
  }
  return raised;
}

std::string how_to_state(const Program& written, const Bounds& waiting) {
  const auto& [name, reached] = *waiting.begin();
  const std::vector<DefaultBound> bounds = default_bounds(written, written);
  const auto bound = std::ranges::find(bounds, name, &DefaultBound::name);
  return fmt::format("to accept a bound, state it, as with `{} = {};` in `fabric {{ }}`", setting_of(name),
                     bound == bounds.end() ? reached : bound->value);
}

std::string undecided_by(const Program& written, const Needs& needs) {
  if (!needs.unsized.empty()) {
    const auto& [name, value] = *needs.unsized.begin();
    return fmt::format(
        "{0} on {1} with the default `{2} = {3}`, so the verdict can depend on the real size; state it, as "
        "with `{2} = {3};` in `fabric {{ }}` or in that queue pair",
        setting_of(name) == "depth" ? "`has_room` finds the send queue full" : "a notice can find no receive",
        pair_name_of(name), setting_of(name), value);
  }
  if (needs.waiting.empty()) return "a late `post_recv` leaves it undecided";
  const auto& [name, value] = *needs.waiting.begin();
  return fmt::format("a default bound leaves it undecided: a step still waits with `{} = {}`{}; {}",
                     setting_of(name), value,
                     name == kStoresName ? "" : fmt::format(" on {}", pair_name_of(name)),
                     how_to_state(written, needs.waiting));
}

}  // namespace ringcheck

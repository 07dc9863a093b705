#include "job/default_bounds.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "compiler/compile.h"
#include "language/frontend.h"
#include "language/tables/settings.h"
#include "merge/usage.h"

namespace ringcheck {
namespace {

constexpr std::string_view kStoresName = "stores";
constexpr uint32_t kLeastRaisedBound = 8;

std::string bound_of(const SettingRow<QueuePair>& row, const QueuePair& pair) {
  return fmt::format("{}.{}", row.name, pair.name);
}

// How many unreceived notices each of its ends that has a pool can hold, at least.
uint32_t pooled_places(const Program& program, uint32_t pair) {
  uint32_t least = UINT32_MAX;
  for (const EndId end : {2 * pair, 2 * pair + 1}) {
    if (program.pool_of(end) != kNone) least = std::min(least, program.notice_places(end));
  }
  return least;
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

bool is_filled_at_once(const Program& program, uint32_t pool) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(
        thread.code, [&](const Instruction& at) { return at.code == Code::kPostRecv && at.number == pool; });
  });
}

bool can_be_searched(const Variant& variant) {
  try {
    check_state_width(build_program(variant));
    return true;
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace

Variant with_bounds(Variant variant, const Bounds& bounds) {
  for (const auto& [name, value] : bounds)
    variant.defines[std::string(kSettingPrefix) + name] = std::to_string(value);
  return variant;
}

std::optional<uint32_t> larger_value(std::string_view name, uint32_t value) {
  const std::string_view kind = name.substr(0, name.find('.'));
  const uint32_t most = kind == kStoresName            ? limits::kStores
                        : kind == kUnplacedOfPair.name ? limits::kUnplaced
                                                       : limits::kDepth;
  return value < most ? std::optional(std::clamp(2 * value, kLeastRaisedBound, most)) : std::nullopt;
}

Bounds needed_late_receives(const Program& searched, const nlohmann::json& result) {
  const auto missed = result.at("bounds").value("missed_receives", std::vector<std::string>());
  Bounds needed;
  for (EndId end = 0; searched.cpu != Cpu::kSc && end < searched.ends(); ++end) {
    const QueuePair& pair = searched.queue_pair_of(end);
    const bool can_miss = searched.cpu == Cpu::kArm ? pair.rnr_fails || pair.is_ud()
                                                    : std::ranges::count(missed, pair.name) != 0;
    if (can_miss && is_filled_at_once(searched, searched.pool_of(end)))
      needed.emplace(bound_of(kLateReceivesOfPair, pair), 1);
  }
  return needed;
}

Bounds waiting_defaults(const Program& job, const Program& searched, const nlohmann::json& result) {
  const Usage usage = find_usage(job);
  Bounds waiting;
  for (const nlohmann::json& wait : result.at("bounds").at("waited")) {
    if (wait.at("bound") == kStoresName) {
      if (!job.states_stores) waiting.emplace(kStoresName, searched.stores);
      continue;
    }
    const auto pair =
        std::ranges::find(job.queue_pairs, wait.at("queue_pair").get<std::string>(), &QueuePair::name);
    const auto index = static_cast<uint32_t>(pair - job.queue_pairs.begin());
    if (wait.at("queue") == "placement" && !pair->states_unplaced && !is_unwatched(job, usage, index))
      waiting.emplace(bound_of(kUnplacedOfPair, *pair), searched.queue_pairs[index].unplaced);
    if (wait.contains("pool") && !pair->states_depth)
      waiting.emplace(bound_of(kNoticesOfPair, *pair), pooled_places(searched, index));
    if (wait.at("queue") == "stale" && !pair->states_depth)
      waiting.emplace(bound_of(kStaleOfPair, *pair), searched.queue_pairs[index].most_stale());
  }
  return waiting;
}

std::optional<Bounds> raise_bounds(const Program& job, Bounds raised, const Bounds& waiting) {
  for (const auto& [name, value] : waiting) {
    const std::optional<uint32_t> larger = larger_value(name, value);
    if (!larger) return {};
    raised[name] = *larger;
  }
  return can_be_searched(with_bounds(job.variant, raised)) ? std::optional(raised) : std::nullopt;
}

std::string undecided_by(const Program& job, const Bounds& waiting) {
  const auto& [name, value] = *waiting.begin();
  std::string reached = fmt::format("`stores = {}`", value);
  std::string to_state = fmt::format("stores = {}", job.stores);
  for (const QueuePair& pair : job.queue_pairs) {
    if (name == bound_of(kUnplacedOfPair, pair)) {
      reached = fmt::format("`unplaced = {}` on {}", value, pair.name);
      to_state = fmt::format("unplaced = {}", pair.unplaced);
    } else if (name == bound_of(kNoticesOfPair, pair) || name == bound_of(kStaleOfPair, pair)) {
      reached = fmt::format("{} {} on {}", value,
                            name == bound_of(kStaleOfPair, pair) ? "stale requests" : "unreceived notices",
                            pair.name);
      to_state = fmt::format("depth = {}", pair.depth);
    }
  }
  return fmt::format(
      "it is safe up to {}, but a step still waits there, so that bound may hide a violation; "
      "to accept a bound, state it, as with `{};` in `fabric {{ }}`",
      reached, to_state);
}

}  // namespace ringcheck

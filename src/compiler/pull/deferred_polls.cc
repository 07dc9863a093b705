#include "compiler/pull/deferred_polls.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostRememberedPolls = 1 << 15;  // Of one arm.

template <typename Map, typename Find>
auto remembered(Map& map, const typename Map::key_type& key, const Find& find) {
  if (const auto found = map.find(key); found != map.end()) {
    return found->second;
  }
  if (map.size() == kMostRememberedPolls) {
    map.clear();
  }
  return map[key] = find();
}

}  // namespace

DeferredPolls::DeferredPolls(const PullTable& table)
    : table_(table), arm_of_(table.table.actions.size(), kNone) {
  for (uint32_t thread = 0; thread < table.threads.size(); ++thread) {
    const ThreadLayout& layout = table.layout.threads[thread];
    for (PollingArm& code : PollingArm::all_of(table.plan, thread)) {
      Arm arm{std::move(code)};
      uint32_t shift = 0;
      for (const uint32_t variable : arm.code.key) {
        const Type& type = table.program.threads[thread].variables[variable].type;
        const uint32_t bits = Range(type.low, type.high).bits();
        if (layout.scalar_of[variable] != kNone && shift + bits < 64) {
          arm.fields.push_back(
              {variable, shift, bits, type.low, &layout.scalars[layout.scalar_of[variable]]});
          shift += bits;
        }
      }
      for (uint32_t index = 0; index < arm_of_.size(); ++index) {
        const Action& action = table.table.actions[index];
        if (action.kind == ActionKind::kThread && action.actor == thread && action.pc == arm.code.choose &&
            action.choice == arm.code.arm) {
          arm_of_[index] = arms_.size();
        }
      }
      arms_.push_back(std::move(arm));
    }
  }
}

KnownScalars DeferredPolls::values_of(const Arm& arm, Key key) const {
  KnownScalars values(table_.program.threads[arm.code.thread].variables.size());
  for (const Field& field : arm.fields) {
    values[field.variable] =
        field.low + static_cast<int64_t>(key >> field.shift & ((Key{1} << field.bits) - 1));
  }
  return values;
}

DeferredPolls::Poll DeferredPolls::poll_of(Arm& arm, Key key, int64_t id) {
  return remembered(arm.polls, {key, id}, [&] {
    const std::optional<PollingArm::Poll> found = arm.code.defer(values_of(arm, key), id);
    if (!found) {
      return Poll();
    }
    Poll poll{paths_.try_emplace(found->path, paths_.size()).first->second, found->most_room, found->clashing,
              0, arm.code.end(found->after)};
    for (const Field& field : arm.fields) {
      poll.after |= static_cast<Key>(*found->after[field.variable] - field.low) << field.shift;
    }
    return poll;
  });
}

EndId DeferredPolls::end_of(uint32_t action, const uint64_t* state, std::span<const uint32_t> stepping) {
  Arm& arm = arms_[arm_of_[action]];
  Key key = 0;
  for (const Field& field : arm.fields) {
    key |= static_cast<Key>(field.column->read(state)) << field.shift;
  }
  const EndId end = remembered(arm.ends, key, [&] { return arm.code.end(values_of(arm, key)); });
  if (end >= PollingArm::kClosed) {
    return kNone;
  }
  const DirectionLayout& direction = table_.layout.directions[end];
  if (direction.failures.read(state) != 0 ||
      (direction.error.read(state) != 0 && direction.requests.read_size(state) != 0)) {
    return kNone;
  }
  ids_.clear();
  for (uint32_t entry = 0; entry < direction.completions.read_size(state); ++entry) {
    ids_.push_back(direction.completions.read(state, entry, Part::kId));
  }
  bool ends_unsignaled = false;
  for (uint32_t entry = 0, size = direction.requests.read_size(state); entry < size; ++entry) {
    ends_unsignaled = direction.requests.read(state, entry, Part::kSignaled) == 0;
    if (!ends_unsignaled && direction.requests.read(state, entry, Part::kLast) != 0) {
      ids_.push_back(direction.requests.read(state, entry, Part::kId));
    }
  }
  if (ids_.empty() || ids_.size() > kMostDeferredPolls) {
    return kNone;
  }
  ArmSet with_steps = 0;
  for (const uint32_t index : stepping) {
    const Action& other = table_.table.actions[index];
    with_steps |= other.actor == arm.code.thread && arm_of(other.choice) < kMostClashingArms
                      ? ArmSet{1} << arm_of(other.choice)
                      : 0;
  }
  const int64_t room = table_.room(end, state);
  // Only the first poll is tried, so no later one may reach other statements.
  uint32_t path = kNone;
  for (size_t index = 0; index < ids_.size(); ++index) {
    const Poll poll = poll_of(arm, key, ids_[index]);
    path = path == kNone ? poll.path : path;
    if (poll.path == kNone || poll.path != path || poll.most_room > room ||
        (poll.clashing & with_steps) != 0) {
      return kNone;
    }
    // The arm must be able to poll an error, for as long as a request is left to give one.
    const bool is_last = index + 1 == ids_.size() && !ends_unsignaled;
    if (poll.end_after != end && !(is_last && poll.end_after == PollingArm::kClosed)) {
      return kNone;
    }
    key = poll.after;
  }
  return end;
}

}  // namespace ringcheck::compiler

// Values that their reader cannot tell from others are replaced by those.
#include <algorithm>
#include <numeric>

#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

// The values that are not their own leaders. If there is none, it ends before it begins, or has one value.
Type followers_of(const Type& values, const auto& leader_of) {
  Type found{values.high, values.low};
  for (int64_t offset = 0; offset <= values.high - values.low; ++offset) {
    if (const int64_t value = values.low + offset; leader_of(offset) != value) {
      found = {std::min(found.low, value), value};
    }
  }
  return found;
}

void forget_classes(const Codegen& codegen, const ValueClasses& classes, Value row) {
  Emitter& code = codegen.code;
  const Type& values = classes.source.values;
  std::vector<uint64_t> leaders;
  std::vector<uint64_t> lows;
  std::vector<uint64_t> highs;
  for (const std::vector<uint16_t>& row : classes.leaders) {
    leaders.insert(leaders.end(), row.begin(), row.end());
    const Type followers = followers_of(values, [&](int64_t offset) { return values.low + row[offset]; });
    lows.push_back(followers.low);
    highs.push_back(followers.high);
  }
  const auto leader_of = [&](Value value) {
    return code.table(leaders, row * (values.high - values.low + 1) + (value - values.low)) + values.low;
  };
  replace_values(codegen, classes.source, {code.table(lows, row), code.table(highs, row), leader_of, true});
}

// How far the cursor has come for good. It is the least of all numbers where it can still fall.
Value floor_of(const Forgetting& forgetting, const PassedValues& passed) {
  const Codegen& codegen = forgetting.codegen;
  Emitter& code = codegen.code;
  const ThreadLayout& state = codegen.layout.threads[passed.thread];
  const auto rests_where = [&](const auto& holds) {
    std::vector<uint64_t> by_position;
    std::ranges::transform(state.rests, std::back_inserter(by_position), holds);
    return by_position.empty() ? 0 : code.table(by_position, state.position.get(code));
  };
  std::set<uint32_t> scalars(passed.floors.begin(), passed.floors.end());
  scalars.erase(kNone);
  Value floor = INT64_MIN;
  for (const uint32_t scalar : scalars) {
    const Value is_live =
        rests_where([&](Pc pc) { return codegen.plan.liveness.live(passed.thread, pc, scalar); }) &&
        !forgetting.prospects.of(passed.thread, [&](const Prospect& prospect) {
          return prospect.dead_variables.count({scalar, 0});
        });
    const uint32_t column = state.scalar_of[scalar];
    const Value value = (column == kNone ? 0 : state.scalars[column].get(code)) +
                        codegen.program.threads[passed.thread].variables[scalar].type.low;
    floor = select(rests_where([&](Pc pc) { return passed.floors[pc] == scalar; }),
                   select(is_live, value, INT64_MAX), floor);
  }
  return floor;
}

// No greater follower has been passed. A queue is full of those, and need not be gone through for them.
Value last_passed(Emitter& code, const PassedValues& passed, const Type& followers, Value cursor) {
  const int64_t low = passed.source.values.low;
  std::map<int64_t, int64_t> lasts;  // By the cursor that passes them.
  for (int64_t value = followers.low; value <= followers.high; ++value) {
    if (passed.leaders[value - low] != value) lasts[passed.passed_at[value - low]] = value;
  }
  if (lasts.empty()) return followers.high;
  const int64_t first = lasts.begin()->first;
  const uint64_t span = static_cast<uint64_t>(lasts.rbegin()->first) - first;
  if (span >= PassedValues::kMostValues) return followers.high;
  std::vector<uint64_t> by_cursor(span + 1);  // Less `low`.
  for (const auto& [at, value] : lasts) by_cursor[at - first] = value - low;
  std::inclusive_scan(by_cursor.begin(), by_cursor.end(), by_cursor.begin(), std::ranges::max);
  const Value index = select(cursor < first, 0, select(cursor < lasts.rbegin()->first, cursor - first, span));
  return code.table(by_cursor, index) + low;
}

void forget_passed(const Forgetting& forgetting, const PassedValues& passed) {
  const Type& values = passed.source.values;
  const Value cursor = floor_of(forgetting, passed);
  const auto stand_in = [&](Value value) {
    const auto entry = [&](const std::vector<int64_t>& table) {
      return forgetting.code.table(std::vector<uint64_t>(table.begin(), table.end()), value - values.low);
    };
    return select(cursor >= entry(passed.passed_at), entry(passed.leaders), value);
  };
  const Type followers = followers_of(values, [&](int64_t offset) { return passed.leaders[offset]; });
  replace_values(forgetting.codegen, passed.source,
                 {followers.low, last_passed(forgetting.code, passed, followers, cursor), stand_in});
}

Value is_delivered(const Codegen& codegen, uint32_t stream, Value number) {
  const StreamLayout& state = codegen.layout.streams[stream];
  return codegen.program.streams[stream].ordered ? number <= state.delivered.get(codegen.code)
                                                 : state.seen.get(codegen.code, number - 1);
}

// No greater value is a delivered message.
Value last_spent(const Codegen& codegen, const Slots& slots) {
  const int64_t low = codegen.program.arrays[slots.array].type.low;
  std::map<uint32_t, std::vector<uint64_t>> lasts;  // By stream and count of deliveries, less `low`.
  for (const auto& [value, message] : slots.messages) {
    if (!codegen.program.streams[message.stream].ordered || message.number > PassedValues::kMostValues) {
      return slots.messages.rbegin()->first;
    }
    std::vector<uint64_t>& by_count = lasts[message.stream];
    by_count.resize(std::max<size_t>(by_count.size(), message.number + 1));
    by_count[message.number] = value - low;
  }
  Value last = 0;
  for (auto& [stream, by_count] : lasts) {
    std::inclusive_scan(by_count.begin(), by_count.end(), by_count.begin(), std::ranges::max);
    const Value count = codegen.layout.streams[stream].delivered.get(codegen.code);
    const Value own =
        codegen.code.table(by_count, select(count < std::ssize(by_count), count, std::ssize(by_count) - 1));
    last = select(own > last, own, last);
  }
  return last + low;
}

void forget_slots(const Codegen& codegen, const Slots& slots) {
  Emitter& code = codegen.code;
  const Array& array = codegen.program.arrays[slots.array];
  Value stand_in = array.type.low;
  for (auto value = slots.stand_ins.rbegin(); value != slots.stand_ins.rend(); ++value) {
    const auto [stream, number] = slots.messages.at(*value);
    stand_in = select(is_delivered(codegen, stream, number), *value, stand_in);
  }
  std::map<uint32_t, std::vector<uint64_t>> numbers;  // By stream and value; 0 for none of that stream.
  for (const auto& [value, message] : slots.messages) {
    numbers.try_emplace(message.stream, array.type.high - array.type.low + 1)
        .first->second[value - array.type.low] = message.number;
  }
  const auto replace = [&](Value value) {
    Value spent = 0;
    for (const auto& [stream, by_value] : numbers) {
      const Value number = code.table(by_value, value - array.type.low);
      spent = spent || (number && is_delivered(codegen, stream, select(number, number, 1)));
    }
    return select(spent, stand_in, value);
  };
  const int64_t first = slots.messages.begin()->first;
  replace_values(codegen, {slots.array, 0, kNone, array.type, array.size},
                 {(stand_in == first) + first, last_spent(codegen, slots), replace});
}

}  // namespace

void forget_values(const Forgetting& forgetting) {
  const DeadValues& dead = forgetting.codegen.plan.dead();
  for (uint32_t thread = 0; thread < dead.threads.size(); ++thread) {
    const std::vector<ValueClasses>& all = dead.threads[thread].classes;
    for (size_t index = 0; index < all.size(); ++index) {
      forget_classes(forgetting.codegen, all[index], forgetting.prospects.row_of(thread, index));
    }
  }
  for (const PassedValues& passed : dead.passed) {
    forget_passed(forgetting, passed);
  }
  for (const Slots& slots : dead.slots) {
    forget_slots(forgetting.codegen, slots);
  }
}

void forget_leftovers(const Forgetting& forgetting) {
  const Codegen& codegen = forgetting.codegen;
  for (const Leftover& leftover : codegen.plan.dead().leftovers) {
    const ValueSource& source = leftover.source;
    Value is_live =
        source.end != kNone
            ? forgetting.prospects.may_use(source.end, Use::kNotices)
            : forgetting.prospects.may_read(codegen.program.arrays[source.array].first + source.element);
    for (const EndId end : leftover.readers) {
      is_live = is_live || forgetting.directions[end].is_active() || forgetting.may_post(end);
    }
    forgetting.code.when(source.values.low != source.values.high && !is_live, [&] {
      replace_values(codegen, source, {source.values.low + 1, source.values.high, [&](Value /*value*/) {
                                         return Value(source.values.low);
                                       }});
    });
  }
}

}  // namespace ringcheck::compiler

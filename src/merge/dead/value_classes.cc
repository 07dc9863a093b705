// Why values that are alike may be replaced, here and in passed_values.h and slots.h.
//
//  A value that is still read is replaced by another if its readers cannot tell the two apart.
//
// - A word that only loads read, all by one thread and at a fixed index, and the writes on their way to it:
//   replaced by the least value of its class. Two values are in one class if, at every load that the flow can
//   still reach, the thread runs the same instructions after either and is left with the same live variables.
// - The notices that only one thread receives, and those on their way: replaced by likewise. The same holds
//   for `recv`. Once a cursor is at 5, a test for a greater one treats 0 to 5 alike for good.
// - A passed value: of words that only one thread loads, at any index, or of its notices: replaced by the
//   least value that does the same. The thread has a cursor, a scalar that it only adds to, or sets to what
//   it has just found greater. The code behind each load is run for both values, with the cursor anywhere
//   from its value up, and all else unknown.
// - A delivered message, in or on its way to an array whose every load leads straight to an eager `deliver`:
//   replaced by one delivered message for all, of the first stream that has any. Loading any of them is a
//   `duplicate`. So a shared ring forgets who wrote the slots that were taken.
//
// A word's classes are intervals, so a word that only rises still does. Classes cost the square of the number
// of values, and passed values only that number, up to 16,384. A word gets its classes if their flow follows
// the cursor, and otherwise its passed values. A word that can be resent is left alone, since it is compared
// with its source.
#include "merge/dead/value_classes.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <utility>

#include "language/traverse.h"
#include "merge/dead/local_run.h"

namespace ringcheck {
namespace {

// A run takes a few microseconds. A stale notice can stay to the end of the search, so notices are worth
// more.
constexpr size_t kMostRunsOfWord = 40'000;
constexpr size_t kMostRunsOfNotices = 1'000'000;
constexpr size_t kMostPartitions = 2048;

using Partition = std::vector<uint16_t>;  // By value: the least value of its class.
using Known = std::vector<std::optional<int64_t>>;

// The variables that are read between the step and the next, but for those that are only set there.
std::vector<ExprId> read_after(const Program& program, const Thread& thread, const Instruction& step) {
  std::set<uint32_t> set_there = {step.variable};
  std::vector<ExprId> reads;
  walk(thread, step.next, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    const bool goes_on = !is_step(at.code) && at.code != Code::kRetry;
    for_each_part(program, goes_on ? at.value : kNone, [&](const Expr& part) {
      if (part.op == Op::kVar && !set_there.contains(part.value)) {
        reads.push_back(&part - program.exprs.data());
      }
    });
    set_there.insert(at.code == Code::kAssign ? at.variable : kNone);
    return goes_on;
  });
  return reads;
}

class Classifier {
 public:
  Classifier(const Program& program, const Liveness& liveness, uint32_t thread, const ThreadFlow& flow,
             const IsDead& is_dead, const ValueSource& source)
      : program_(program),
        liveness_(liveness),
        id_(thread),
        thread_(program.threads[thread]),
        flow_(flow),
        is_dead_(is_dead),
        source_(source),
        span_(source.values.high - source.values.low + 1),
        at_point_(flow.points().size(), number(Partition(span_))) {}

  std::optional<ValueClasses> classify(bool& passed_budget) {
    if (!divide_where_taken() || !spread_back()) {
      passed_budget = true;
      return std::nullopt;
    }
    std::vector<std::vector<uint32_t>> points_at(thread_.code.size());
    std::set<uint16_t> at_rests;
    for (uint32_t point = 0; point < at_point_.size(); ++point) {
      if (can_rest_at(flow_.instruction(point).code)) {
        points_at[flow_.points()[point].pc].push_back(point);
        at_rests.insert(at_point_[point]);
      }
    }
    const auto joins_none = [&](uint16_t partition) {
      return std::ranges::equal(partitions_[partition], std::views::iota(uint16_t{0}, span_));
    };
    if (std::ranges::all_of(at_rests, joins_none)) {
      return std::nullopt;
    }
    ValueClasses classes{source_, partitions_, std::vector<Lookup>(thread_.code.size())};
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      classes.lookups[pc] = can_rest_at(thread_.code[pc].code) ? tabulate(pc, points_at[pc]) : Lookup();
    }
    return classes;
  }

 private:
  // A word's classes are intervals, so that a word that only rises still does.
  template <typename Key>
  Partition partition_by(const Key& key_of) const {
    std::map<decltype(key_of(0)), uint16_t> firsts;
    decltype(key_of(0)) last;
    Partition leaders(span_);
    for (uint16_t value = 0; value < span_; ++value) {
      auto key = key_of(value);
      if (value != 0 && key == last) {
        leaders[value] = leaders[value - 1];
      } else {
        leaders[value] = source_.end == kNone ? value : firsts.try_emplace(key, value).first->second;
        last = std::move(key);
      }
    }
    return leaders;
  }

  uint16_t number(Partition partition) {
    const auto [found, is_new] = numbers_.try_emplace(std::move(partition), partitions_.size());
    if (is_new) {
      partitions_.push_back(found->first);
    }
    return found->second;
  }

  uint16_t finer(uint16_t a, uint16_t b) {
    if (a == b) return a;
    const auto [found, is_new] = finer_.try_emplace(std::minmax(a, b));
    if (is_new) {
      found->second = number(partition_by(
          [&](uint16_t value) { return std::pair(partitions_[a][value], partitions_[b][value]); }));
    }
    return found->second;
  }

  uint16_t divide(Pc pc, const Known& known) {
    return number(partition_by([&](uint16_t value) {
      LocalRun run(program_, thread_, pc, source_.values.low + value, known);
      for (uint32_t variable = 0; variable < known.size(); ++variable) {
        run.values[variable] =
            liveness_.live(id_, run.path.back(), variable) ? run.values[variable] : std::nullopt;
      }
      return std::pair(std::move(run.path), std::move(run.values));
    }));
  }

  // This and the next give false if they give up.
  bool divide_where_taken() {
    std::map<Pc, std::vector<ExprId>> reads;
    std::map<std::pair<Pc, Known>, std::vector<uint32_t>> points;
    for (uint32_t point = 0; point < at_point_.size(); ++point) {
      const Instruction& at = flow_.instruction(point);
      if (!takes_from(program_, at, source_) ||
          (source_.end != kNone && std::ranges::count(flow_.picked(point), source_.end) == 0)) {
        continue;
      }
      const Pc pc = flow_.points()[point].pc;
      if (!reads.contains(pc)) {
        reads[pc] = read_after(program_, thread_, at);
      }
      Known known(thread_.variables.size());
      for (const ExprId read : reads[pc]) {
        const auto variable = static_cast<uint32_t>(program_.exprs[read].value);
        known[variable] = is_dead_(point, variable) ? std::nullopt : flow_.variable(point, variable);
      }
      points[{pc, std::move(known)}].push_back(point);
    }
    if (points.size() * span_ > (source_.end == kNone ? kMostRunsOfWord : kMostRunsOfNotices)) {
      return false;
    }
    for (const auto& [where, alike] : points) {
      const uint16_t partition = divide(where.first, where.second);
      std::ranges::for_each(alike, [&](uint32_t point) { at_point_[point] = partition; });
      work_.insert(work_.end(), alike.begin(), alike.end());
    }
    return true;
  }

  bool spread_back() {
    for (; !work_.empty() && partitions_.size() <= kMostPartitions; work_.pop_front()) {
      for (const uint32_t earlier : flow_.before(work_.front())) {
        const uint16_t joined = finer(at_point_[earlier], at_point_[work_.front()]);
        if (std::exchange(at_point_[earlier], joined) != joined) {
          work_.push_back(earlier);
        }
      }
    }
    return work_.empty();
  }

  Lookup tabulate(Pc pc, std::span<const uint32_t> points) const {
    LookupBuilder lookup(flow_.digits(pc), flow_.valuations(pc));
    for (const uint32_t point : points) {
      std::set<uint32_t> dead;
      for (const Digit& digit : flow_.digits(pc)) {
        dead.insert(is_dead_(point, digit.variable) ? digit.variable : kNone);
      }
      lookup.add(flow_.points()[point].valuation, dead, at_point_[point]);
    }
    return lookup.finish();
  }

  const Program& program_;
  const Liveness& liveness_;
  uint32_t id_;
  const Thread& thread_;
  const ThreadFlow& flow_;
  const IsDead& is_dead_;
  const ValueSource& source_;
  uint16_t span_;

  std::vector<Partition> partitions_;
  std::map<Partition, uint16_t> numbers_;
  std::map<std::pair<uint16_t, uint16_t>, uint16_t> finer_;
  std::vector<uint16_t> at_point_;
  std::deque<uint32_t> work_;
};

}  // namespace

bool takes_from(const Program& program, const Instruction& at, const ValueSource& source) {
  if (source.end != kNone) {
    return at.code == Code::kRecv && std::ranges::count(at.pick.ids, source.end) != 0;
  }
  const Type index = at.word.index == kNone ? Type() : program.exprs[at.word.index].range;
  return at.code == Code::kLoad && at.word.array == source.array &&
         index.low < source.element + source.words && source.element <= index.high;
}

std::vector<ExprId> compared_with(const Program& program, const Thread& thread,
                                  std::span<const ValueSource> sources) {
  std::vector<ExprId> all;
  for (const Instruction& at : thread.code) {
    if (std::ranges::any_of(sources,
                            [&](const ValueSource& source) { return takes_from(program, at, source); })) {
      std::ranges::copy(read_after(program, thread, at), std::back_inserter(all));
    }
  }
  return all;
}

std::optional<ValueClasses> find_value_classes(const Program& program, const Liveness& liveness,
                                               uint32_t thread, const ThreadFlow& flow, const IsDead& is_dead,
                                               const ValueSource& source, bool& passed_budget) {
  return Classifier(program, liveness, thread, flow, is_dead, source).classify(passed_budget);
}

}  // namespace ringcheck

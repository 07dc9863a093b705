// The counts, which run up to the length N, fall into classes. Each class has a period P, which every modulus
// taken of its values divides, and an N of its own, which only adds runs. After each step, a class's live
// numbers are put in order, those in queues and buffers too, with 0 below them.
//
//   - The gap from 0 to the least number is far from Z on, and is then kept as Z + (gap - Z) % P. At first Z
//     is above each constant that a count is compared with, and no less than the lower bound of any word or
//     notice.
//   - A gap between neighbours is far from G on, and is then kept as G + (gap - G) % P. At first G is 2 more
//     than the greater of P and the largest offset in a comparison.
//   - The gap from the greatest number to N is far from E on, and is then kept as E, with no residue: the end
//     is open. At first E is 1.
//
// A far gap means "this, or more by any multiple of P", and an open end means "this or more". If a step
// leaves a far gap below its threshold, the successor is split in two: the gap is exact, or it is larger by
// P, or by 1 for the end. So a stream can end anywhere. The thresholds affect only the cost and the false
// alarms. Each refinement raises them, and from the second on N keeps its residue like any other number. A
// gap is never exact if that would put a number below its type, or N below the least length: no state is so.
//
// A number is stored as level * 16,384 + r. Its level counts the far gaps below it, and r is its least value.
// So the ordinary native code adds and subtracts such numbers correctly, and what it computes is right for
// the states whose far gaps are huge. A form may have 7 far gaps in a class besides the end, and least values
// below 2,048. Past that, it raises an alarm. So does a step that reads a variable whose r is not between
// -2,048 and 4,095, which keeps each sum and difference within its level. A plain number that is stored where
// counts are must be within 2,048 of 0, or the variant is refused. A form also stands for states that no run
// reaches, so a value that its place cannot hold, or an `any` with no values or too many, is an alarm.
#include "compiler/forms/gaps.h"

#include <algorithm>
#include <ranges>

namespace ringcheck::compiler {
namespace {

// A test such as `sent >= WINDOW` tells the first messages from the rest. This gives a count above all of
// those.
int64_t first_steady_count(const Program& program, uint32_t sequence) {
  int64_t first = 0;
  for (const Expr& test : program.exprs) {
    for (const auto& [count, bound] : {std::pair(test.a, test.b), std::pair(test.b, test.a)}) {
      if (test.op >= Op::kMin && test.op <= Op::kGe && program.exprs[count].range.sequence == sequence &&
          is_count(program, count) && program.exprs[bound].range.sequence == kNone) {
        first = std::max(first, program.exprs[bound].range.high + 1);
      }
    }
  }
  return first;
}

// Words and notices wait in queues that may have room for less than they can be, so Gaps::close() cannot tell
// their lower bounds. This gives the greatest of those.
int64_t greatest_lower_bound(const Program& program, uint32_t sequence) {
  int64_t greatest = 0;
  const auto include = [&](const Type& type) {
    greatest = type.sequence == sequence ? std::max(greatest, type.low) : greatest;
  };
  std::ranges::for_each(program.arrays, include, &Array::type);
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      include(at.post.notice == kNone ? Type() : program.exprs[at.post.notice].range);
    }
  }
  return greatest;
}

}  // namespace

// With gaps of more than the reach, hardly any comparison is in doubt.
Thresholds::Thresholds(const Program& program, uint32_t sequence, uint32_t refinement)
    : start(std::max(first_steady_count(program, sequence), greatest_lower_bound(program, sequence))),
      period(program.sequences[sequence].period),
      least_length(std::min(program.sequences[sequence].least_length, kMostPlain / 2)) {
  gap = (std::max(period, program.sequences[sequence].reach) + 2) << refinement / 2;
  opens_end = refinement < 2;
  if (refinement > 0) {
    start += opens_end ? 2 : gap;
    end = opens_end ? std::min<int64_t>(4, gap) : gap;
  }
}

void Gaps::find_runs() {
  const auto values = numbers_.subspan(1) | std::views::transform(&Number::value);
  Run all{INT64_MAX, INT64_MIN};
  for (const int64_t value : values) {
    all = {std::min(all.low, value), std::max(all.high, value)};
  }
  runs_.assign(values.empty() ? 0 : 1, all);
  if (!runs_.empty() && runs_[0].high - runs_[0].low >= thresholds.gap) {
    sorted_.assign(values.begin(), values.end());
    std::ranges::sort(sorted_);
    runs_[0].high = runs_[0].low;
    for (const int64_t value : sorted_) {
      if (value - runs_.back().high >= thresholds.gap) {
        runs_.push_back({value});
      }
      runs_.back().high = value;
    }
  }
  const int64_t length = numbers_.front().value;
  runs_.insert(std::ranges::upper_bound(runs_, length, {}, &Run::low), {length, length, true});
}

void Gaps::measure(Numbers numbers) {
  numbers_ = numbers;
  find_runs();
  far_.clear();
  int64_t high = 0;
  for (const Run& run : runs_) {
    if (level_of(run.low) != level_of(high)) {
      far_.push_back(
          {level_of(high), level_of(run.low), least_of(run.low) - least_of(high), &run == runs_.data()});
    }
    high = std::max(high, run.high);
  }
}

int64_t Gaps::greatest() const {
  return std::ranges::max(runs_ | std::views::transform([](const Run& run) { return least_of(run.high); }));
}

std::optional<FarGap> Gaps::shrunk() const {
  const auto found = std::ranges::find_if(far_, [&](const FarGap& gap) {
    return gap.size < (gap.is_open() ? thresholds.end : gap.is_first ? thresholds.start : thresholds.gap);
  });
  return found == far_.end() ? std::nullopt : std::optional(*found);
}

bool Gaps::close(const FarGap& gap, uint64_t* state) const {
  const int64_t fall = (gap.above - gap.below) * kLevel;
  for (const Number& number : numbers_) {
    if (level_of(number.value) == gap.above) {
      if (number.value - fall < (&number == numbers_.data() ? thresholds.least_length : number.low)) {
        return false;
      }
      number.add(-fall, state);
    }
  }
  return true;
}

void Gaps::raise(int64_t level, int64_t amount, uint64_t* state) const {
  for (const Number& number : numbers_) {
    if (level_of(number.value) >= level) {
      number.add(amount, state);
    }
  }
}

void Gaps::shift_runs(uint64_t* state) const {
  for (const Run run : runs_) {
    for (const Number& number : run.shift == 0  ? Numbers()
                                : run.is_length ? numbers_.first(1)
                                                : numbers_.subspan(1)) {
      number.add(number.value >= run.low && number.value <= run.high ? run.shift : 0, state);
    }
  }
}

std::optional<int64_t> Gaps::normalise(int64_t turn, uint64_t* state) {
  int64_t fall = 0;
  int64_t high = 0;   // Of the runs so far, as they were.
  int64_t shift = 0;  // Of the last of them.
  for (Run& run : runs_) {
    const bool is_first = &run == runs_.data();
    const int64_t size = least_of(run.low) - least_of(high);
    const int64_t level = level_of(high + shift);
    const int64_t threshold = is_first ? thresholds.start : thresholds.gap;
    const bool opens = level_of(run.low) == kOpenLevel || (thresholds.opens_end && run.is_length &&
                                                           &run == &runs_.back() && size >= thresholds.end);
    if (level != kOpenLevel && opens) {
      shift = kOpenLevel * kLevel + least_of(high + shift) + thresholds.end - run.low;
    } else if (level != kOpenLevel && size >= threshold) {
      const int64_t kept = threshold + (size - threshold) % (is_first ? turn : thresholds.period);
      fall = is_first ? size - kept : fall;
      shift = high + shift + kLevel + kept - run.low;
      if (level == kTopLevel) {
        return std::nullopt;
      }
    }
    run.shift = shift;
    high = std::max(high, run.high);
    if (least_of(high + shift) >= kMostPlain) {
      return std::nullopt;
    }
  }
  shift_runs(state);
  return fall;
}

}  // namespace ringcheck::compiler

// Finds the values that each variable, each end's notices and each end's completion ids can take.
//
// Each of these is a cell that holds an interval. A cell starts empty and is joined with all that any
// instruction can put there, until nothing grows. The order of instructions is ignored, which is sound
// because a variable is always set before it is read. A cell that keeps growing is widened to its declared
// type, and a few more rounds then win back what that lost: if the cells hold all real values, so does what
// one round computes from them.
#include <algorithm>
#include <optional>

#include "base/error.h"
#include "language/intervals.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

// The round from which growth is widened. Named variables go first: their types bound most other cells.
constexpr int kWidenNamedFrom = 2;
constexpr int kWidenAllFrom = 12;
constexpr int kMostRounds = 32;
constexpr int kNarrowingRounds = 4;

using Range = std::optional<Type>;  // Nothing while no value is known.

class Inference {
 public:
  Inference(Program& program, bool follows_posts)
      : program_(program), follows_posts_(follows_posts), cells_(size_t{2} * program.ends()) {
    for (const Thread& thread : program.threads) {
      first_variable_.push_back(cells_.size());
      for (const Variable& variable : thread.variables) {
        cells_.push_back({.bounds = variable.type, .is_named = !variable.name.empty()});
      }
    }
  }

  void run() {
    grow();
    // A variable that nothing sets, such as the result of a recv that nothing is sent to, still needs a type.
    for (size_t i = size_t{2} * program_.ends(); i < cells_.size(); ++i) {
      cells_[i].range = cells_[i].range.value_or(clamp({0, 0}, cells_[i].bounds));
    }
    grow();
    for (int round = 0; round < kNarrowingRounds; ++round) {
      narrow();
    }
    for (size_t t = 0; t < program_.threads.size(); ++t) {
      size_t cell = first_variable_[t];
      for (Variable& variable : program_.threads[t].variables) {
        Type range = *cells_[cell++].range;
        range.sequence = variable.type.sequence;
        range.excess = variable.type.excess;
        range.notation = variable.type.notation;
        variable.type = contains(range, variable.type) ? variable.type : range;
      }
    }
  }

 private:
  struct Cell {
    Type bounds = kEverything;
    bool is_named = false;
    Range range;
  };

  static size_t notices_at(EndId end) { return size_t{2} * end; }
  static size_t ids_at(EndId end) { return size_t{2} * end + 1; }

  void grow() {
    for (int round = 0; round < kMostRounds; ++round) {
      bool grew = false;
      sweep([&](size_t index, const Type& values) {
        Cell& cell = cells_[index];
        if (cell.range && contains(*cell.range, values)) {
          return;
        }
        Type wider = join(cell.range.value_or(values), values);
        if (cell.range && round >= (cell.is_named ? kWidenNamedFrom : kWidenAllFrom)) {
          wider.low = wider.low < cell.range->low ? cell.bounds.low : wider.low;
          wider.high = wider.high > cell.range->high ? cell.bounds.high : wider.high;
        }
        cell.range = wider;
        grew = true;
      });
      if (!grew) {
        return;
      }
    }
    for (Cell& cell : cells_) {
      cell.range = Type{cell.bounds.low, cell.bounds.high};
    }
  }

  void narrow() {
    std::vector<Range> fresh(cells_.size());
    sweep([&](size_t index, const Type& values) {
      fresh[index] = join(fresh[index].value_or(values), values);
    });
    for (size_t i = 0; i < cells_.size(); ++i) {
      if (fresh[i] && cells_[i].range) {
        cells_[i].range = clamp(*fresh[i], *cells_[i].range);
      }
    }
  }

  // Calls put(cell, values) for all that any instruction can put in a cell.
  template <typename Put>
  void sweep(Put put) {
    for (size_t t = 0; t < program_.threads.size(); ++t) {
      base_ = first_variable_[t];
      for (const Instruction& instruction : program_.threads[t].code) {
        transfer(instruction, [&](size_t cell, const Range& values) {
          if (values) {
            put(cell, clamp(*values, cells_[cell].bounds));
          }
        });
      }
    }
  }

  template <typename Put>
  void transfer(const Instruction& instruction, Put put) {
    if (instruction.code == Code::kPost) {
      const Range id = range(instruction.post.id);
      const Range notice = instruction.post.notice == kNone ? Range() : range(instruction.post.notice);
      for (const EndId end : instruction.pick.ids) {
        put(ids_at(end), id);
        put(notices_at(peer_of(end)), notice);
      }
    }
    if (instruction.id_variable != kNone) {
      put(base_ + instruction.id_variable, at_any_end(instruction.pick, ids_at));
    }
    if (instruction.which_variable != kNone) {
      put(base_ + instruction.which_variable, Type{0, std::ssize(instruction.pick.ids) - 1});
    }
    if (instruction.variable != kNone) {
      put(base_ + instruction.variable, result_of(instruction));
    }
  }

  Range at_any_end(const Pick& pick, size_t (*cell_at)(EndId)) const {
    if (!follows_posts_) return kEverything;
    Range all;
    for (const EndId end : pick.ids) {
      if (const Range& values = cells_[cell_at(end)].range) {
        all = join(all.value_or(*values), *values);
      }
    }
    return all;
  }

  Range result_of(const Instruction& instruction) const {
    switch (kInstructions[instruction.code].gives) {
      case InstructionRow::kValue:
        return range(instruction.value);
      case InstructionRow::kWord:
        return program_.arrays[instruction.word.array].type;
      case InstructionRow::kStatus:
        return Type{0, !program_.regions.empty()                                          ? 4
                       : std::ranges::any_of(program_.queue_pairs, &QueuePair::rnr_fails) ? 3
                                                                                          : 2};
      case InstructionRow::kPayload:
        return at_any_end(instruction.pick, notices_at);
      case InstructionRow::kChoice: {
        const Range first = range(instruction.value);
        const Range last = range(instruction.last);
        return first && last ? Range({first->low, std::max(first->low, last->high)}) : Range();
      }
      case InstructionRow::kTruth:
        return Type{0, 1};
      case InstructionRow::kNothing:
        break;
    }
    die("an instruction sets a variable, but its row gives nothing");
  }

  Range range(ExprId id) const {
    if (id == kNone) {
      return Type{};
    }
    const Expr& expr = program_.exprs[id];
    if (expr.op == Op::kVar) {
      return cells_[base_ + expr.value].range;
    }
    const Range a = range(expr.a);
    const Range b = range(expr.b);
    const Range c = range(expr.c);
    return a && b && c ? Range(range_of(expr, *a, *b, *c)) : Range();
  }

  Program& program_;
  bool follows_posts_;
  std::vector<Cell> cells_;  // Two for each end, then each thread's variables.
  std::vector<size_t> first_variable_;
  size_t base_ = 0;  // The first variable of the thread being swept.
};

}  // namespace

void infer_ranges(Program& program, bool follows_posts) { Inference(program, follows_posts).run(); }

}  // namespace ringcheck::language

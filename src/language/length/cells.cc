// A cell holds sequences if its type ends at the length, or if one can flow into it and it is no array.
// Soundness does not rest on this: the rules check each flow against what is found here.
#include "language/length/cells.h"

#include <algorithm>

#include "language/intervals.h"
#include "language/sequences.h"

namespace ringcheck::language {

bool is_small(const Type& range) { return contains({-kMostPlain / 2, kMostPlain / 2}, range); }

Type values_of(const Program& program, ExprId id) {
  const Expr& expr = program.exprs[id];
  return expr.op == Op::kFit ? clamp(values_of(program, expr.a), expr.range) : expr.range;
}

SequenceCells::SequenceCells(const Program& program)
    : first_stream_(program.arrays.size()), first_end_(first_stream_ + program.streams.size()) {
  for (const Array& array : program.arrays) {
    kinds_[parents_.size()] = kind_of_record(array.type.notation);
    parents_.push_back(array.type.sequence == kNone ? kNone : parents_.size());
  }
  for (const Stream& stream : program.streams) {
    kinds_[parents_.size()] = kNumbers;
    parents_.push_back(stream.sequence == kNone ? kNone : parents_.size());
  }
  parents_.resize(notices_at(program.ends()), kNone);
  for (const Thread& thread : program.threads) {
    first_variable_.push_back(parents_.size());
    for (const Variable& variable : thread.variables) {
      if (variable.type.sequence != kNone) kinds_[parents_.size()] = kind_of_record(variable.type.notation);
      parents_.push_back(variable.type.sequence == kNone || is_small(variable.type) ? kNone
                                                                                    : parents_.size());
    }
  }
  for (bool grew = true; grew;) {
    grew = false;
    for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
      for (const Instruction& at : program.threads[thread].code) {
        grew |= spread(program, thread, at);
      }
    }
  }
}

bool SequenceCells::carries(const Program& program, uint32_t thread, ExprId id) const {
  if (id == kNone || is_small(values_of(program, id))) {
    return false;
  }
  const Expr& expr = program.exprs[id];
  const auto does = [&](ExprId operand) { return carries(program, thread, operand); };
  switch (expr.op) {
    case Op::kLength:
    case Op::kPack:
    case Op::kCountOf:
      return true;
    case Op::kVar:
      return variable(thread, expr.value) != kNone;
    case Op::kFit:
      return expr.range.sequence != kNone;
    case Op::kCond:
      return does(expr.b) || does(expr.c);
    case Op::kNeg:
    case Op::kAdd:
    case Op::kSub:
    case Op::kMul:
    case Op::kMin:
    case Op::kMax:
      return does(expr.a) || does(expr.b);
    default:
      return false;
  }
}

bool SequenceCells::spread(const Program& program, uint32_t thread, const Instruction& at) {
  bool grew = false;
  const auto put = [&](Cell cell, bool is_sequence) {
    if (is_sequence && parents_[cell] == kNone) {
      parents_[cell] = cell;
      grew = true;
    }
  };
  const auto set = [&](uint32_t variable, bool is_sequence) {
    if (variable != kNone && !is_small(program.threads[thread].variables[variable].type)) {
      put(first_variable_[thread] + variable, is_sequence);
    }
  };
  if (at.code == Code::kAssign || at.code == Code::kAny) {
    set(at.variable, carries(program, thread, at.value) || carries(program, thread, at.last));
  } else if (at.word.array != kNone) {
    set(at.variable, array(at.word.array) != kNone);
  } else if (is_on_end(at.code)) {
    for (const EndId end : at.pick.ids) {
      put(notices_at(peer_of(end)), carries(program, thread, at.post.notice));
      put(notices_at(end) + 1, carries(program, thread, at.post.id));
      set(at.variable, at.code == Code::kRecv && notices(end) != kNone);
      set(at.id_variable, ids(end) != kNone);
    }
  }
  return grew;
}

Cell SequenceCells::add() {
  parents_.push_back(parents_.size());
  return parents_.back();
}

Cell SequenceCells::root_of(Cell cell) {
  while (parents_[cell] != cell) {
    cell = parents_[cell] = parents_[parents_[cell]];
  }
  return cell;
}

Cell SequenceCells::join(Cell one, Cell other) {
  if (one == kNone || other == kNone) {
    return std::min(one, other);
  }
  return parents_[root_of(one)] = root_of(other);
}

bool SequenceCells::equate(Kind one, Kind other) {
  for (Kind* kind : {&one, &other}) {
    while (kinds_.contains(*kind)) *kind = kinds_[*kind];
  }
  const auto [least, greatest] = std::minmax(one, other);
  if (least == greatest || greatest == kNone) return true;
  if (least >= parents_.size()) return false;
  kinds_[least] = greatest;
  return true;
}

// Each class has a length of its own, and a counter that is never compared with a stream's messages could
// then end long before them. So all that has no stream joins the first class.
uint32_t SequenceCells::number_classes(bool all_in_one) {
  classes_.assign(parents_.size(), kNone);
  uint32_t count = 0;
  for (Cell cell = first_stream_; cell < first_end_; ++cell) {
    if (parents_[cell] != kNone && classes_[root_of(cell)] == kNone) {
      classes_[root_of(cell)] = count++;
    }
  }
  for (Cell cell = 0; cell < parents_.size(); ++cell) {
    if (parents_[cell] != kNone) {
      const uint32_t found = classes_[root_of(cell)];
      classes_[cell] = found == kNone || all_in_one ? 0 : found;
    }
  }
  return std::max(count, 1U);
}

}  // namespace ringcheck::language

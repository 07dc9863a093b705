// Checks the expressions of a program whose length is `any` against the rules of language/sequences.h, and
// rewrites those that only need a hint to keep them. Every member function may throw SourceError.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "language/length/cells.h"
#include "language/sequences.h"

namespace ringcheck::language {

// What an expression is made of. The counts are upper bounds, so a plain number fits every shape.
struct Shape {
  ExprId id = kNone;  // The expression, as rewritten.
  Cell cell = kNone;  // One of its class, unless it is plain.
  int added = 0;      // Cells and lengths.
  int subtracted = 0;
  bool adds_length = false;       // With no `min` that holds it back,
  bool subtracts_length = false;  // and no `max`.
  Type terms;                     // The sum of its plain terms, apart from
  int nears = 0;                  // so many kNear.
  int64_t divisor = 0;  // If it is not 0, this is a wide value divided by so much, plus a plain one.
  Kind kind = kNumbers;

  bool is_wide() const { return cell != kNone; }
  bool is_open() const { return adds_length || subtracts_length; }
};

class Shapes {
 public:
  // Moves the expressions out of the program. The calls below put back those that are used.
  Shapes(Program& program, SequenceCells& cells);

  // Whose variables the expressions read from now on.
  void enter(uint32_t thread) { thread_ = thread; }

  // Each takes an old expression, and gives the new one.
  ExprId unused(ExprId id) { return shape_of(id).id; }
  ExprId plain(ExprId id) { return near(value(id)).id; }
  ExprId truth(ExprId id) { return truth(value(id)).id; }
  // For a cell that has no check of its own. If that is kNone, it is plain.
  ExprId stored(ExprId id, Cell cell);
  // For a number that must be plain, and that the cell, which may be kNone, holds among its counts.
  ExprId plain_among(ExprId id, Cell cell);
  // For a word of a plain array, which the fabric checks or wraps.
  ExprId fitted(ExprId id, const Type& type);
  // For what an atomic adds to the cell.
  ExprId addend(ExprId id, Cell cell);

  // Once the classes are numbered: marks the expressions, and fills Program::sequences.
  void finish();

  // Where each wide range ends.
  int64_t widest() const { return widest_; }

  // Refuses two that must hold the same, and do not.
  void equate(Kind one, Kind other, Location where);
  // Refuses plain terms that native code would take for a count of another level.
  void check_terms(const Shape& shape, Location where) const;
  [[noreturn]] void refuse(Location where, std::string_view why) const;

 private:
  struct Demand {
    Cell cell = kNone;
    int64_t period = 1;
    int64_t reach = 0;
    Location where;
  };

  Shape shape_of(ExprId id);
  Shape value_or_record(ExprId id);  // Refuses a quotient.
  Shape value(ExprId id) { return number(value_or_record(id)); }
  Shape number(const Shape& shape);  // Refuses a record.
  Shape rewrite(Expr expr);
  Shape check_range(Expr expr);
  Shape arithmetic(Expr expr);
  Shape comparison(Expr expr);
  Shape reduction(Expr expr);
  Shape packing(Expr expr);

  Shape emit(Expr expr, Shape shape = {});
  Shape constant(int64_t value, Location where);
  Shape near(const Shape& shape);
  Shape truth(const Shape& shape);
  Shape sequence(const Shape& shape);
  Shape sum(Op op, Shape& a, Shape& b, Location where);
  Shape either(const Shape& a, const Shape& b);
  void tell_apart(const Shape& shape, const Type& from, Location where);
  void reduce(const Shape& shape, int64_t modulus, Location where);
  Location where_is(const Shape& shape) const { return program_.exprs[shape.id].where; }

  Program& program_;
  SequenceCells& cells_;
  const int64_t widest_ = kWidest + std::max<int64_t>(most_tags(program_) - 1, 0) * kTagUnit;
  std::vector<Expr> old_;
  std::map<ExprId, Shape> shapes_;  // Of the old expressions.
  std::vector<Cell> cell_of_;       // Of the new ones.
  std::vector<Demand> demands_;
  uint32_t thread_ = kNone;
};

}  // namespace ringcheck::language

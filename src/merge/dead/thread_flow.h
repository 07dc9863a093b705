// The runs of one thread by itself, in which a step may give any result.
//
// It follows some of the thread's scalars value by value, as many as a budget allows. Any other may have any
// value. So each run of the thread in the variant is a path here, and each of its states is at one point.
// Immutable once built.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "language/program.h"
#include "merge/liveness.h"

namespace ringcheck {

// A valuation of some variables is the sum of (value - low) * weight.
struct Digit {
  uint32_t variable = 0;
  uint32_t weight = 1;
  uint32_t span = 1;
};

constexpr bool can_rest_at(Code code) { return is_step(code) || code == Code::kEnd || code == Code::kAwait; }

class ThreadFlow {
 public:
  struct Point {
    Pc pc = 0;
    uint32_t valuation = 0;  // Of digits(pc).
  };

  // The variables that `wanted` expressions depend on are the last that it gives up, those of the first list
  // last of all. It prefers those of `welcome` to all others. With `can_fail`, a `poll` of any other end
  // gives `OK`.
  ThreadFlow(const Program& program, const Liveness& liveness, uint32_t thread,
             std::span<const std::vector<ExprId>> wanted, std::span<const ExprId> welcome,
             const std::vector<bool>* can_fail = nullptr);

  bool passed_budget() const { return passed_budget_; }         // So it has given up some variables.
  const std::vector<Point>& points() const { return points_; }  // The thread starts at the first.
  std::span<const uint32_t> next(uint32_t point) const { return next_.of(point); }
  std::span<const uint32_t> before(uint32_t point) const { return before_.of(point); }
  const Instruction& instruction(uint32_t point) const { return thread_.code[points_[point].pc]; }
  // The followed variables that are live there, by ascending weight.
  const std::vector<Digit>& digits(Pc pc) const { return digits_[pc]; }
  uint32_t valuations(Pc pc) const;

  std::optional<int64_t> variable(uint32_t point, uint32_t variable) const;
  std::optional<int64_t> value(uint32_t point, ExprId expr) const;  // kNone gives 0.
  std::span<const uint32_t> picked(uint32_t point) const;           // The ids that its pick may select there.

 private:
  using Variables = std::vector<bool>;

  // The other ends of the edges of all points, in the order of the points.
  struct Edges {
    std::span<const uint32_t> of(uint32_t point) const {
      return std::span(ends).subspan(firsts[point], firsts[point + 1] - firsts[point]);
    }
    std::vector<uint32_t> firsts;
    std::vector<uint32_t> ends;
  };

  void add_inputs(ExprId expr, Variables& variables) const;
  bool follow(const Variables& variables, size_t budget);
  void go_on(uint32_t point);
  void branch_out(const Instruction& at, Pc to, size_t digit, uint32_t valuation, const Type& result);
  void reverse_edges();

  const Program& program_;
  const Liveness& liveness_;
  uint32_t id_;
  const Thread& thread_;
  const std::vector<bool>* can_fail_;

  std::vector<std::vector<Digit>> digits_;
  std::vector<Point> points_;
  bool passed_budget_ = false;
  Edges next_;
  Edges before_;

  // Only while it is built.
  boost::unordered_flat_map<uint64_t, uint32_t> indices_;
  std::vector<uint32_t> offsets_;  // Of each variable from its lowest value, at the point that goes on.
};

}  // namespace ringcheck

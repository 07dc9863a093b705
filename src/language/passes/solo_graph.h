// The states of one thread alone, where each of its steps may give any result. They cover all its real runs,
// and also those that it would have had if a failed request had succeeded.
#pragma once

#include <functional>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

class SoloGraph {
 public:
  struct Edge {
    uint32_t from = 0;
    uint32_t to = 0;
    Pc pc = 0;           // Of `from`.
    bool fails = false;  // The instruction there gave a result other than 0, which is `OK`.
  };
  using EdgeTest = std::function<bool(const Edge&)>;

  // To stay small, it leaves out the variables with the most values. Tests of those go both ways.
  SoloGraph(const Program& program, const Thread& thread);

  const std::vector<Edge>& edges() const { return edges_; }

  // By state: whether a target can be reached, with no barred edge on the way.
  std::vector<bool> can_reach(const EdgeTest& is_target, const EdgeTest& is_barred) const;

 private:
  std::vector<Edge> edges_;
  std::vector<std::vector<uint32_t>> edges_into_;
};

}  // namespace ringcheck::language

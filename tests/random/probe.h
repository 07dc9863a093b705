// What a draft's property looks at, and when: a thread's registers as it ends, or memory, in a `final` or an
// `invariant`. A thread's own check leaves the merges most free, since no property then reads memory.
#pragma once

#include <string>
#include <vector>

#include "random/survey.h"
#include "random/world.h"

namespace ringcheck::generator {

class Probe {
 public:
  explicit Probe(World& world);

  bool at_rest() const { return place_ == kFinal; }

  // The draft, with each thing that is looked at as a cover.
  std::string for_survey() const;
  // Leaves out the states in which the thread has not yet reached its check.
  void discard_unfinished(Likelihoods& likelihood) const;

  // The draft with nothing added.
  std::string bare() const;
  std::string forbidding(const Observation& rare) const;
  // Mostly, each observation is also a cover, so that an engine which loses one is caught on a safe variant.
  std::string allowing_only(const Likelihoods& possible) const;

 private:
  enum Place : uint8_t { kThread, kFinal, kInvariant };

  std::string registers_of(size_t thread) const;
  std::string matches(const Observation& observation) const;
  std::string requiring(const std::string& holds, const std::string& covers) const;

  World& world_;
  Dice& dice_;
  Place place_ = kThread;
  size_t thread_ = 0;
  std::vector<std::string> terms_;
  std::vector<std::string> endings_;
};

}  // namespace ringcheck::generator

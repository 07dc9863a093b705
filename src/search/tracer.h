// One member's part in walking back from a violation to the initial state, for one epoch.
//
// The walk goes in hops. In one round the members merge the sampled states of the last few levels that are
// nearest to the trail's state. In the next, the leader runs a beam search from them and tells all what it
// found. If that is nothing, they try again with more levels and a wider beam.
//
// When no try is left, the rest of the walk is exact: the job is searched again, this time keeping whole
// levels, and each round finds the least predecessor in one of them. Which levels were kept decides only how
// often that search is repeated. So every choice follows from the variant, and the trace does too.
#pragma once

#include <cstdint>
#include <optional>

#include "search/beam.h"
#include "search/context.h"

namespace ringcheck::search {

class Tracer {
 public:
  // The knowledge must have a trail, and the context's share must have reached the level before the trail's.
  Tracer(Setting& setting, Exchange& exchange);

  // Returns true if it did anything. Not to be called once the setting is paused or in trouble, or the
  // knowledge is settled.
  bool work();

 private:
  struct Effort {
    uint32_t levels = 0;
    uint32_t width = 0;
  };

  std::optional<Effort> effort() const;
  // These do a little of a round's work, and return false once it is all done.
  bool gather_seeds();
  bool run_beam();
  bool scan_whole_level();
  void close_round(RoundReport all);

  Setting& setting_;
  Context& context_;
  Exchange& exchange_;
  Share& share_;
  Trail& trail_;

  uint32_t tries_ = 0;   // That have failed, from the trail's state.
  bool seeded_ = false;  // This is the second round of a try.
  size_t next_ = 0;      // The partition or the part of a whole level to be read.
  std::optional<shard::RecordReader> reader_;
  std::optional<Beam> beam_;
  RoundReport report_;
};

}  // namespace ringcheck::search

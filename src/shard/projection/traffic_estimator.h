// Measures what pruning leaves under a projection, by giving the sample's trial states their skip masks and
// expanding them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "compiler/model.h"
#include "shard/encoding/fingerprint.h"
#include "shard/projection/state_sample.h"

namespace ringcheck::shard {

// Both for one state.
struct Traffic {
  double transitions = 0;
  double moving = 0;  // Those that change the projection.
};

// One thread at a time. The arguments must outlive it, and the sample must have trial states.
class TrafficEstimator {
 public:
  TrafficEstimator(const Model& model, const StateSample& sample, const OnWork& on_work);

  Traffic traffic(PartSet projection);

  // The trials share an allowance of work. Once it is spent, the results are cut short and mean nothing.
  bool spent() const;

  // The sets of parts that the trial states' steps change, unpruned, and how many steps change each.
  std::map<PartSet, size_t> step_changes();

 private:
  template <typename Visit>
  void for_each_step(Visit visit);

  const StateSample& sample_;
  const OnWork& on_work_;
  size_t words_;
  Fingerprinter fingerprinter_;
  std::unique_ptr<Expander> expander_;
  uint64_t work_ = 0;
  std::vector<uint64_t> records_;
  std::unordered_map<uint64_t, size_t> skip_mask_at_;  // From a trial state's fingerprint, into records_.
};

}  // namespace ringcheck::shard

#pragma once

#include <cstdint>
#include <vector>

#include "compiler/model.h"
#include "shard/projection/state_sample.h"

namespace ringcheck::shard {

// The projection with the least estimated cost on a group of about `members`: a union of the model's
// components, or empty if none beats hashing the whole state. Throws what the model's expanders throw.
std::vector<uint64_t> cheapest_projection(const Model& model, uint32_t members, const OnWork& on_work);

}  // namespace ringcheck::shard

#include "shard/pilot.h"

namespace ringcheck {

Layout choose_layout(const Model& /*model*/, uint32_t /*members*/, uint32_t partitions) {
  return {{}, partitions};
}

}  // namespace ringcheck

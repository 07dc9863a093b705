// The search's messages and log records are encoded by base/wire.h.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/wire.h"
#include "shard/shard.h"

namespace ringcheck::search {

using wire::decode;
using wire::encode;
using wire::Reader;
using wire::Writer;

uint64_t checksum(std::string_view bytes, uint64_t seed);

}  // namespace ringcheck::search

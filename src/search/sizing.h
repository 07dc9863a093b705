// How many members and partitions a job should have.
#pragma once

#include <cstdint>

#include "search/context.h"

namespace ringcheck::search {

// Enough to hold the job's live states, with room for them to grow.
uint32_t needed_members(const Context& context);

// Whether a search with so many partitions should start again with more, on so many members.
bool outgrows(const Context& context, uint32_t partitions, uint32_t members);

// The most for which the messages of a level cost no more than half as much as its states.
uint32_t useful_members(const Context& context, uint32_t partitions);

}  // namespace ringcheck::search

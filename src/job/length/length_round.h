// Decides a program whose length is `any`, by the searches that its LengthPlan chooses.
#pragma once

#include "job/round.h"

namespace ringcheck {

// `whole` is the search of the whole program's forms, within the job's limits. `note` is empty for the first
// search.
std::unique_ptr<Round> length_round(Search whole, const std::string& note, bool has_parts);

}  // namespace ringcheck

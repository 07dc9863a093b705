// Decides a program whose length is `any`, by the searches that its LengthPlan chooses.
#pragma once

#include "job/round.h"

namespace ringcheck {

// `note` is empty for the first search.
// `program` is `written` with the `raised` bounds.
std::unique_ptr<Round> length_round(std::shared_ptr<const Program> written, const Bounds& raised,
                                    std::shared_ptr<const Program> program, const ChainOptions& options,
                                    const std::string& note);

}  // namespace ringcheck

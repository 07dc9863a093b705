// Holds the sentences that open a trace against its events.
#pragma once

#include "reference/trace/narration.h"

namespace ringcheck {

void expect_true_sentences(const Narration& narration);

}  // namespace ringcheck

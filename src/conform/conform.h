// Holds an implementation's logs against a variant. See docs/conform.md. Thread-safe.
#pragma once

#include "conform/search.h"
#include "job/default_bounds.h"

namespace ringcheck::conform {

struct Answer {
  enum Kind : uint8_t { kConforms, kDiffers, kIncomplete } kind = kIncomplete;
  std::string reason;  // Why it is incomplete, as a clause. It is empty if `goes_on` ended the search.
  Searched searched;
  FaultCounts faults{};  // Of the run that conforms, which the reference checker has confirmed.
};

// Throws InputError if the variant passes a limit of the language, and std::bad_alloc.
Answer hold_against(const Program& written, const Logs& logs, const Watcher& goes_on);

}  // namespace ringcheck::conform

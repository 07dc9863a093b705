// What a thread may yet do, from each place where it can rest and for each value of its variables there.
//
// A prospect only shrinks as the thread runs, but for what the thread itself overwrites. So a value that is
// dead stays dead until it is replaced, whichever way the state was reached. Immutable once built.
#pragma once

#include <set>

#include "merge/dead/value_classes.h"
#include "merge/usage.h"

namespace ringcheck {

// What a thread may yet do with an end.
enum class Use : uint8_t {
  kSendQueue,  // Post, poll or test the send queue, before it resets the end.
  kNotices,    // Receive or test for a notice, likewise.
  kPost,
  kAnything,
};

struct Prospect {
  std::set<std::pair<EndId, Use>> uses;  // Only of queue pairs that can fail.
  // Addresses, only of the arrays that were asked about.
  std::set<uint32_t> words;                      // It may read these; a private one, before it writes it.
  std::set<std::pair<EndId, uint32_t>> awaited;  // And these, if its last request on that end gives `OK`.
  // Variables and their elements that Liveness takes to be live, though nothing can depend on them.
  std::set<std::pair<uint32_t, uint32_t>> dead_variables;
};

// The outcomes of a request, as far as the rules tell them apart.
enum class Ending : uint8_t { kOk, kRefused, kError };  // Only `srd` refuses one request alone.

// How the words of an array are followed. A store ends only the life of a private one.
enum class Followed : uint8_t { kNot, kPrivate, kShared };

// The first and last address of the shared words that some request of an end may read.
struct AdapterRead {
  EndId end = 0;
  uint32_t first = 0;
  uint32_t last = 0;
  auto operator<=>(const AdapterRead&) const = default;
};

struct Prospects {
  std::vector<Prospect> all;
  std::vector<Lookup> lookups;  // By pc.
  std::vector<ValueClasses> classes;
  std::set<AdapterRead> adapter_reads;

  std::set<std::pair<EndId, Ending>> used_ids;  // The completions whose id can matter to the thread.
  std::vector<uint32_t> revocations;            // For each region: the most in a run, or Region::kKeys.
  bool passed_budget = false;                   // So it follows fewer variables or values than it would.
};

// `arrays` says which of them to follow word by word, and `sources` what only this thread reads.
Prospects find_prospects(const Program& program, const Liveness& liveness, const Usage& usage,
                         const std::vector<bool>& can_fail, const std::vector<Followed>& arrays,
                         std::span<const ValueSource> sources, uint32_t thread);

// Those of a thread that may yet do anything, where no array is followed.
Prospects no_prospects(const Program& program, const Thread& thread);

}  // namespace ringcheck

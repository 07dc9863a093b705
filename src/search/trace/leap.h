// The last resort of a walk back whose waypoints are lost, when no group has the room to make them again.
//
// It takes all that is left of the trail as one hop from the initial state. A beam search tries first. If
// that misses, a depth-first search tries every run of the hop's length, and needs only a stack: what it
// remembers of the states that it has seen saves time, and may be forgotten. The hop has as many steps as the
// trail's level, so the trace is a shortest one, though it may be another than the walk would have found.
// Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <string_view>

#include "compiler/model.h"
#include "search/common/ledger.h"

namespace ringcheck::search {

// What MemberStatus::walk holds. It is in each of the leader's reports, and in the job's note.
struct NotedWalk {
  static constexpr uint32_t kMostLevels = 1024;  // Of a deeper search, it has no rows and no levels' widths.

  uint64_t job = 0;
  News news;
  SearchOutcome outcome;  // Without its path.
  uint64_t target = 0;    // The hash of the trail's state, which is left out if it is very wide.
};

// For knowledge that has a trail. Empty if that is very long.
std::vector<uint8_t> note_of_walk(const Knowledge& knowledge, std::string_view identity);

// `identity` is as in MemberConfig. It remembers states in up to `table_bytes`. Gives the search's outcome,
// with the whole path, or nothing once it has expanded 16 times the states of that search in vain.
std::optional<SearchOutcome> leap(const Model& model, std::string_view identity,
                                  std::span<const uint8_t> walk, uint64_t table_bytes,
                                  const std::stop_token& stop = {});

}  // namespace ringcheck::search

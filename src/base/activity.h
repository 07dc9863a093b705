// What a worker does for a job, and how long it has done each.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace ringcheck {

enum class Activity : uint8_t {
  kCompiling,
  kForming,  // Waiting for the group, or loading what it had.
  kMoving,   // Handing states over, or taking them.
  kSearching,
  kExchanging,  // Sending states, and filing those that arrive, where that is done apart from searching.
  kHost,        // Between two calls while it had work: sockets, other jobs, other processes.
  kBlocked,     // It has states to expand, but another member is not taking what it has been sent.
  kWaiting,     // For other members to end a level, or to send it work.
  kSaving,      // Checkpoints, copies and waypoints.
  kTracing,
  kConcluding,  // Making the result, or choosing the next search.
};

// As results spell them.
inline constexpr std::array kActivityNames = {"compiling",  "forming", "moving",    "searching",
                                              "exchanging", "host",    "blocked",   "waiting",
                                              "saving",     "tracing", "concluding"};
static_assert(kActivityNames.size() == static_cast<size_t>(Activity::kConcluding) + 1);

// Microseconds on the clock.
struct ActivityTimes {
  std::array<uint64_t, kActivityNames.size()> us{};

  uint64_t& operator[](Activity activity) { return us[static_cast<size_t>(activity)]; }
  ActivityTimes& operator+=(const ActivityTimes& other);
  std::string summary() const;  // For the operator's log.
};

void fields(auto& times, auto& io)
  requires std::is_same_v<std::remove_cvref_t<decltype(times)>, ActivityTimes>
{
  for (auto& us : times.us) io(us);
}

}  // namespace ringcheck

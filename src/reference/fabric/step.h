// The literal steps of docs/fabric.md, and what taking one can lead to.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/violation.h"
#include "language/program.h"

namespace ringcheck {

// `actor` is a thread for the first two kinds, an adapter for the last, and else an end. That end is the
// requester, except for kPlace. `which` is 0 unless a comment says otherwise.
enum class StepKind : uint8_t {
  kThread,       // A step instruction and the local ones after it. `which`: the arm, or `any`'s value - low.
  kCommitStore,  // The oldest buffered store reaches memory.
  kFetch,        // Reads the source word `which` of the write_from that is next to be transmitted.
  kTransmit,
  kAccept,       // The peer of `actor` accepts the oldest packet that `actor` has in flight.
  kPlace,        // Item `which` of the placement queue of `actor`: a word, an update or a notice.
  kSample,       // Word `which` of the read or flush at index `request` of EndState::requests.
  kAcknowledge,  // Returns word `which` of the oldest request's result, if it has one; the last acknowledges.
  kVanish,       // All that an end in error has in flight.
  kTimeOut,      // The peer is in error, so this is no fault.
  // Faults.
  kTimeOutByLoss,         // Costs one of `loss`.
  kTimeOutByLinkFailure,  // Costs one of `link_failures`, and marks the path.
  kTimeOutOnFailedPath,   // Costs nothing.
  kLosePacket,            // And retransmit. This and the next need FabricOptions::repaired_losses.
  kLoseAcknowledgement,
  kKillAdapter,
};

// clang-format off
inline constexpr std::array<std::string_view, 16> kStepNames = {
    "thread", "commit_store", "fetch", "transmit", "accept", "place", "sample", "acknowledge", "vanish",
    "time_out", "time_out_by_loss", "time_out_by_link_failure", "time_out_on_failed_path", "lose_packet",
    "lose_acknowledgement", "kill_adapter"};
// clang-format on

constexpr std::string_view name_of(StepKind kind) { return kStepNames[static_cast<size_t>(kind)]; }
constexpr bool is_fault(StepKind kind) { return kind >= StepKind::kTimeOutByLoss; }
constexpr bool is_of_thread(StepKind kind) { return kind <= StepKind::kCommitStore; }
constexpr bool is_of_end(StepKind kind) { return !is_of_thread(kind) && kind != StepKind::kKillAdapter; }
constexpr bool is_time_out(StepKind kind) {
  return kind >= StepKind::kTimeOut && kind <= StepKind::kTimeOutOnFailedPath;
}

struct Step {
  StepKind kind = StepKind::kThread;
  uint32_t actor = 0;
  uint32_t which = 0;
  uint32_t request = 0;  // Only for kSample.
  auto operator<=>(const Step&) const = default;
};

struct Violation {
  ViolationKind kind = ViolationKind::kAssertion;
  std::string message;
  Location where;  // Line 0 if no one line is to blame.
};

struct Outcome {
  enum Kind : uint8_t { kOk, kAborted, kViolation };
  Kind kind = kOk;        // Unless it is kOk the run is over, and the state is only good for showing.
  bool progress = false;  // `progress` ran; in a variant without it, a delivery or a process's end.
  bool retried = false;   // A thread found a guard false: it passed a kRetry.
  Violation violation;
  bool ok() const { return kind == kOk; }
};

// Told what a step does, as it does it.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void reached(uint32_t /*point*/) {}  // One of Program::points.
  virtual void gave(int64_t /*value*/) {}      // The result of a thread's load, call, test or `any`.
  virtual void wrote(uint32_t /*address*/, int64_t /*value*/) {}  // To memory, changed or not.
};

// A flag for each of Program::points.
class Coverage final : public Observer {
 public:
  explicit Coverage(const Program& program) : flags(program.points.count) {}
  void reached(uint32_t point) override { flags[point] = true; }

  std::vector<bool> flags;
};

}  // namespace ringcheck

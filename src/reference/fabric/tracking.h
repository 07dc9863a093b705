// What a state leaves out, but a trace tells: which request each queue entry belongs to, and what has become
// of each request. Each rule keeps this up to date for its own step. Not thread-safe.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// What became of a request. All but the first two are fates of a request that ended in an error completion.
enum class Fate : uint8_t {
  kOutstanding,  // Neither acknowledged nor failed when the trace ends.
  kAcknowledged,
  kAcknowledgementLost,  // It ran, and only the acknowledgement was lost.
  kRanInPart,
  kNeverRan,
  kArrivedLate,    // It ran, at least in part, after the error.
  kStillInFlight,  // It has not run when the trace ends, but still may.
};

// Requests are numbered from 1 in the order of their posts: request #n is Narration::requests[n - 1].
struct RequestStory {
  uint32_t thread = 0;
  EndId end = 0;
  Verb verb = Verb::kWrite;
  Location where;
  std::string text;  // "fetch_add(link[0], rx.tail, 1)".
  Fate fate = Fate::kOutstanding;
  uint32_t posted = 0;             // Indices in Narration::events.
  uint32_t failed = kNone;         // Where it became an error completion.
  uint32_t repeats = kNone;        // The number of the failed request that this one posts again.
  bool lost_with_adapter = false;  // Accepted, but not all visible when the responder's adapter died.
  uint32_t notation = kNone;       // Of its notice, as in Type.
  bool discarded = false;          // The responder took a packet of it for a duplicate.

  bool was_lost() const { return lost_with_adapter || discarded; }
};

// A queue of request numbers beside each queue of an EndState.
struct EndNumbers {
  std::vector<uint32_t> completions;
  std::vector<uint32_t> requests;
  std::vector<uint32_t> in_flight;
  std::vector<uint32_t> placement;
  std::vector<uint32_t> notices;
  std::vector<uint32_t> unexecuted;
  std::vector<uint32_t> stale;
  std::vector<uint32_t> copies;
  std::vector<uint32_t> pieces;
  bool operator==(const EndNumbers&) const = default;
};

// How far one request has come.
struct RequestProgress {
  uint32_t packets = 1;
  uint32_t accepted = 0;
  uint32_t accepted_late = 0;
  uint32_t to_sample = 0;
  uint32_t sampled = 0;  // Execute counts as sampling an atomic.
  bool ran_late = false;
  uint32_t placed = 0;
  std::string payload;
  uint32_t pieces = 0;  // Under `srd`.
};

// All of it, for a run so far.
struct Tracked {
  std::vector<EndNumbers> ends;
  std::vector<std::vector<uint32_t>> buffered;  // The posts in each thread's store buffer.
  std::vector<std::vector<uint32_t>> device_queues;
  std::vector<RequestStory> stories;
  std::vector<RequestProgress> progress;
  std::multimap<std::string, uint32_t> not_repeated;  // Failed requests, by their host and payload.
};

// One step that has been taken, and is now being tracked.
struct Tracking {
  EndNumbers& end() const { return tracked.ends[step.actor]; }
  RequestStory& story() const { return tracked.stories[request - 1]; }
  RequestProgress& progress() const { return tracked.progress[request - 1]; }
  uint32_t& accepted() const { return late ? progress().accepted_late : progress().accepted; }

  // Gives `request` whatever the step has added at the responder.
  void note_arrival() const;
  // Drops the numbers of the oldest packets in flight, if the step has taken those.
  void note_packets_taken() const;
  // All that the actor had in flight is lost.
  void lose_packets();
  // The request fails. It leaves the send queue only with its completion.
  void fail(uint32_t number);
  void fail_all(EndId id);  // But for those that are `served`.
  // `request` is acknowledged. Under `srd`, a `close` may have counted it as failed.
  void succeed() const;
  // All but the last `left` of the thread's buffered posts join their send queues.
  void send_posts(size_t left);

  const Fabric& fabric;
  const State& before;
  const State& after;
  Tracked& tracked;
  Step step;
  uint32_t index = 0;        // In Narration::events.
  uint32_t request = kNone;  // This and the rest are as in Event.
  bool late = false;
  uint32_t passed = 0;
  std::vector<uint32_t> failed;
  std::vector<uint32_t> lost;
};

}  // namespace ringcheck

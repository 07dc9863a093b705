#include "reference/fabric/tracking.h"

#include <algorithm>
#include <span>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck {

void Tracking::note_arrival() const {
  const EndId responder = peer_of(step.actor);
  end().unexecuted.resize(after.ends[step.actor].unexecuted.size(), request);
  tracked.ends[responder].placement.resize(after.ends[responder].placement.size(), request);
  tracked.ends[responder].notices.resize(after.ends[responder].notices.size(), request);
}

void Tracking::note_packets_taken() const {
  std::vector<uint32_t>& packets = end().in_flight;
  packets.erase(packets.begin(), packets.end() - std::ssize(after.ends[step.actor].in_flight));
}

void Tracking::lose_packets() {
  const EndState& state = before.ends[step.actor];
  EndNumbers& numbers = end();
  for (size_t at = 0; at < numbers.in_flight.size(); ++at) {
    if (!state.in_flight[at].is_mark() && std::ranges::count(lost, numbers.in_flight[at]) == 0) {
      lost.push_back(numbers.in_flight[at]);
    }
  }
  numbers.in_flight.clear();
  if (after.ends[step.actor].vanished) {
    return;
  }
  const auto kept = state.error ? numbers.pieces.end() : numbers.pieces.begin() + state.late_pieces;
  std::unique_copy(numbers.pieces.begin(), kept, std::back_inserter(lost));
  numbers.pieces.erase(numbers.pieces.begin(), kept);
}

void Tracking::fail(uint32_t number) {
  RequestStory& failing = tracked.stories[number - 1];
  failing.failed = index;
  failed.push_back(number);
  tracked.not_repeated.emplace(tracked.progress[number - 1].payload, number);
}

void Tracking::fail_all(EndId id) {
  for (const uint32_t number : std::span(tracked.ends[id].requests).subspan(after.ends[id].served)) {
    if (tracked.stories[number - 1].failed == kNone) {
      fail(number);
    }
  }
}

void Tracking::succeed() const {
  story().fate = Fate::kAcknowledged;
  if (std::exchange(story().failed, kNone) == kNone) {
    return;
  }
  std::erase_if(tracked.not_repeated, [&](const auto& each) { return each.second == request; });
  for (RequestStory& later : std::span(tracked.stories).subspan(request)) {
    later.repeats = later.repeats == request ? kNone : later.repeats;
  }
}

void Tracking::send_posts(size_t left) {
  for (std::vector<uint32_t>& posts = tracked.buffered[step.actor]; posts.size() > left;) {
    const uint32_t number = rules::take_oldest(posts);
    const EndId id = tracked.stories[number - 1].end;
    EndNumbers& numbers = tracked.ends[id];
    numbers.requests.push_back(number);
    if (before.ends[id].error) {
      fail_all(id);
    } else if (fabric.program().queue_pair_of(id).has_pieces()) {
      numbers.pieces.insert(numbers.pieces.end(), tracked.progress[number - 1].pieces, number);
    }
  }
}

}  // namespace ringcheck

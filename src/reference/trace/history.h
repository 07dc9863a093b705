// Follows a run step by step, and keeps what a state leaves out: see fabric/tracking.h.
#pragma once

#include <vector>

#include "reference/trace/narration.h"

namespace ringcheck {

// Not thread-safe.
class History {
 public:
  explicit History(const Fabric& fabric);

  // Follows `event.step`, which is events[index], and fills in the event's fields about requests. A step that
  // ends the run (`ok` is false) is attributed to its request, but changes no queue.
  void follow(const State& before, const State& after, bool ok, uint32_t index, Event& event);

  // Gives each failed request its fate, once the run is over.
  void conclude(const State& last);

  const EndNumbers& numbers(EndId end) const { return tracked_.ends[end]; }
  const RequestStory& story(uint32_t number) const { return tracked_.stories[number - 1]; }
  const std::vector<uint32_t>& buffered(uint32_t thread) const {
    return tracked_.buffered[thread];
  }  // Its posts.
  const std::vector<uint32_t>& device_queue(uint32_t adapter) const {
    return tracked_.device_queues[adapter];
  }
  const std::vector<RequestStory>& stories() const { return tracked_.stories; }

 private:
  void post(const State& before, uint32_t thread, uint32_t index);
  void follow_thread(Tracking& taken);
  void follow_reset(Tracking& taken, EndId id);
  void follow_device_queues(const Tracking& taken);
  void drop_what_is_gone(const State& before, const State& after);
  Fate fate_of(uint32_t number, const State& last) const;

  const Fabric& fabric_;
  Tracked tracked_;
};

}  // namespace ringcheck

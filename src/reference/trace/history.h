// What a state leaves out: which request each queue entry belongs to, and what has become of each request.
// It follows a run step by step, with a queue of request numbers beside each of the state's queues.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "reference/trace/narration.h"

namespace ringcheck {

// Not thread-safe.
class History {
 public:
  struct EndNumbers {
    std::vector<uint32_t> completions;
    std::vector<uint32_t> requests;
    std::vector<uint32_t> in_flight;
    std::vector<uint32_t> placement;
    std::vector<uint32_t> notices;
    std::vector<uint32_t> unexecuted;
    std::vector<uint32_t> stale;
    std::vector<uint32_t> pieces;
    bool operator==(const EndNumbers&) const = default;
  };

  explicit History(const Fabric& fabric)
      : fabric_(fabric),
        ends_(fabric.program().ends()),
        buffered_(fabric.program().threads.size()),
        device_queues_(fabric.adapters().size()) {}

  // Follows `event.step`, which is events[index], and fills in the event's fields about requests. A step that
  // ends the run (`ok` is false) is attributed to its request, but changes no queue.
  void follow(const State& before, const State& after, bool ok, uint32_t index, Event& event);

  // Gives each failed request its fate, once the run is over.
  void conclude(const State& last);

  const EndNumbers& numbers(EndId end) const { return ends_[end]; }
  const RequestStory& story(uint32_t number) const { return stories_[number - 1]; }
  const std::vector<uint32_t>& buffered(uint32_t thread) const { return buffered_[thread]; }  // Its posts.
  const std::vector<uint32_t>& device_queue(uint32_t adapter) const { return device_queues_[adapter]; }
  const std::vector<RequestStory>& stories() const { return stories_; }

 private:
  struct Progress {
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

  uint32_t concerned(const State& before, Step step) const;
  void post(const State& before, uint32_t thread, uint32_t index);
  void send_posts(const State& before, size_t left, uint32_t index, Event& event);
  void follow_thread(const State& before, uint32_t index, Event& event);
  void follow_end(const State& before, const State& after, uint32_t index, Event& event);
  void follow_reset(const State& before, const State& after, EndId id, uint32_t index, Event& event);
  void lose_packets(const State& before, Event& event);
  void follow_stale(const State& after, Event& event);
  void follow_arrival(const State& after, EndId id, uint32_t number);
  void follow_device_queues(const State& before, const State& after, Event& event);
  void follow_piece(const State& before, const State& after, uint32_t index, Event& event);
  void follow_datagram(const State& before, const State& after, Event& event);
  uint32_t accepted_notice(const State& before, Step step) const;
  void follow_kill(const State& after, uint32_t index, Event& event);
  void follow_atomic(const State& before, const State& after, Event& event);
  void fail_all(EndId end, uint32_t index, Event& event);
  void fail_alone(const State& before, const State& after, uint32_t index, Event& event);
  void fail(uint32_t number, uint32_t index, Event& event);
  Fate fate_of(uint32_t number, const State& last) const;

  const Fabric& fabric_;
  std::vector<EndNumbers> ends_;
  std::vector<std::vector<uint32_t>> buffered_;
  std::vector<std::vector<uint32_t>> device_queues_;
  std::vector<RequestStory> stories_;
  std::vector<Progress> progress_;
  std::multimap<std::string, uint32_t> not_repeated_;  // Failed requests, by their host and payload.
};

}  // namespace ringcheck

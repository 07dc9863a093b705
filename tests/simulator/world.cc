#include "simulator/world.h"

#include <algorithm>
#include <bit>

#include "search/common/encoding.h"

namespace ringcheck::simulator {

int spread(Dice& dice, int low, int high) {
  const int doublings = static_cast<int>(std::bit_width(static_cast<unsigned>((high - 1) / low)));
  const int from = low << dice.between(0, std::max(doublings - 1, 0));
  return dice.between(from, std::min(2 * from, high));
}

void World::after(uint64_t delay_us, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  slots_[free_slots_.back()] = std::move(action);
  events_.push_back({now_us() + delay_us, ++scheduled_, free_slots_.back()});
  free_slots_.pop_back();
  std::ranges::push_heap(events_, std::greater{});
}

void World::every(uint64_t gap_us, const Action& action) {
  after(gap_us, [this, gap_us, action] {
    action();
    every(gap_us, action);
  });
}

void World::step() {
  std::ranges::pop_heap(events_, std::greater{});
  const Event event = events_.back();
  events_.pop_back();
  record.simulated_us = event.time_us;
  const Action action = std::move(slots_[event.slot]);
  free_slots_.push_back(event.slot);
  action();
}

void World::witness(std::string_view bytes) {
  record.digest = search::checksum(bytes, record.digest + now_us());
}

void World::fail(const std::string& why) {
  log("FAILED: {}", why);
  if (record.failure.empty()) record.failure = why;
}

void Thread::pause(uint64_t time_us) {
  paused_until_us_ = std::max(paused_until_us_, world_.now_us() + time_us);
  world_.after(time_us, [this] {
    while (world_.now_us() >= paused_until_us_ && !backlog_.empty()) {
      const Action task = std::move(backlog_.front());
      backlog_.pop_front();
      task();
    }
  });
}

void Thread::kill() {
  ++life_;
  paused_until_us_ = 0;
  backlog_.clear();
}

}  // namespace ringcheck::simulator

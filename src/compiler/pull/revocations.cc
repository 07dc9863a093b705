// What the two steps of a `revoke` pull. The first changes the region's key, so it conflicts only with the
// service of what has a key for that region. The second waits for the words that had been accepted there.
#include "compiler/pull/puller.h"

namespace ringcheck::compiler {
namespace {

// The Thread::revoke_bit of each `revoke` of the region that waits for an entry of the placement queue, or
// after those, for an atomic that has yet to run. `entry` is its index times kMostEnds, plus its end.
int64_t revokes_awaiting(const PullTable& table, const uint64_t* state, uint32_t entry, uint32_t region) {
  const DirectionLayout& direction = table.layout.directions[entry % kMostEnds];
  const uint32_t placing = direction.placing.read(state);
  const bool is_atomic = entry / kMostEnds >= placing;
  const Queue& queue = is_atomic ? direction.unexecuted : direction.items;
  const uint32_t index = entry / kMostEnds - (is_atomic ? placing : 0);
  const bool is_inside = std::ranges::any_of(direction.targets.arrays(), [&](uint32_t id) {
    const uint64_t element = queue.read(state, index, Part::kAddress) - direction.targets.base(id);
    return table.program.arrays[id].region == region && element < table.program.arrays[id].size;
  });
  return is_inside ? queue.read(state, index, Part::kAwaited) : 0;
}

}  // namespace

void Puller::list_keyed_service(EndId end, uint32_t region) {
  const DirectionLayout& direction = table_.layout.directions[end];
  const auto list = [&](EventSpan lane, const Queue& queue) {
    // Stale packets and pieces are listed whatever their region.
    const uint32_t known =
        table_.program.queue_pair_of(end).has_pieces() ? 0 : tape_.read_size(queue, State::kFirst);
    for (EventId id = lane.first; id < lane.end; ++id) {
      const uint32_t index = id - lane.first;
      const auto region_of_entry = [&] {
        return tape_.read(queue.bit_field(index, Part::kRegion), State::kFirst) + queue.low(Part::kRegion) -
               1;
      };
      if (events_.is_pending(id) && (index >= known || region_of_entry() == region)) {
        events_.list_pending({id, id + 1}, histories_.list);
      }
    }
  };
  if (direction.items.range(Part::kRegion).high != 0) {
    list(events_.lanes(end).accepts, direction.items);
    list(events_.lanes(end).samples, direction.requests);
  }
}

// Gives false if the wait could end in another way than by those events.
bool Puller::find_awaited_words(EndId end, uint32_t region, int64_t revoke_bit,
                                std::vector<EventId>& awaited) {
  const DirectionLayout& direction = table_.layout.directions[end];
  const Lanes& lanes = events_.lanes(end);
  if (direction.items.range(Part::kAwaited).high == 0 || lanes.all.empty()) return true;
  const uint32_t placing = tape_.read(direction.placing, State::kFirst);
  const uint32_t entries = placing + tape_.read_size(direction.unexecuted, State::kFirst);
  for (uint32_t index = 0; index < entries; ++index) {
    if ((tape_.ask(revokes_awaiting, State::kFirst, index * kMostEnds + end, region) & revoke_bit) == 0)
      continue;
    // An error of the responder lets it drop the atomics that it has yet to run.
    const bool can_be_dropped = index >= placing && (tape_.read(direction.abandoned, State::kFirst) != 0 ||
                                                     events_.lanes(peer_of(end)).time_out != kNone);
    if (can_be_dropped || table_.program.queue_pair_of(end).has_pieces()) return false;
    awaited.push_back(index < placing ? lanes.places.first + index
                                      : events_[lanes.atomics.first + 2 * (index - placing)].update);
  }
  return true;
}

void Puller::take_in_turn(std::span<const EventId> ids, State state, Histories::Then then) {
  if (ids.empty()) return then(state);
  histories_.take_all({ids[0], ids[0] + 1}, state,
                      [&](State next) { take_in_turn(ids.subspan(1), next, then); });
}

void Puller::pull_awaited_words(const Move& move, uint32_t region, int64_t revoke_bit) {
  std::vector<EventId> awaited;
  for (const EndId end : table_.used_ends) {
    if (!find_awaited_words(end, region, revoke_bit, awaited)) return offer(end / 2, State::kFirst);
  }
  take_in_turn(awaited, State::kFirst,
               [&](State placed) { try_action(move, placed, [](const Try&) { return true; }); });
}

}  // namespace ringcheck::compiler

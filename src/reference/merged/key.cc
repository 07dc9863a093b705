#include "reference/merged/key.h"

#include <algorithm>

#include "reference/merged/forget.h"
#include "reference/merged/step_builder.h"

namespace ringcheck::merged {
namespace {

// A packet, or an item of a placement queue, reduced to what can still matter.
struct KeyItem {
  enum Kind : uint8_t { kWord, kUpdate, kNotice, kImmediate, kSource, kProbe, kArrived, kAtomic };  // And up.
  Kind kind = kWord;
  bool last = true;
  uint32_t address = 0;
  int64_t value = 0;
  int64_t expected = 0;
  uint32_t fenced_by = 0;
  Grant grant;
  bool strict = false;
  int64_t awaited = 0;
  int64_t unseen = 0;
  bool ends_connection = false;
};

void add_packet(const Packet& packet, std::vector<KeyItem>& items) {
  const size_t first = items.size();
  if (is_write(packet.verb)) {
    items.push_back({KeyItem::kWord, packet.last && !packet.notice, packet.address, packet.value});
    items.back().strict = packet.strict;
  } else if (is_atomic(packet.verb)) {
    const auto kind = static_cast<KeyItem::Kind>(
        KeyItem::kAtomic + std::count_if(kVerbs.begin(), std::ranges::find(kVerbs, packet.verb), is_atomic));
    items.push_back({kind, true, packet.address, packet.value, packet.expected});
    items.back().strict = packet.strict;
  } else if (is_sampled(packet.verb)) {
    items.push_back({KeyItem::kProbe});
  }
  if (packet.notice) {
    items.push_back(
        {is_write(packet.verb) ? KeyItem::kImmediate : KeyItem::kNotice, true, 0, *packet.notice});
  }
  items[first].grant = packet.grant;
  items[first].unseen = packet.unseen;
}

void add_untransmitted(const EndState& end, std::vector<KeyItem>& items) {
  uint32_t replies_due = 0;
  for (const Request& request : end.requests) {
    for (uint32_t word = request.transmitted; word < packets_of(request); ++word) {
      const size_t at = items.size();
      const bool last = word + 1 == packets_of(request);
      add_packet({.verb = request.verb,
                  .last = last,
                  .address = request.remote + word,
                  .value = is_write(request.verb) ? request.data[word].value : request.operand,
                  .expected = request.expected,
                  .notice = last ? request.notice : std::nullopt,
                  .grant = request.grant,
                  .strict = request.strict,
                  .unseen = request.unseen},
                 items);
      if (has_source(request.verb) && request.data[word].stage == Datum::kAwaited) {
        items[at].kind = KeyItem::kSource;
        items[at].value = request.local + word;
      }
      items[at].fenced_by = word == 0 && request.fence && replies_due > end.answered ? replies_due : 0;
    }
    replies_due += replies(request.verb) ? 1 : 0;
  }
}

int64_t live_id(const Plan& plan, EndId end, int64_t id) { return plan.usage.ends[end].ids_read ? id : 0; }

class KeyWriter {
 public:
  KeyWriter(const Plan& plan, const Fabric& fabric, const State& state, std::string& bytes)
      : plan_(plan), fabric_(fabric), state_(state), bytes_(bytes) {}

  // The queues that merged steps see less of than a state holds.
  void write() {
    for (EndId end = 0; end < state_.ends.size(); ++end) {
      put_stale(state_.ends[end]);
      put_copies(state_.ends[end]);
      put_requests(end);
      put_items(end);
    }
  }

 private:
  template <typename... Numbers>
  void put(Numbers... numbers) {
    (put_number(static_cast<int64_t>(numbers), bytes_), ...);
  }

  // Only its id is left, and what can still land. put_items() has what it can still send.
  void put_failed(EndId id, const Request& request) {
    put(live_id(plan_, id, request.id), request.transmitted < packets_of(request));
    const bool lands = plan_.directions[id].lands_early && has_result(request.verb) &&
                       !has_dead_result(plan_, fabric_, request);
    for (uint32_t word = 0; lands && word < request.data.size(); ++word) {
      if (request.data[word].stage == Datum::kHeld) {
        put(1, request.local + word, request.data[word].value);
      }
    }
    put(0);
  }

  void put_requests(EndId id) {
    enum Due : uint8_t { kEnd, kNothing, kReply, kFlush, kSample, kResult, kExecute };
    put(state_.ends[id].requests.size());
    for (uint32_t index = 0; const Request& request : state_.ends[id].requests) {
      if (state_.ends[id].error && index++ >= state_.ends[id].served) {
        put_failed(id, request);
        continue;
      }
      put(request.signaled, live_id(plan_, id, request.id), request.accepted == packets_of(request));
      if (plan_.program.queue_pair_of(id).is_ud()) {
        put(request.unseen);
      }
      if (is_atomic(request.verb) && plan_.directions[id].defers_atomics &&
          request.data[0].stage == Datum::kAwaited) {
        put(kExecute);
      }
      if (is_plain(plan_, fabric_, id, request) || plan_.program.queue_pair_of(id).is_srd()) {
        put(kNothing);
      } else if (is_flush(request.verb) && request.data[0].stage == Datum::kAwaited) {
        put(kFlush, request.ahead, request.remote, request.operand, request.expected);
      } else if (is_flush(request.verb) || has_landed(request) ||
                 (is_atomic(request.verb) &&
                  plan_.result_is_dead(fabric_.array_of(request.remote), fabric_.array_of(request.local)))) {
        put(kReply);
      } else {
        for (uint32_t word = 0; word < request.data.size(); ++word) {
          const Datum& datum = request.data[word];
          if (is_read(request.verb) && datum.stage == Datum::kAwaited) {
            put(kSample, request.remote + word, request.local + word, request.ahead, request.grant.key,
                request.device_ahead);
          } else if (datum.stage != Datum::kPassed) {
            put(kResult, request.local + word, datum.value);
          }
        }
      }
      put(kEnd);
    }
  }

  void put_packet(const Packet& packet) {
    std::vector<KeyItem> items;
    add_packet(packet, items);
    put(items[0].kind, items[0].last, items[0].address, items[0].value, items[0].expected,
        packet.grant.region + 1, packet.grant.key, packet.strict, packet.unseen);
  }

  void put_stale(const EndState& end) {
    put(end.stale.size());
    for (const Packet& packet : end.stale) {
      put_packet(packet);
      put(packet.fit, packet.bond);
    }
  }

  void put_copies(const EndState& end) {
    put(end.copies.size());
    for (const auto& [packet, precursor, is_live] : end.copies) {
      put_packet(packet);
      put(packet.notice.has_value(), packet.notice.value_or(0), precursor, is_live);
    }
  }

  void put_items(EndId id) {
    const EndState& end = state_.ends[id];
    const bool dead = packets_are_dead(plan_, state_, id);
    std::vector<KeyItem> items;
    for (const Pending& pending : state_.ends[peer_of(id)].placement) {
      items.push_back({static_cast<KeyItem::Kind>(pending.kind), pending.last, pending.address, pending.value,
                       pending.words});
      items.back().strict = pending.strict;
      items.back().awaited = pending.awaited;
      items.back().ends_connection = pending.ends_connection;
    }
    put(items.size());
    if (!dead) {
      // Marks and the ends of requests serve only to acknowledge, where words can overtake.
      const bool loose = end.error && plan_.directions[id].word_places != 0;
      for (Packet packet : end.in_flight) {
        packet.last = packet.last || loose;
        if (!packet.is_mark()) {
          add_packet(packet, items);
        } else if (packet.last && !loose) {
          items.push_back({KeyItem::kArrived});
        }
      }
      add_untransmitted(end, items);
    }
    put(end.unexecuted.size());
    for (const auto& [atomic, stale, ahead, awaited, parted, own_end] : end.unexecuted) {
      put(stale, atomic.verb, atomic.address, atomic.value, atomic.expected, ahead, awaited, parted, own_end);
    }
    if (!items.empty()) {
      items.back().last = true;  // Nothing more of its request can come.
    }
    put(items.size());
    for (const KeyItem& item : items) {
      put(item.kind, item.last, item.address, item.value, item.expected, item.fenced_by,
          item.grant.region + 1, item.grant.key, item.strict, item.awaited, item.unseen,
          item.ends_connection);
    }
  }

  const Plan& plan_;
  const Fabric& fabric_;
  const State& state_;
  std::string& bytes_;
};

// Leaves what KeyWriter has not written, and can matter. So a field that is not named here is in the key.
void keep_the_rest(const Plan& plan, const Fabric& fabric, State& state) {
  for (uint32_t address = 0; address < state.memory.size(); ++address) {
    state.memory[address] = plan.usage.arrays[fabric.array_of(address)].read ? state.memory[address] : 0;
  }
  for (EndId id = 0; id < state.ends.size(); ++id) {
    EndState& end = state.ends[id];
    end.stale.clear();
    end.copies.clear();
    end.requests.clear();
    end.placement.clear();
    end.in_flight.clear();
    end.unexecuted.clear();
    end.timed_out = end.timed_out && plan.directions[id].shows_time_outs;
    for (Completion& completion : end.completions) {
      completion.id = live_id(plan, id, completion.id);
    }
  }
}

}  // namespace

void write_key(const Plan& plan, const Fabric& fabric, const State& state, std::string& bytes) {
  bytes.clear();
  State live = without_dead_values(plan, fabric, state);
  KeyWriter(plan, fabric, live, bytes).write();
  keep_the_rest(plan, fabric, live);
  put_state(live, bytes);
}

}  // namespace ringcheck::merged

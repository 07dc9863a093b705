// Blanks the values that a counter has outrun (merge/dead/tickets.h) in the state after a pulled step.
//
// What it does depends on the state alone. For one thread at a time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "compiler/pull/pull_table.h"
#include "merge/dead/tickets.h"

namespace ringcheck::compiler {

class OutrunValues {
 public:
  explicit OutrunValues(const PullTable& table);

  bool can_apply() const { return !drawers_.empty(); }
  std::vector<bool> variables_of(uint32_t thread) const;  // Those that it might blank.

  // Says whether it has changed the state.
  bool blank(uint64_t* state) {
    bool changed = false;
    for (Drawer& drawer : drawers_) {
      Rest& rest = drawer.rests[table_.layout.threads[drawer.ticket.thread].position.read(state)];
      changed |= !rest.values.empty() && blank(drawer.ticket, rest, state);
    }
    return changed;
  }

 private:
  struct Value {
    EarlierValue old;
    uint32_t word = 0;  // Of the state.
    uint64_t mask = 0;
    boost::unordered_flat_map<int64_t, uint64_t>
        last_bits;  // By floor: those of the last value that is outrun.
  };

  struct Rest {
    Pc pc = kNone;
    std::vector<Value> values;
    bool reads_ticket = false;   // The thread may load the ticket as it stands.
    std::set<EndId> awaited_on;  // Or once its last request on one of these gives `OK`.
  };

  struct Drawer {
    Ticket ticket;
    std::vector<Rest> rests;  // By position.
  };

  Rest describe(const Ticket& ticket, std::span<const EarlierValue> candidates, Pc pc) const;
  int64_t floor_of(const Ticket& ticket, const Rest& rest, const uint64_t* state) const;
  bool blank(const Ticket& ticket, Rest& rest, uint64_t* state) const;

  const PullTable& table_;
  std::vector<Drawer> drawers_;
};

}  // namespace ringcheck::compiler

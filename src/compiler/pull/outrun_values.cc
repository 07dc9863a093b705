#include "compiler/pull/outrun_values.h"

#include <algorithm>
#include <bit>

namespace ringcheck::compiler {

OutrunValues::OutrunValues(const PullTable& table) : table_(table) {
  for (const Ticket& ticket : find_tickets(table.plan)) {
    const std::vector<EarlierValue> candidates = find_old_values(table.plan, ticket);
    Drawer& drawer = drawers_.emplace_back(Drawer{ticket});
    for (const Pc pc : table.layout.threads[ticket.thread].rests) {
      drawer.rests.push_back(describe(ticket, candidates, pc));
    }
  }
}

std::vector<bool> OutrunValues::variables_of(uint32_t thread) const {
  std::vector<bool> variables(table_.program.threads[thread].variables.size());
  for (const Drawer& drawer : drawers_) {
    for (const Rest& rest : drawer.rests) {
      for (const Value& value : rest.values) {
        if (drawer.ticket.thread == thread && value.old.variable != kNone) {
          variables[value.old.variable] = true;
        }
      }
    }
  }
  return variables;
}

OutrunValues::Rest OutrunValues::describe(const Ticket& ticket, std::span<const EarlierValue> candidates,
                                          Pc pc) const {
  const Plan& plan = table_.plan;
  const ThreadLayout& thread = table_.layout.threads[ticket.thread];
  Rest rest{pc};
  const Prospects& prospects = plan.dead().threads[ticket.thread];
  const uint32_t address = plan.program.arrays[ticket.word.array].first + ticket.word.element;
  const std::vector<uint16_t>& entries = prospects.lookups[pc].entries;
  for (const uint16_t entry : std::set(entries.begin(), entries.end())) {
    rest.reads_ticket = rest.reads_ticket || prospects.all[entry].words.contains(address);
    for (const auto& [end, word] : prospects.all[entry].awaited) {
      if (word == address) {
        rest.awaited_on.insert(end);
      }
    }
  }
  for (const EarlierValue& old : candidates) {
    std::vector<uint64_t> mask(table_.layout.words);
    if (old.variable == kNone) {
      table_.layout.memory[old.word.array].mark(mask, old.word.element, old.word.element);
    } else if (thread.scalar_of[old.variable] != kNone &&
               plan.liveness.live(ticket.thread, pc, old.variable)) {
      thread.scalars[thread.scalar_of[old.variable]].mark(mask, 0, 0);
    }
    const auto bits = std::ranges::find_if(mask, std::identity());
    if (bits != mask.end() && last_outrun(plan, ticket, old, pc, INT64_MAX) > old.type.low) {
      rest.values.push_back({old, static_cast<uint32_t>(bits - mask.begin()), *bits});
    }
  }
  return rest;
}

// No load of the ticket can give less.
int64_t OutrunValues::floor_of(const Ticket& ticket, const Rest& rest, const uint64_t* state) const {
  const auto value_of = [&](FixedWord word) {
    return table_.layout.memory[word.array].read(state, word.element);
  };
  const uint32_t address = table_.program.arrays[ticket.word.array].first + ticket.word.element;
  int64_t floor = value_of(ticket.counter);
  bool may_stand = rest.reads_ticket;
  for (const EndId end : ticket.ends) {
    const DirectionLayout& direction = table_.layout.directions[end];
    const PullTable::OfDirection& facts = table_.directions[end];
    bool is_due = false;
    for (uint32_t entry = 0; entry < direction.requests.read_size(state); ++entry) {
      const Due kind = facts.due_kinds[direction.requests.read(state, entry, Part::kKind)];
      const bool has_failed = direction.error.read(state) != 0;
      if (has_local(kind) && facts.results[direction.requests.read(state, entry, Part::kLocal)] == address) {
        is_due = !has_failed;
        if (kind == Due::kResult && (has_failed || entry < direction.accepted.read(state))) {
          floor = std::min(floor, direction.requests.read(state, entry, Part::kValue));
        }
      }
    }
    may_stand = may_stand || (!is_due && rest.awaited_on.contains(end));
  }
  return may_stand ? std::min(floor, value_of(ticket.word)) : floor;
}

bool OutrunValues::blank(const Ticket& ticket, Rest& rest, uint64_t* state) const {
  bool changed = false;
  for (Value& value : rest.values) {
    const uint64_t bits = state[value.word] & value.mask;
    if (bits == 0) {
      continue;
    }
    const int64_t floor = floor_of(ticket, rest, state);
    auto last = value.last_bits.find(floor);
    if (last == value.last_bits.end()) {
      const uint64_t stored =
          last_outrun(table_.plan, ticket, value.old, rest.pc, floor) - value.old.type.low;
      last = value.last_bits.emplace(floor, stored << std::countr_zero(value.mask)).first;
    }
    if (bits <= last->second) {
      state[value.word] &= ~value.mask;
      changed = true;
    }
  }
  return changed;
}

}  // namespace ringcheck::compiler

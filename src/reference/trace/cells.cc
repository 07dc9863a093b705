#include "reference/trace/cells.h"

#include <fmt/format.h>

#include <span>

#include "language/frontend.h"
#include "reference/fabric/names.h"

namespace ringcheck {
namespace {

constexpr size_t kMaxShown = 16;

// The oldest entries of a queue, each given by `show(index)`.
template <typename Show>
std::string listed(size_t size, const Show& show) {
  std::string text;
  for (size_t index = 0; index < std::min(size, kMaxShown); ++index) {
    text += (index == 0 ? "" : ", ") + show(index);
  }
  return size > kMaxShown ? fmt::format("{}, and {} more", text, size - kMaxShown) : text;
}

// In a long array, equal neighbours count as one entry.
std::string variable_text(const Program& program, const Variable& variable, const int64_t* values) {
  std::vector<std::pair<int64_t, size_t>> runs;
  for (const int64_t value : std::span(values, variable.size)) {
    if (runs.empty() || runs.back().first != value || variable.size <= kMaxShown) runs.emplace_back(value, 0);
    ++runs.back().second;
  }
  return listed(runs.size(), [&](size_t index) {
    const auto [value, times] = runs[index];
    const std::string text = value_text(program, variable.type.notation, value);
    return times == 1 ? text : fmt::format("{} ({} times)", text, times);
  });
}

}  // namespace

Cells::Cells(const Fabric& fabric, const History& history, const State& initial)
    : fabric_(fabric), history_(history), resets_(has_step(fabric.program(), Code::kReset)) {
  const Program& program = fabric.program();
  for (uint32_t address = 0; address < program.words; ++address) {
    const Array& array = program.arrays[fabric.array_of(address)];
    cells_.push_back({Cell::kWord, program.hosts[array.host], element_name(array, address - array.first),
                      word_value(fabric, address, initial.memory[address])});
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    add_block(Cell::kVariable, thread, initial);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    add_block(Cell::kQueue, end, initial);
  }
  add_block(Cell::kBudget, 0, initial);
  for (const Cell& cell : cells_) {
    values_.push_back(cell.initial);
  }
}

void Cells::add_block(Cell::Kind kind, uint32_t index, const State& state) {
  blocks_.push_back({kind, index, static_cast<uint32_t>(cells_.size())});
  for (Cell& cell : show(blocks_.back(), state)) {
    cells_.push_back(std::move(cell));
  }
}

std::vector<Event::Update> Cells::changes(const State& before, const State& after) {
  std::vector<Event::Update> updates;
  for (uint32_t address = 0; address < after.memory.size(); ++address) {
    if (before.memory[address] != after.memory[address]) {
      updates.push_back({address, word_value(fabric_, address, after.memory[address])});
    }
  }
  for (const Block& block : blocks_) {
    if ((block.kind == Cell::kVariable && before.threads[block.index] == after.threads[block.index]) ||
        (block.kind == Cell::kQueue && before.ends[block.index] == after.ends[block.index])) {
      continue;
    }
    uint32_t index = block.first_cell;
    for (Cell& cell : show(block, after)) {
      std::vector<std::string> elements;
      if (cell.kind == Cell::kVariable)
        elements = changed_elements(block.index, index - block.first_cell - 1, before, after);
      if (cell.initial != values_[index] || !elements.empty()) {
        values_[index] = cell.initial;
        updates.push_back({index, std::move(cell.initial), std::move(elements)});
      }
      ++index;
    }
  }
  return updates;
}

// Of the thread's variable that comes after so many others with a name.
std::vector<std::string> Cells::changed_elements(uint32_t thread, uint32_t named, const State& before,
                                                 const State& after) const {
  const std::vector<Variable>& variables = fabric_.program().threads[thread].variables;
  uint32_t index = 0;
  while (variables[index].name.empty() || named-- > 0) ++index;
  const Variable& variable = variables[index];
  std::vector<std::string> elements;
  for (uint32_t element = 0; variable.size > kMaxShown && element < variable.size; ++element) {
    const uint32_t at = fabric_.offset_of(thread, index) + element;
    if (const int64_t value = after.threads[thread].variables[at];
        value != before.threads[thread].variables[at]) {
      elements.push_back(fmt::format("{}[{}] = {}", variable.name, element,
                                     value_text(fabric_.program(), variable.type.notation, value)));
    }
  }
  return elements;
}

std::vector<Cell> Cells::show(const Block& block, const State& state) const {
  if (block.kind == Cell::kVariable) {
    return show_thread(block.index, state);
  }
  return block.kind == Cell::kQueue ? show_end(block.index, state) : show_rest(state);
}

std::vector<Cell> Cells::show_thread(uint32_t thread, const State& state) const {
  const Program& program = fabric_.program();
  const Thread& declared = program.threads[thread];
  const ThreadState& self = state.threads[thread];
  const Instruction& at = declared.code[self.pc];
  const char* at_rest = declared.recovers ? "waits for a crash" : "ended";
  std::vector<Cell> cells = {{Cell::kPosition, declared.name, "at",
                              at.code == Code::kEnd ? at_rest : file_and_line(program.variant, at.where)}};
  for (uint32_t index = 0; index < declared.variables.size(); ++index) {
    const Variable& variable = declared.variables[index];
    if (!variable.name.empty()) {
      const int64_t* values = &self.variables[fabric_.offset_of(thread, index)];
      const std::string text = variable_text(program, variable, values);
      // A dead variable has been reset, so its value would mislead.
      cells.push_back({Cell::kVariable, declared.name, variable.name,
                       fabric_.liveness().live(thread, self.pc, index) ? text : "-"});
    }
  }
  if (program.cpu != Cpu::kSc) {
    const auto store_and_posts = [&](size_t index) {
      std::string text = word_is(fabric_, self.stores[index].address, self.stores[index].value);
      text += self.stores[index].fenced ? ", fence" : "";
      for (size_t post = 0; post < self.posts.size(); ++post) {
        if (self.posts[post].ahead == index + 1) {
          text += fmt::format(", #{} {}", history_.buffered(thread)[post],
                              name_of(self.posts[post].request.verb));
        }
      }
      return text;
    };
    cells.push_back(
        {Cell::kStoreBuffer, declared.name, "store buffer", listed(self.stores.size(), store_and_posts)});
  }
  if (!fabric_.stale().of(thread).empty()) {
    cells.push_back(
        {Cell::kStoreBuffer, declared.name, "old values", listed(self.old_values.size(), [&](size_t index) {
           return word_is(fabric_, self.old_values[index].address, self.old_values[index].value);
         })});
  }
  return cells;
}

std::vector<Cell> Cells::show_end(EndId id, const State& state) const {
  const EndState& end = state.ends[id];
  const EndNumbers& numbers = history_.numbers(id);
  const std::string owner = end_name(fabric_.program(), id);
  std::vector<Cell> cells = {{Cell::kQueue, owner, "state",
                              end.error       ? "in error"
                              : end.rejoining ? "reset, unlike its peer"
                                              : ""}};
  // A step that ends the run can leave the two of different lengths.
  const auto add = [&](const char* name, const std::vector<uint32_t>& of, const auto& queue,
                       const auto& show) {
    cells.push_back({Cell::kQueue, owner, name, listed(std::min(of.size(), queue.size()), [&](size_t index) {
                       return fmt::format("#{} {}", of[index], show(queue[index]));
                     })});
  };
  // `entry` is one of `queue`, whose requests are `of`.
  const auto notice = [&](const std::vector<uint32_t>& of, const auto& queue, const auto& entry,
                          int64_t value) {
    return value_text(fabric_.program(), history_.story(of[&entry - queue.data()]).notation, value);
  };
  add("send queue", numbers.requests, end.requests,
      [](const Request& request) { return name_of(request.verb); });
  uint32_t held = end.unsignaled + end.unanswered;
  for (const Completion& completion : end.completions) {
    held += completion.places - 1;
  }
  cells.push_back({Cell::kQueue, owner, "places still held",
                   held == 0 ? "" : fmt::format("{}, by unsignaled requests", held)});
  const auto show_packet = [&](const Packet& packet) {
    return packet.is_mark()        ? "(has arrived)"
           : is_write(packet.verb) ? word_is(fabric_, packet.address, packet.value)
                                   : std::string(name_of(packet.verb));
  };
  add("in flight", numbers.in_flight, end.in_flight, show_packet);
  if (fabric_.program().queue_pair_of(id).is_ud()) {
    add("datagrams in flight", numbers.pieces, end.pieces, [&](const SrdPiece& piece) {
      return "send " + notice(numbers.pieces, end.pieces, piece, piece.value);
    });
  } else if (fabric_.program().queue_pair_of(id).is_srd()) {
    add("pieces", numbers.pieces, end.pieces, [](const SrdPiece& piece) {
      constexpr std::array kStages = {"unfetched", "in flight",        "arrived", "in flight", "unsampled",
                                      "sampled",   "notice in flight", "done",    "refused"};
      return kStages[static_cast<size_t>(piece.stage)];
    });
  }
  if (resets_) {
    add("stale", numbers.stale, end.stale, show_packet);
  }
  if (!fabric_.program().queue_pair_of(id).ordered_atomics) {
    add("accepted, yet to run", numbers.unexecuted, end.unexecuted,
        [](const Unexecuted& atomic) { return name_of(atomic.packet.verb); });
  }
  add("completions", numbers.completions, end.completions,
      [](const Completion& completion) { return name_of(completion.status); });
  add("placement queue", numbers.placement, end.placement, [&](const Pending& pending) {
    return pending.kind == Pending::kNotice
               ? "notice " + notice(numbers.placement, end.placement, pending, pending.value)
               : word_is(fabric_, pending.address, pending.value);
  });
  add("notices", numbers.notices, end.notices, [&](const int64_t& value) {
    const bool delayed = end.notices.data() + end.notices.size() - &value <= end.delayed;
    return fmt::format("notice {}{}", notice(numbers.notices, end.notices, value, value),
                       delayed ? ", held back" : "");
  });
  if (fabric_.program().lends(id)) {
    cells.push_back({Cell::kQueue, owner, "lent words", listed(end.loans.size(), [&](size_t index) {
                       const auto [first, words] = end.loans[index];
                       return words == 0
                                  ? "-"
                                  : word_name(fabric_, first) +
                                        (words > 1 ? " to " + word_name(fabric_, first + words - 1) : "");
                     })});
  }
  return cells;
}

std::vector<Cell> Cells::show_rest(const State& state) const {
  const Program& program = fabric_.program();
  std::vector<Cell> cells;
  cells.reserve(program.streams.size());
  for (size_t stream = 0; stream < program.streams.size(); ++stream) {
    cells.push_back(
        {Cell::kStream, program.streams[stream].name, "delivered",
         fmt::format("{} of {}", state.streams[stream].delivered, program.streams[stream].messages)});
  }
  for (size_t pool = 0; pool < program.pools.size(); ++pool) {
    cells.push_back({Cell::kQueue, program.pools[pool].name, "receives posted",
                     fmt::format("{} of {}", state.receives[pool], program.pools[pool].size)});
  }
  for (const SharedQueue& queue : program.completion_queues) {
    std::vector<EndId> order;
    for (const EndId end : queue.ends) {
      order.insert(order.end(), state.ends[end].completions.size(), end);
    }
    cells.push_back({Cell::kQueue, queue.name, "completions of", listed(order.size(), [&](size_t index) {
                       return program.queue_pair_of(order[index]).name;
                     })});
  }
  for (size_t region = 0; region < program.regions.size(); ++region) {
    cells.push_back({Cell::kQueue, program.regions[region].name, "key", std::to_string(state.keys[region])});
  }
  const auto add = [&](const char* name, uint32_t left, uint32_t budget) {
    if (budget > 0) {
      cells.push_back({Cell::kBudget, "fabric", name, fmt::format("{} of {} left", left, budget)});
    }
  };
  for (uint32_t adapter = 0; adapter < state.device_queues.size(); ++adapter) {
    const std::vector<DeviceWord>& queue = state.device_queues[adapter];
    cells.push_back({Cell::kQueue, adapter_name(fabric_, adapter), "device queue",
                     listed(queue.size(), [&](size_t index) {
                       return fmt::format("#{} {}", history_.device_queue(adapter)[index],
                                          word_is(fabric_, queue[index].address, queue[index].value));
                     })});
  }
  add("loss", state.loss, program.loss);
  add("link_failures", state.link_failures, program.link_failures);
  add("nic_failures", state.nic_failures, program.nic_failures);
  add("crashes", state.crashes, program.crashes);
  return cells;
}

}  // namespace ringcheck

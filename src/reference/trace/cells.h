// The cells of a stepping view: memory, variables and queues as text, and what each step changes in them.
#pragma once

#include <string>
#include <vector>

#include "reference/trace/history.h"

namespace ringcheck {

// Not thread-safe.
class Cells {
 public:
  Cells(const Fabric& fabric, const History& history, const State& initial);

  // Call after each step, once the history has followed it.
  std::vector<Event::Update> changes(const State& before, const State& after);

  const std::vector<Cell>& cells() const { return cells_; }

 private:
  // The cells come in blocks: memory, each thread, each end, then the rest.
  struct Block {
    Cell::Kind kind;
    uint32_t index;
    uint32_t first_cell;
  };

  void add_block(Cell::Kind kind, uint32_t index, const State& state);
  std::vector<std::string> changed_elements(uint32_t thread, uint32_t named, const State& before,
                                            const State& after) const;
  // Each cell of the block, with its value in `state` as Cell::initial.
  std::vector<Cell> show(const Block& block, const State& state) const;
  std::vector<Cell> show_thread(uint32_t thread, const State& state) const;
  std::vector<Cell> show_end(EndId id, const State& state) const;
  std::vector<Cell> show_rest(const State& state) const;

  const Fabric& fabric_;
  const History& history_;
  bool resets_;
  std::vector<Block> blocks_;
  std::vector<Cell> cells_;
  std::vector<std::string> values_;
};

}  // namespace ringcheck

// A member's tree and its cells. It files each state in its cell, or sends it towards that. Every step of a
// state is entered in the books where it happens.
//
// A cell is split as soon as it passes SearchTuning::cell_states. So the tree goes on learning from the real
// states, and whatever has work waiting can soon be given away. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "cells/owner/cell.h"
#include "cells/owner/post.h"
#include "cells/tree/bands.h"
#include "cells/tree/sample.h"
#include "shard/overflow.h"
#include "shard/recent_states.h"

namespace ringcheck::cells {

class Holdings {
 public:
  Holdings(const search::MemberSetup& setup, search::Steps& steps, Books& books, Store& store, Post& post);

  const Tree& tree() const { return tree_; }
  Node node_at(const Path& path) { return tree_.follow(kRoot, path, self_); }
  bool owns(Node leaf) const { return tree_.owner(leaf) == self_; }
  // Null if it is another's, or has no states.
  Cell* cell_at(Node leaf) const { return leaf < cells_.size() ? cells_[leaf].get() : nullptr; }
  std::vector<Cell*> live_cells() const;
  bool has_all_logs() const;  // No live cell is pinned.
  shard::Overflow& overflow() { return overflow_; }
  const Bands& bands() const { return bands_; }
  void begin(const Bands& bands);                      // Before any state is filed.
  uint32_t bands_up_to_last(bool Cell::* flag) const;  // Up to that of its last such cell.
  // The leaves that it owns in a band.
  std::vector<Node> leaves_in(uint32_t band);
  uint64_t backlog() const;        // In the bands that are due.
  uint64_t backlog_ahead() const;  // In the others.
  uint32_t least_band() const;     // With any backlog, or else their count.
  uint64_t most_cell_states() const { return most_cell_states_; }
  void apply(std::span<const Move> moves);

  uint32_t due_bands = kMostBands;

  // These give the sums of the records. The first enters them in the books as made, and the second leaves it
  // to the caller to say where they came from. Most successors of a cell's states are in it again, and none
  // may have less progress than they.
  Sums file_successors(std::span<const uint64_t> records, const Cell* from, shard::Progress least = 0);
  Sums file(std::span<const uint64_t> records);

  // A state that may be in a table on disk waits to be looked up with others, and is not yet entered as
  // probed.
  bool is_settled() const { return candidates_.empty(); }
  void settle();

  // The cell whose turn it is. There must be a backlog.
  Cell& next_cell();
  // Between these two, the cell must not be split or given away.
  std::span<uint64_t> begin_batch(Cell& cell, std::span<uint64_t> room);
  void end_batch(Cell& cell, const Sums& expanded);
  Sums look_up(Cell& cell, std::span<const uint64_t> records);  // Throws FailedCheck unless it has them.
  Sums sums_of(std::span<const uint64_t> records);

  // No batch may be midway in any of the rest.

  // Splits a cell that has grown too large. False if there is none.
  bool split_a_large_cell();
  // Into a few, by all its states, or else so as to share out those that wait.
  void split(Cell& cell, bool by_backlog);

  void retire(Cell& cell);
  // Passes on all its states, as runs of records.
  void for_runs(Cell& cell, const std::function<void(std::string_view run, bool is_done)>& visit);
  void give(Node node, Peer& to);
  // These two take the rest of a parcel. The second returns the move that it makes.
  void receive(std::string_view states, Peer& from);
  Move accept(std::string_view bytes, Peer& from);

  // Afterwards each state is in `found` or in `done`.
  void rewind(Cell& cell);
  // Takes the leaves of an image, empty or retired.
  void inherit(std::span<const SavedLeaf> leaves);
  // For the states of a cell that was split, given or saved, which are all new here.
  Sums restore(std::span<const uint64_t> records, Node below, bool is_done);
  void seal_logs(Node below);

 private:
  static constexpr size_t kRound = 256;  // So many states are hashed, routed and probed together.

  // Both are null until it is first asked for.
  struct Place {
    Cell* cell = nullptr;
    Peer* peer = nullptr;
  };

  void hash(std::span<const uint64_t> records);
  Sums in_rounds(std::span<const uint64_t> records, const auto& act);
  void route(Node from, const Cell* likely);
  void resolve(Node leaf);
  void probe(Sums* spared);  // It spares none if that is null.
  void insert(const shard::Probe& probe);
  void add_waiting(Cell& cell, const shard::Probe& probe);
  void read(shard::LevelStates& states, const auto& visit, bool uses_up = false) const;
  void read(Pile& pile, const auto& visit) const;
  std::unique_ptr<Cell> remove(Cell& cell);
  Sample sample_of(Cell& cell, bool by_backlog);

  const MemberId self_;
  Bands bands_;
  const uint64_t most_cell_states_;
  const uint64_t most_cells_;
  const uint64_t most_split_states_;
  const size_t sample_bytes_;
  search::Steps& steps_;
  Books& books_;
  Store& store_;
  Post& post_;

  Tree tree_;
  std::vector<std::unique_ptr<Cell>> cells_;  // These two are by node.
  std::vector<Place> places_;
  shard::Overflow overflow_{store_.arena, store_.file};
  shard::Candidates candidates_;
  Sums unsettled_;
  shard::RecentStates sent_lately_;
  std::array<uint64_t, kMostBands> backlogs_{};
  std::array<std::deque<Node>, kMostBands> queues_;  // Some of their cells may be gone.
  uint64_t turn_states_ = 0;                         // That the first cell has had in its turn.
  uint64_t turns_ = 0;
  std::vector<Node> large_;

  // The round in hand.
  size_t count_ = 0;
  std::array<shard::Probe, kRound> probes_{};
  std::array<Tag, kRound> tags_{};
  std::array<uint32_t, kRound> bands_of_{};
  std::array<Node, kRound> leaves_{};
};

}  // namespace ringcheck::cells

// One member's folder for one job: the pieces of its own partitions and of those that it keeps copies of, and
// the ledger. docs/design/search.md gives the format.
//
// A piece is a function of the job and its layout, so an old one is as true as a new one. What is short or
// damaged fails its checksum, and is forgotten. Failures to write only leave the log without a piece.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "search/common/ledger.h"
#include "search/environment.h"
#include "search/log/piece.h"

namespace ringcheck::search {

class Log {
 public:
  struct Place {
    PieceLabel label;
    uint32_t file = 0;
    uint64_t offset = 0;
    uint64_t bytes = 0;
  };

  // Reads the index, and tells `knowledge` what the saved ledger holds.
  Log(MemberDisk& disk, uint64_t job, uint64_t budget_bytes, Knowledge& knowledge, size_t state_words);

  const std::optional<Layout>& layout() const { return layout_; }
  // Drops every piece, and takes pieces of this layout from now on.
  void reset(const Layout& layout);

  // True if the log has the piece afterwards.
  bool put(const PieceLabel& label, std::string_view bytes);
  bool has(uint64_t id) const { return pieces_.contains(id); }
  const std::map<uint64_t, Place>& index() const { return pieces_; }  // By id.
  bool has_all(const Manifest& manifest) const;
  // Nothing if the piece is missing or damaged.
  std::optional<Piece> get(uint64_t id);

  // Null unless the log has every piece that the manifest lists.
  const Manifest* checkpoint(uint32_t level, uint32_t partition) const;
  std::vector<Holding> checkpoints() const;

  // Saves the ledger's new rows. Later pieces go to new files.
  void commit(const Knowledge& knowledge);
  // Starts to make everything so far durable.
  void start_sync();
  bool synced() { return disk_.synced(); }

  // Drops the checkpoints of those levels, and every piece that no other lists and that is not `pinned`.
  void drop_checkpoints(const std::function<bool(uint32_t level)>& unwanted, std::vector<uint64_t> pinned);

  // Copies a piece out of a file that holds many dropped ones. The file goes once all its copies are durable.
  // Returns true if it did anything.
  bool compact_some();

  uint64_t bytes() const { return bytes_; }
  uint64_t live_bytes() const { return bytes_ - std::min(bytes_, dead_bytes_); }
  uint64_t room_bytes() const;  // For put().
  bool crowded() const { return room_bytes() < budget_bytes_ / 8; }

 private:
  using Slot = std::pair<uint32_t, uint32_t>;  // Level and partition.

  struct Compaction {
    uint32_t file = 0;
    std::vector<uint64_t> piece_ids;  // Yet to be copied.
    bool stuck = false;               // The disk refused one.
  };

  uint64_t free_bytes() const {
    return std::min(budget_bytes_ - std::min(budget_bytes_, bytes_), disk_.room_bytes());
  }
  bool append(const PieceLabel& label, std::string_view bytes);
  void choose_compaction(const std::map<uint32_t, uint64_t>& live_bytes);
  void read_ledger(Knowledge& knowledge, size_t state_words);
  void read_index(uint32_t file);
  void index_manifest(uint64_t id, std::string_view bytes);
  void remove_empty_files();

  MemberDisk& disk_;
  uint64_t job_;
  uint64_t budget_bytes_;
  std::optional<Layout> layout_;
  bool layout_saved_ = false;
  uint64_t stamp_ = 0;

  std::map<uint64_t, Place> pieces_;
  std::multimap<Slot, std::pair<uint64_t, Manifest>> manifests_;  // Each with the id of its own piece.
  std::map<uint32_t, uint64_t> files_;                            // Their sizes.
  uint64_t bytes_ = 0;
  uint64_t dead_bytes_ = 0;  // Of dropped pieces that are still in files.
  std::optional<Compaction> compaction_;
  uint32_t next_file_ = 0;
  // Fingerprints, waypoints and the other pieces die at different times, so they go to different files.
  std::map<PieceKind, uint32_t> open_files_;
  std::set<std::string> unsynced_;
  uint32_t saved_rows_ = 0;
};

}  // namespace ringcheck::search

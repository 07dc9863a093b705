// One member's folder for one job: runs, and the catalogs that say which of them make up a checkpoint.
// log.cc gives the format.
//
// No file is changed or compacted: it is written once, and deleted when nothing lists it. Its contents follow
// from the job, its layout and an Edition, so an old one is as true as a new one. What is short or damaged
// fails its checksum, and is forgotten. Failures to write only leave the log without a file.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "search/common/setup.h"
#include "search/log/piece.h"

namespace ringcheck::search {

class Log {
 public:
  // Reads the catalogs, and tells `knowledge` what they know.
  Log(const MemberSetup& setup, Knowledge& knowledge);

  const std::optional<PartitionLayout>& layout() const { return layout_; }
  // Drops every checkpoint, and takes those of this layout from now on.
  void reset(const PartitionLayout& layout);

  // A name that no other run has, in any log.
  uint64_t new_run();
  // These add to the end of a run, and fail if there is no room.
  std::optional<Extent> put(uint64_t run, const Piece& piece);
  bool append(uint64_t run, std::string_view bytes);
  uint64_t size_of(uint64_t run) const { return files_.contains(run) ? files_.at(run) : 0; }
  bool has(const Extent& piece) const { return size_of(piece.run) >= piece.offset + piece.bytes; }
  bool has(const LogManifest& manifest) const;
  // If these fail, the run is forgotten. Only get() checks the bytes.
  std::optional<Piece> get(const Extent& piece);
  std::optional<std::string> read(uint64_t run, uint64_t offset, size_t bytes);

  // Writes a catalog of manifests of one level. Their runs may come later.
  bool publish(uint32_t level, std::vector<LogManifest> manifests, News news = {});
  // Null unless the log has every piece that the manifest lists.
  const LogManifest* checkpoint(Edition edition, uint32_t partition) const;
  std::vector<Holding> checkpoints() const;
  bool has_catalogs() const { return !catalogs_.empty(); }

  // Starts to make everything so far durable.
  void start_sync();
  bool synced() { return disk_.synced(); }

  // Forgets the catalogs of those levels. The files go at the next sweep.
  void drop(const std::function<bool(uint32_t level, bool is_new)>& unwanted);
  void age_catalogs();  // Only those that it writes from now on are new.
  // Deletes every file but the catalogs, the runs that they list, and those that are `used`.
  void sweep(std::set<uint64_t> used);

  uint64_t bytes() const { return bytes_; }
  uint64_t room_bytes() const;
  bool is_crowded() const { return bytes_ > room_bytes(); }

 private:
  struct Catalog {
    PartitionLayout layout;
    uint32_t level = 0;
    std::vector<LogManifest> manifests;
    News news;
  };

  void read_catalog(uint64_t file, Knowledge& knowledge);
  void remove(uint64_t file);
  void remove_checkpoints();

  const MemberSetup& setup_;
  MemberDisk& disk_;
  std::optional<PartitionLayout> layout_;
  std::map<uint64_t, uint64_t> files_;  // Their sizes. Runs have even numbers, and catalogs odd ones.
  std::map<uint64_t, Catalog> catalogs_;
  std::set<uint64_t> old_catalogs_;
  std::set<uint64_t> unsynced_;
  uint64_t bytes_ = 0;
  uint64_t named_ = 0;
  bool damaged_ = false;  // A run of a checkpoint has failed its check.
};

}  // namespace ringcheck::search

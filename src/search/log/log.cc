// Only the build that wrote a log reads it, and any other file in its folder is deleted.
//
//   run-N      Pieces of one partition and one kind, end to end. N is the same in every copy.
//   catalog-N  The XXH3 of the rest, seeded with a hash of the job's identity. Then, as base/wire.h encodes
//              them, the number of partitions, a level, that level's manifests, and the member's Knowledge.
//
// A member offers a checkpoint only if it has every piece that the manifest lists, and checks each as it
// loads it. One bad piece makes it forget that run, and a second all its checkpoints.
#include "search/log/log.h"

#include <algorithm>
#include <charconv>
#include <utility>

namespace ringcheck::search {
namespace {

std::string name_of(uint64_t file) { return (file % 2 == 0 ? "run-" : "catalog-") + std::to_string(file); }

}  // namespace

Log::Log(const MemberSetup& setup, Knowledge& knowledge) : setup_(setup), disk_(*setup.environment.disk) {
  for (const std::string& name : disk_.list()) {
    uint64_t file = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), file);
    if (name == name_of(file)) {
      bytes_ += files_[file] = disk_.size_bytes(name);
    } else {
      disk_.remove(name);
    }
  }
  for (const auto& [file, bytes] : std::map(files_)) {
    if (file % 2 == 1) {
      read_catalog(file, knowledge);
    }
  }
  sweep({});
}

void Log::read_catalog(uint64_t file, Knowledge& knowledge) {
  const std::string bytes = read(file, 0, size_of(file)).value_or("");
  Reader reader(bytes);
  uint64_t sum = 0;
  reader(sum);
  std::optional<Catalog> catalog =
      sum == checksum(reader.rest(), setup_.job) ? decode<Catalog>(reader.rest()) : std::nullopt;
  const size_t state_words = setup_.model->state_words();
  if (catalog && is_valid(catalog->layout) && layout_.value_or(catalog->layout) == catalog->layout &&
      knowledge.learn(std::exchange(catalog->news, {}), state_words)) {
    layout_ = catalog->layout;
    catalogs_[file] = std::move(*catalog);
  }
}

void Log::reset(const PartitionLayout& layout) {
  catalogs_.clear();
  layout_ = layout;
}

uint64_t Log::new_run() {
  return 2 * checksum(encode(setup_.config.self, setup_.now_us(), ++named_), setup_.job);
}

uint64_t Log::room_bytes() const {
  return std::min(setup_.config.disk_bytes - std::min(setup_.config.disk_bytes, bytes_), disk_.room_bytes());
}

bool Log::append(uint64_t run, std::string_view bytes) {
  if (bytes.size() > room_bytes()) {
    return false;
  }
  const bool written = disk_.append(name_of(run), bytes);
  uint64_t& size = files_[run];
  const uint64_t before = std::exchange(size, written ? size + bytes.size() : disk_.size_bytes(name_of(run)));
  bytes_ += size - before;
  unsynced_.insert(run);
  return written;
}

std::optional<Extent> Log::put(uint64_t run, const Piece& piece) {
  const Extent extent{piece.kind,   piece.last,         run,
                      size_of(run), piece.bytes.size(), checksum(piece.bytes, run)};
  return append(run, piece.bytes) ? std::optional(extent) : std::nullopt;
}

bool Log::has(const LogManifest& manifest) const {
  return std::ranges::all_of(manifest.pieces, [&](const Extent& piece) { return has(piece); });
}

std::optional<std::string> Log::read(uint64_t run, uint64_t offset, size_t bytes) {
  std::optional<std::string> read = disk_.read(name_of(run), offset, bytes);
  if (!read) {
    remove(run);
  }
  return read;
}

std::optional<Piece> Log::get(const Extent& piece) {
  std::optional<std::string> bytes = read(piece.run, piece.offset, piece.bytes);
  if (!bytes || checksum(*bytes, piece.run) != piece.checksum) {
    remove(piece.run);
    if (piece.kind != PieceKind::kWaypoint && std::exchange(damaged_, true)) {
      remove_checkpoints();
    }
    return std::nullopt;
  }
  return Piece{piece.kind, piece.last, std::move(*bytes)};
}

// Each bad run costs an epoch to find, and a disk that has spoilt two may have spoilt hundreds.
void Log::remove_checkpoints() {
  damaged_ = false;
  for (const auto& [file, catalog] : catalogs_) {
    for (const LogManifest& manifest : catalog.manifests) {
      for (const Extent& piece : manifest.pieces) {
        if (piece.kind != PieceKind::kWaypoint && files_.contains(piece.run)) {
          remove(piece.run);
        }
      }
    }
  }
}

bool Log::publish(uint32_t level, std::vector<LogManifest> manifests, News news) {
  Catalog catalog{*layout_, level, std::move(manifests), std::move(news)};
  const std::string bytes = encode(catalog);
  const uint64_t file = new_run() + 1;
  if (!append(file, encode(checksum(bytes, setup_.job)) + bytes)) {
    return false;
  }
  catalog.news = {};
  catalogs_[file] = std::move(catalog);
  return true;
}

const LogManifest* Log::checkpoint(Edition edition, uint32_t partition) const {
  for (const auto& [file, catalog] : catalogs_) {
    for (const LogManifest& manifest : catalog.manifests) {
      if (Edition{manifest.level, manifest.origin} == edition && manifest.partition == partition &&
          has(manifest)) {
        return &manifest;
      }
    }
  }
  return nullptr;
}

std::vector<Holding> Log::checkpoints() const {
  std::map<Edition, std::set<uint32_t>> whole;
  for (const auto& [file, catalog] : catalogs_) {
    for (const LogManifest& manifest : catalog.manifests) {
      if (has(manifest)) {
        whole[{manifest.level, manifest.origin}].insert(manifest.partition);
      }
    }
  }
  std::vector<Holding> holdings;
  holdings.reserve(whole.size());
  for (const auto& [edition, partitions] : whole) {
    holdings.push_back({edition.level, edition.origin, {partitions.begin(), partitions.end()}});
  }
  return holdings;
}

void Log::start_sync() {
  std::vector<std::string> names;
  std::ranges::transform(std::exchange(unsynced_, {}), std::back_inserter(names), name_of);
  disk_.start_sync(names);
}

void Log::drop(const std::function<bool(uint32_t level, bool is_new)>& unwanted) {
  std::erase_if(catalogs_, [&](const auto& entry) {
    return unwanted(entry.second.level, !old_catalogs_.contains(entry.first));
  });
}

void Log::age_catalogs() {
  old_catalogs_.clear();
  for (const auto& [file, catalog] : catalogs_) old_catalogs_.insert(file);
}

void Log::sweep(std::set<uint64_t> used) {
  for (const auto& [file, catalog] : catalogs_) {
    used.insert(file);
    for (const LogManifest& manifest : catalog.manifests) {
      for (const Extent& piece : manifest.pieces) {
        used.insert(piece.run);
      }
    }
  }
  for (const auto& [file, bytes] : std::map(files_)) {
    if (!used.contains(file)) {
      remove(file);
    }
  }
}

void Log::remove(uint64_t file) {
  bytes_ -= size_of(file);
  files_.erase(file);
  unsynced_.erase(file);
  disk_.remove(name_of(file));
}

}  // namespace ringcheck::search

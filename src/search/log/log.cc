#include "search/log/log.h"

#include <algorithm>
#include <charconv>

#include "search/log/log_record.h"

namespace ringcheck::search {
namespace {

constexpr const char* kLayoutFile = "layout";
constexpr const char* kLedgerFile = "ledger";
constexpr std::string_view kPiecesPrefix = "pieces-";
// Files are small beside the disk, so that the room for two is enough to compact one.
constexpr uint64_t kLogFilesPerDisk = 128;
constexpr uint64_t kLeastFileBytes = 4 << 10;
// Less than this part of a file is never worth a compaction.
constexpr double kLeastDeadShare = 0.125;

std::string pieces_file(uint32_t number) { return std::string(kPiecesPrefix) + std::to_string(number); }

std::optional<uint32_t> pieces_number(const std::string& name) {
  uint32_t number = 0;
  std::from_chars(name.data() + std::min(name.size(), kPiecesPrefix.size()), name.data() + name.size(),
                  number);
  return name == pieces_file(number) ? std::optional(number) : std::nullopt;
}

// The layout and the ledger are records too, which belong to no partition.
bool append_note(MemberDisk& disk, const std::string& file, std::string bytes, uint64_t job) {
  const Piece piece = make_piece(PieceKind::kManifest, 0, 0, std::move(bytes), job);
  return append_record(disk, file, piece.label, piece.bytes, job);
}

template <class T>
std::optional<T> read_note(MemberDisk& disk, const std::string& file, uint64_t& offset, uint64_t job) {
  const auto header = read_record_header(disk, file, offset, disk.size_bytes(file), job);
  const auto bytes = header ? read_record(disk, file, offset, *header, job) : std::nullopt;
  if (!bytes) {
    return std::nullopt;
  }
  offset += kRecordHeaderBytes + bytes->size();
  return decode<T>(*bytes);
}

}  // namespace

Log::Log(MemberDisk& disk, uint64_t job, uint64_t budget_bytes, Knowledge& knowledge, size_t state_words)
    : disk_(disk), job_(job), budget_bytes_(budget_bytes) {
  read_ledger(knowledge, state_words);
  uint64_t offset = 0;
  layout_ = read_note<Layout>(disk, kLayoutFile, offset, job);
  if (layout_ && !is_valid(*layout_, state_words)) {
    layout_.reset();
  }
  layout_saved_ = layout_.has_value();
  stamp_ = stamp_of(job, layout_.value_or(Layout{}));
  for (const std::string& name : disk.list()) {
    if (const std::optional<uint32_t> file = pieces_number(name)) {
      next_file_ = std::max(next_file_, *file + 1);
      read_index(*file);
    }
  }
  remove_empty_files();
}

void Log::read_ledger(Knowledge& knowledge, size_t state_words) {
  uint64_t offset = 0;
  bool sound = true;
  while (sound && offset < disk_.size_bytes(kLedgerFile)) {
    const std::optional<News> news = read_note<News>(disk_, kLedgerFile, offset, job_);
    sound = news && knowledge.learn(*news, state_words);
  }
  saved_rows_ = sound ? knowledge.ledger.size() : 0;
}

void Log::read_index(uint32_t file) {
  const std::string name = pieces_file(file);
  const uint64_t file_bytes = files_[file] = disk_.size_bytes(name);
  bytes_ += file_bytes;
  uint64_t offset = 0;
  while (const auto header = read_record_header(disk_, name, offset, file_bytes, stamp_)) {
    pieces_[header->label.id] = {header->label, file, offset, header->bytes};
    if (header->label.kind == PieceKind::kManifest) {
      index_manifest(header->label.id, read_record(disk_, name, offset, *header, stamp_).value_or(""));
    }
    offset += kRecordHeaderBytes + header->bytes;
  }
}

void Log::index_manifest(uint64_t id, std::string_view bytes) {
  if (std::optional<Manifest> manifest = decode<Manifest>(bytes)) {
    const Slot slot{manifest->level, manifest->partition};
    manifests_.emplace(slot, std::pair{id, std::move(*manifest)});
  } else {
    pieces_.erase(id);
  }
}

void Log::reset(const Layout& layout) {
  compaction_.reset();
  pieces_.clear();
  manifests_.clear();
  remove_empty_files();
  layout_ = layout;
  stamp_ = stamp_of(job_, layout);
  disk_.remove(kLayoutFile);
  layout_saved_ = false;
}

bool Log::put(const PieceLabel& label, std::string_view bytes) {
  if (has(label.id)) {
    return true;
  }
  if (kRecordHeaderBytes + bytes.size() > room_bytes() || !append(label, bytes)) {
    return false;
  }
  if (label.kind == PieceKind::kManifest) {
    index_manifest(label.id, bytes);
  }
  return true;
}

uint64_t Log::room_bytes() const {
  return free_bytes() - std::min(free_bytes(), 2 * budget_bytes_ / kLogFilesPerDisk);
}

bool Log::append(const PieceLabel& label, std::string_view bytes) {
  const uint64_t record_bytes = kRecordHeaderBytes + bytes.size();
  if (bytes_ + record_bytes > budget_bytes_) {
    return false;
  }
  const auto [open, is_new] = open_files_.try_emplace(
      label.kind == PieceKind::kManifest ? PieceKind::kFrontier : label.kind, next_file_);
  next_file_ += is_new ? 1 : 0;
  const uint32_t file = open->second;
  const Place place{label, file, files_[file], bytes.size()};
  files_[file] += record_bytes;
  bytes_ += record_bytes;
  unsynced_.insert(pieces_file(file));
  const bool written = append_record(disk_, pieces_file(file), label, bytes, stamp_);
  if (!written || files_[file] > std::max(kLeastFileBytes, budget_bytes_ / kLogFilesPerDisk)) {
    open_files_.erase(open);
  }
  if (written) {
    pieces_[label.id] = place;
  }
  return written;
}

bool Log::has_all(const Manifest& manifest) const {
  return std::ranges::all_of(manifest.piece_ids(), [&](uint64_t id) { return has(id); });
}

std::optional<Piece> Log::get(uint64_t id) {
  if (!has(id)) {
    return std::nullopt;
  }
  const Place place = pieces_.at(id);
  auto bytes = read_record(disk_, pieces_file(place.file), place.offset, {place.label, place.bytes}, stamp_);
  if (!bytes) {
    // Damage seldom comes alone, and each damaged piece that is offered costs the group an epoch.
    std::erase_if(pieces_, [&](const auto& entry) { return entry.second.file == place.file; });
    remove_empty_files();
    return std::nullopt;
  }
  return Piece{place.label, std::move(*bytes)};
}

const Manifest* Log::checkpoint(uint32_t level, uint32_t partition) const {
  for (auto [it, end] = manifests_.equal_range({level, partition}); it != end; ++it) {
    if (const Manifest& manifest = it->second.second; has_all(manifest)) {
      return &manifest;
    }
  }
  return nullptr;
}

std::vector<Holding> Log::checkpoints() const {
  std::vector<Holding> holdings;
  for (auto it = manifests_.begin(); it != manifests_.end(); it = manifests_.upper_bound(it->first)) {
    if (const auto [level, partition] = it->first; checkpoint(level, partition) != nullptr) {
      if (holdings.empty() || holdings.back().level != level) {
        holdings.push_back({level, {}});
      }
      holdings.back().partitions.push_back(partition);
    }
  }
  return holdings;
}

void Log::commit(const Knowledge& knowledge) {
  if (!layout_saved_ && layout_) {
    disk_.remove(kLayoutFile);
    layout_saved_ = append_note(disk_, kLayoutFile, encode(*layout_), job_);
    unsynced_.insert(kLayoutFile);
  }
  if (saved_rows_ == 0) {
    disk_.remove(kLedgerFile);
  }
  const bool saved = append_note(disk_, kLedgerFile, encode(knowledge.news_from(saved_rows_)), job_);
  saved_rows_ = saved ? knowledge.ledger.size() : 0;
  unsynced_.insert(kLedgerFile);
  open_files_.clear();
}

void Log::start_sync() {
  for (const std::string& name : unsynced_) {
    disk_.start_sync(name);
  }
  unsynced_.clear();
}

void Log::drop_checkpoints(const std::function<bool(uint32_t level)>& unwanted,
                           std::vector<uint64_t> pinned) {
  std::erase_if(manifests_, [&](const auto& entry) { return unwanted(entry.first.first); });
  for (const auto& [slot, entry] : manifests_) {
    std::ranges::copy(entry.second.piece_ids(), std::back_inserter(pinned));
    pinned.push_back(entry.first);
  }
  std::ranges::sort(pinned);
  std::erase_if(pieces_, [&](const auto& entry) { return !std::ranges::binary_search(pinned, entry.first); });
  remove_empty_files();
}

bool Log::compact_some() {
  if (!compaction_ || (compaction_->piece_ids.empty() && !synced())) {
    return false;
  }
  std::vector<uint64_t>& ids = compaction_->piece_ids;
  if (ids.empty()) {
    const bool stuck = std::exchange(compaction_, std::nullopt)->stuck;
    if (!stuck) {
      remove_empty_files();
    }
    return true;
  }
  const std::optional<Piece> piece = get(ids.back());
  ids.pop_back();
  compaction_->stuck = piece && !append(piece->label, piece->bytes);
  if (compaction_->stuck) {
    ids.clear();
  }
  if (ids.empty()) {
    start_sync();
  }
  return true;
}

// The less room there is, the less of a file need be dead.
void Log::choose_compaction(const std::map<uint32_t, uint64_t>& live_bytes) {
  double most_dead =
      std::max(kLeastDeadShare, static_cast<double>(room_bytes()) / static_cast<double>(budget_bytes_ + 1));
  for (const auto& [file, bytes] : live_bytes) {
    const double dead = 1 - static_cast<double>(bytes) / static_cast<double>(files_[file]);
    if (dead > most_dead && bytes < free_bytes()) {
      most_dead = dead;
      compaction_ = {file};
    }
  }
  if (!compaction_) {
    return;
  }
  std::erase_if(open_files_, [&](const auto& entry) { return entry.second == compaction_->file; });
  for (const auto& [id, place] : pieces_) {
    if (place.file == compaction_->file) {
      compaction_->piece_ids.push_back(id);
    }
  }
}

void Log::remove_empty_files() {
  std::erase_if(manifests_, [&](const auto& entry) { return !has(entry.second.first); });
  std::map<uint32_t, uint64_t> used;
  dead_bytes_ = bytes_;
  for (const auto& [id, place] : pieces_) {
    used[place.file] += kRecordHeaderBytes + place.bytes;
    dead_bytes_ -= kRecordHeaderBytes + place.bytes;
  }
  std::erase_if(open_files_, [&](const auto& entry) { return !used.contains(entry.second); });
  std::erase_if(files_, [&](const auto& entry) {
    if (used.contains(entry.first) || (compaction_ && compaction_->file == entry.first)) {
      return false;
    }
    disk_.remove(pieces_file(entry.first));
    unsynced_.erase(pieces_file(entry.first));
    bytes_ -= entry.second;
    dead_bytes_ -= entry.second;
    return true;
  });
  if (!compaction_) {
    choose_compaction(used);
  }
}

}  // namespace ringcheck::search

#include "cells/owner/shelf.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "search/common/encoding.h"
#include "search/proof/setback.h"

namespace ringcheck::cells {
namespace {

constexpr std::string_view kImageFile = "image";

// The end of an image's file.
struct Trailer {
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};
using TrailerBytes = std::array<char, sizeof(Trailer)>;

// A worker knows its own files by their long numbers.
std::string file_of(std::string_view kind, uint64_t cut) { return fmt::format("{}-{:020}", kind, cut); }

std::string file_of(const Block& block) {
  return file_of(block.role == Block::kWaiting || block.role >= Block::kLateStates ? kImageFile : "piles",
                 block.cut);
}

}  // namespace

Shelf::Shelf(const search::MemberSetup& setup) : setup_(setup), disk_(setup.environment.disk) {
  if (disk_ == nullptr) return;
  for (const std::string& file : disk_->list()) {
    if (const std::optional<Image> image = file.starts_with(kImageFile) ? load(file) : std::nullopt)
      enter(*image);
  }
}

std::optional<Image> Shelf::load(const std::string& file) const {
  const uint64_t size = disk_->size_bytes(file);
  if (size < sizeof(Trailer)) return std::nullopt;
  const uint64_t end = size - sizeof(Trailer);
  TrailerBytes last{};
  disk_->read(file, end, last.size()).value_or("").copy(last.data(), last.size());
  const auto trailer = std::bit_cast<Trailer>(last);
  if (trailer.bytes > end) return std::nullopt;
  const std::string bytes = disk_->read(file, end - trailer.bytes, trailer.bytes).value_or("");
  if (search::checksum(bytes, setup_.job) != trailer.checksum) return std::nullopt;
  std::optional<Image> image = search::decode<Image>(bytes);
  if (!image || file != file_of(kImageFile, image->label.cut)) return std::nullopt;
  std::map<std::string, uint64_t> ends;
  for (const Block& block : image->blocks) {
    uint64_t& known = ends[file_of(block)];
    known = std::max(known, block.offset + block.bytes);
  }
  const auto is_whole = [&](const auto& entry) { return disk_->size_bytes(entry.first) >= entry.second; };
  return std::ranges::all_of(ends, is_whole) ? image : std::nullopt;
}

void Shelf::enter(const Image& image) {
  Entry& entry = entries_[image.label.cut] = {image.label, {file_of(kImageFile, image.label.cut)}};
  for (const Block& block : image.blocks) entry.files.insert(file_of(block));
}

std::vector<Label> Shelf::labels() const {
  std::vector<Label> labels;
  labels.reserve(entries_.size());
  for (const auto& [cut, entry] : entries_) labels.push_back(entry.label);
  return labels;
}

uint64_t Shelf::room_bytes() const {
  const uint64_t limit_bytes = setup_.config.disk_bytes;
  return disk_ == nullptr ? 0 : std::min(disk_->room_bytes(), limit_bytes - std::min(limit_bytes, bytes_));
}

bool Shelf::append(Block& block, std::string_view bytes) {
  const std::string file = file_of(block);
  block.offset = disk_->size_bytes(file);
  block.bytes = bytes.size();
  block.checksum = search::checksum(bytes, setup_.job);
  return disk_->append(file, bytes);
}

bool Shelf::publish(const Image& image) {
  std::string bytes = search::encode(image);
  const auto trailer =
      std::bit_cast<TrailerBytes>(Trailer{bytes.size(), search::checksum(bytes, setup_.job)});
  if (!disk_->append(file_of(kImageFile, image.label.cut), bytes.append(trailer.data(), trailer.size())))
    return false;
  enter(image);
  const std::set<std::string>& files = entries_.at(image.label.cut).files;
  disk_->start_sync({files.begin(), files.end()});
  return true;
}

void Shelf::discard(uint64_t cut) {
  entries_.erase(cut);
  tidy();
  throw search::Setback{search::Setback::kLostCheckpoint, "its checkpoint cannot be read"};
}

Image Shelf::open(uint64_t cut) {
  std::optional<Image> image = has(cut) ? load(file_of(kImageFile, cut)) : std::nullopt;
  if (!image) discard(cut);
  return *std::move(image);
}

std::string Shelf::read(uint64_t cut, const Block& block) {
  std::string bytes = disk_->read(file_of(block), block.offset, block.bytes).value_or("");
  if (search::checksum(bytes, setup_.job) != block.checksum) discard(cut);
  return bytes;
}

void Shelf::keep_only(const std::set<uint64_t>& cuts) {
  std::erase_if(entries_, [&](const auto& entry) { return !cuts.contains(entry.first); });
  tidy();
}

void Shelf::tidy() {
  if (disk_ == nullptr) return;
  bytes_ = 0;
  for (const std::string& file : disk_->list()) {
    if (std::ranges::any_of(entries_, [&](const auto& entry) { return entry.second.files.contains(file); })) {
      bytes_ += disk_->size_bytes(file);
    } else {
      disk_->remove(file);
    }
  }
}

}  // namespace ringcheck::cells

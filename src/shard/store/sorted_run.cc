#include "shard/store/sorted_run.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>
#include <ranges>

namespace ringcheck::shard {
namespace {

constexpr size_t kFilterBytesPerFingerprint = 2;
constexpr size_t kFingerprintsPerIndexByte = 10;

// A power of two, so that it can be folded again and again.
size_t filter_bytes_for(size_t count, int folds) {
  const size_t bytes = std::max(count * kFilterBytesPerFingerprint >> folds, kCacheLineBytes);
  return std::bit_ceil(bytes - bytes / 4);
}

}  // namespace

size_t SortedRun::memory_bytes(size_t count, int folds) {
  return filter_bytes_for(count, folds) + count / kFingerprintsPerIndexByte;
}

SortedRun::SortedRun(Arena& arena, PageFile& file, uint64_t multiplier, size_t count, int folds)
    : multiplier_(multiplier),
      folds_(folds),
      lines_(filter_bytes_for(count, folds) / sizeof(Line)),
      index_bytes_(count / kFingerprintsPerIndexByte),
      arena_(arena),
      file_(file) {
  while (filter_.size() * kLinesPerSegment < lines_) {
    filter_.push_back(static_cast<Line*>(std::memset(arena_.allocate(segment_bytes()), 0, segment_bytes())));
  }
  blocks_.reserve(count / kPerBlock + 1);
  arena_.charge(index_bytes_);
}

SortedRun::~SortedRun() {
  for (Line* segment : filter_) arena_.release(segment, segment_bytes());
  for (const auto& [offset, bytes] : pages_) file_.release(offset, bytes);
  arena_.refund(index_bytes_);
}

// A key's line is its share of the lines, rounded down, so with half as many it is half the number.
void SortedRun::fold() {
  for (size_t index = 0; index < lines_ / 2; ++index) {
    std::ranges::transform(line(2 * index), line(2 * index + 1), line(index).begin(), std::bit_or());
  }
  const size_t old_bytes = segment_bytes();
  lines_ /= 2;
  ++folds_;
  if (segment_bytes() < old_bytes) {
    filter_.insert(filter_.begin(), static_cast<Line*>(std::memcpy(arena_.allocate(segment_bytes()),
                                                                   filter_[0], segment_bytes())));
  }
  for (const size_t kept = filter_.size() / 2; filter_.size() > kept; filter_.pop_back())
    arena_.release(filter_.back(), old_bytes);
}

// Keys are spread evenly, so one pass of counting leaves each near its place.
std::vector<Fingerprint> SortedRun::sorted(std::span<const Fingerprint> fingerprints) const {
  const auto key = [&](Fingerprint fingerprint) { return order_of(fingerprint).first; };
  const auto [least, most] = std::ranges::minmax(fingerprints | std::views::transform(key));
  const int shift = std::bit_width((most - least) / (2 * fingerprints.size()));
  std::vector<uint32_t> starts(((most - least) >> shift) + 2);
  for (const Fingerprint fingerprint : fingerprints) ++starts[((key(fingerprint) - least) >> shift) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Fingerprint> out(fingerprints.size());
  for (const Fingerprint fingerprint : fingerprints)
    out[starts[(key(fingerprint) - least) >> shift]++] = fingerprint;
  for (auto next = out.begin(); next != out.end(); ++next) {
    for (auto at = next; at != out.begin() && order_of(*at) < order_of(*(at - 1)); --at)
      std::iter_swap(at, at - 1);
  }
  return out;
}

bool SortedRun::append(std::span<const Fingerprint> fingerprints) {
  if (fingerprints.empty()) return true;
  for (const Fingerprint fingerprint : sorted(fingerprints)) {
    const size_t place = written_ % kPerBlock;
    if (place == 0) {
      if (unwritten_.size() == kSegmentBytes && !write_page()) return false;
      unwritten_.resize(unwritten_.size() + kBlockBytes);
      blocks_.push_back({fingerprint});
    }
    write_fingerprint(fingerprint, &unwritten_[unwritten_.size() - kBlockBytes + place * kFingerprintBytes]);
    Line& words = line_of(fingerprint);
    uint64_t bits = filter_bits(fingerprint);
    for (size_t word = 0; word < words.size(); ++word, bits >>= 6) words[word] |= uint64_t{1} << (bits % 64);
    digest_ += fingerprint.digest();
    size_ = ++written_;
  }
  return true;
}

bool SortedRun::write_page() {
  const size_t blocks = unwritten_.size() / kBlockBytes;
  unwritten_.resize(std::bit_ceil(unwritten_.size()));
  const std::optional<uint64_t> offset = file_.write(unwritten_);
  if (!offset) return false;
  pages_.emplace_back(*offset, unwritten_.size());
  for (size_t index = 0; index < blocks; ++index) {
    Block& block = blocks_[blocks_.size() - blocks + index];
    block.offset = *offset + index * kBlockBytes;
    block.checksum = page_checksum(std::span(unwritten_).subspan(index * kBlockBytes, kBlockBytes));
  }
  unwritten_.clear();
  return true;
}

bool SortedRun::finish() {
  const bool written = unwritten_.empty() || write_page();
  unwritten_.shrink_to_fit();
  return written;
}

// The last that starts at or before it, or else the first.
size_t SortedRun::block_of(Order order) const {
  const auto after =
      std::ranges::upper_bound(blocks_, order, {}, [&](const Block& block) { return order_of(block.first); });
  return std::max<size_t>(after - blocks_.begin(), 1) - 1;
}

FingerprintRun SortedRun::entries_of(size_t block, std::span<const char> bytes) const {
  verify_page(bytes, blocks_[block].checksum);
  return {0, std::min(kPerBlock, written_ - block * kPerBlock), {bytes.data(), bytes.size()}};
}

std::optional<size_t> SortedRun::position_of(Fingerprint fingerprint) const {
  if (blocks_.empty()) return std::nullopt;
  const size_t block = block_of(order_of(fingerprint));
  const FingerprintRun entries = entries_of(block, file_.read_block(blocks_[block].offset));
  const size_t place =
      *std::ranges::partition_point(std::views::iota(size_t{0}, entries.count - 1),
                                    [&](size_t at) { return order_of(entries[at]) < order_of(fingerprint); });
  const size_t position = block * kPerBlock + place;
  if (entries[place] != fingerprint || (!erased_.empty() && erased_[position])) return std::nullopt;
  return position;
}

bool SortedRun::erase(Fingerprint fingerprint) {
  const std::optional<size_t> position = position_of(fingerprint);
  if (!position) return false;
  erased_.resize(written_);
  erased_[*position] = true;
  --size_;
  digest_ -= fingerprint.digest();
  return true;
}

void SortedRun::collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out) const {
  if (blocks_.empty()) return;
  constexpr size_t kPerPage = kSegmentBytes / kBlockBytes;
  // Equal keys may lie on both sides of a block's start.
  const size_t first_page = (std::max<size_t>(block_of({first, 0}), 1) - 1) / kPerPage;
  const size_t last_page = block_of({last, UINT32_MAX}) / kPerPage;
  for (size_t page = first_page; page <= last_page; ++page)
    file_.prefetch(pages_[page].first, pages_[page].second);
  std::vector<char> bytes;
  for (size_t page = first_page; page <= last_page; ++page) {
    bytes.resize(pages_[page].second);
    file_.read(pages_[page].first, bytes);
    for (size_t block = page * kPerPage; block < std::min((page + 1) * kPerPage, blocks_.size()); ++block) {
      const FingerprintRun entries =
          entries_of(block, std::span(bytes).subspan(block % kPerPage * kBlockBytes, kBlockBytes));
      for (size_t place = 0; place < entries.count; ++place) {
        const bool erased = !erased_.empty() && erased_[block * kPerBlock + place];
        if (!erased && order_of(entries[place]).first - first <= last - first) out.push_back(entries[place]);
      }
    }
  }
}

}  // namespace ringcheck::shard

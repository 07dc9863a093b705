#include "stretch/owner/vault.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <charconv>
#include <utility>

namespace ringcheck::stretch {
namespace {

constexpr std::string_view kFilePrefix = "exits-";
constexpr uint64_t kMostRecordBytes = 16 << 20;

struct RecordFrame {
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};
using FrameBytes = std::array<char, sizeof(RecordFrame)>;

// A worker knows its own files by their long numbers.
std::string file_at(uint64_t line) { return fmt::format("{}{:012}", kFilePrefix, line); }

}  // namespace

Vault::Vault(const search::MemberSetup& setup) : setup_(setup), disk_(setup.environment.disk) {
  if (disk_ == nullptr) return;
  for (const std::string& name : disk_->list()) {
    if (!name.starts_with(kFilePrefix)) continue;
    RecordPlace place;
    std::from_chars(name.data() + kFilePrefix.size(), name.data() + name.size(), place.line);
    if (place.line <= held_.line) continue;
    const std::optional<Head> head = search::decode<Head>(read_record(place).value_or(""));
    if (head && disk_->size_bytes(name) ==
                    place.offset + head->batch_bytes + head->totals.exits.batches * sizeof(RecordFrame)) {
      held_ = head->totals;
      bytes_ = disk_->size_bytes(name);
    }
  }
}

bool Vault::can_keep() const {
  return disk_ != nullptr &&
         (!refused_us_ || setup_.now_us() - *refused_us_ > setup_.config.tuning.suspect_after_us);
}

void Vault::clear_out() {
  if (disk_ == nullptr) return;
  if (arrival_ && !arrival_->is_whole()) arrival_.reset();
  refused_us_.reset();
  if (!held_.is_intact()) held_ = {};
  for (const std::string& name : disk_->list()) {
    if (name != file_at(held_.line) && !(arrival_ && name == file_at(arrival_->totals.line)))
      disk_->remove(name);
  }
}

uint64_t Vault::checksum_at(const RecordPlace& place, std::string_view record) const {
  return search::checksum(record, setup_.job ^ place.line << 32 ^ place.index);
}

std::optional<std::string> Vault::read_record(RecordPlace& place) const {
  const std::string name = file_at(place.line);
  const std::optional<std::string> start = disk_->read(name, place.offset, sizeof(RecordFrame));
  if (!start) return std::nullopt;
  FrameBytes bytes;
  start->copy(bytes.data(), bytes.size());
  const auto frame = std::bit_cast<RecordFrame>(bytes);
  if (frame.bytes > kMostRecordBytes) return std::nullopt;
  std::optional<std::string> record = disk_->read(name, place.offset + sizeof frame, frame.bytes);
  if (!record || checksum_at(place, *record) != frame.checksum) return std::nullopt;
  ++place.index;
  place.offset += sizeof frame + frame.bytes;
  return record;
}

std::optional<std::string> Vault::read(RecordPlace& place) {
  if (place.line == 0 || place.line != held_.line) return std::nullopt;
  std::optional<std::string> record = read_record(place);
  if (!record) discard();
  return record;
}

void Vault::discard() { disk_->remove(file_at(std::exchange(held_, {}).line)); }

std::string Vault::head_for(const Totals& totals, uint64_t batch_bytes) {
  return search::encode(Head{totals, batch_bytes});
}

void Vault::write(MemberId from, const RecordPlace& place, std::string_view record) {
  if (!can_keep() || place.line <= held_.line) return;
  const bool saves_its_own = arrival_ && arrival_->from == setup_.config.self;
  if (place.index == 0 && (from == setup_.config.self || !saves_its_own)) {
    std::optional<Head> head = search::decode<Head>(record);
    if (!head) return;
    if (arrival_) disk_->remove(file_at(arrival_->totals.line));
    arrival_ = Arrival{from, std::move(head->totals)};
  }
  if (!arrival_ || arrival_->from != from || arrival_->totals.line != place.line ||
      arrival_->records != place.index) {
    return;
  }
  const std::string name = file_at(place.line);
  const auto frame = std::bit_cast<FrameBytes>(RecordFrame{record.size(), checksum_at(place, record)});
  const bool is_written = disk_->append(name, std::string(frame.data(), frame.size()).append(record));
  ++arrival_->records;
  if (!is_written) {
    refused_us_ = setup_.now_us();
    disk_->remove(name);
    arrival_.reset();
  } else if (arrival_->is_whole()) {
    disk_->start_sync({name});
  }
}

bool Vault::settle() {
  if (!arrival_ || !arrival_->is_whole()) return true;
  if (!disk_->synced()) return false;
  if (held_.line > 0) discard();
  held_ = std::move(arrival_->totals);
  bytes_ = disk_->size_bytes(file_at(held_.line));
  arrival_.reset();
  return true;
}

}  // namespace ringcheck::stretch

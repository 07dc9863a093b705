#include "search/recovery/copier.h"

#include <algorithm>
#include <span>
#include <utility>

namespace ringcheck::search {

Copier::Copier(const EpochView& epoch, Log& log, uint32_t level, const std::vector<LogManifest>& manifests,
               uint32_t keepers)
    : epoch_(epoch), log_(log), level_(level) {
  std::map<MemberId, std::vector<LogManifest>> offers;
  for (const LogManifest& manifest : manifests) {
    const std::span<const uint32_t> planned = epoch.plan.keepers[manifest.partition];
    for (const uint32_t keeper : planned.first(std::min<size_t>(keepers, planned.size()))) {
      offers[epoch.plan.participants[keeper]].push_back(manifest);
    }
  }
  for (const auto& [keeper, offer] : offers) {
    epoch.links->to(keeper, Lane::kPieces).send(encode(PieceMessage::kOffer, offer));
    epoch.links->to(keeper, Lane::kPieces).await(true);
    copies_[keeper];
    for (const LogManifest& manifest : offer) uncopied_[manifest.partition].push_back(keeper);
  }
}

bool Copier::work() {
  const size_t slice_bytes = epoch_.setup.config.tuning.window_bytes / 2;
  size_t taken_bytes = 0;
  while (PeerLane* link = taken_bytes < slice_bytes ? epoch_.links->ready(Lane::kPieces) : nullptr) {
    taken_bytes += link->peek()->size() + 1;
    handle(*link, *link->peek());
    link->pop();
  }
  size_t sent_bytes = 0;
  for (auto& [member, wanted] : copies_) {
    PeerLane& keeper = epoch_.links->to(member, Lane::kPieces);
    while (wanted && !keeper.blocked() && sent_bytes < slice_bytes) {
      sent_bytes += send_next(keeper, wanted) + 1;
    }
  }
  for (; !syncing_.empty() && log_.synced(); syncing_.pop_back()) {
    const auto offer = offers_.extract(syncing_.back());
    const bool kept =
        offer && std::ranges::all_of(offer.mapped(), [&](const LogManifest& it) { return log_.has(it); });
    epoch_.links->to(syncing_.back(), Lane::kPieces).send(encode(PieceMessage::kKept, kept));
  }
  return taken_bytes + sent_bytes > 0;
}

size_t Copier::send_next(PeerLane& keeper, std::optional<std::vector<Stretch>>& wanted) {
  if (wanted->empty()) {
    keeper.send(encode(PieceMessage::kAllSent));
    wanted.reset();
    return 0;
  }
  Stretch& stretch = wanted->back();
  const size_t size = std::min<uint64_t>(stretch.end - stretch.offset, keeper.window_bytes() / 2);
  const std::optional<std::string> bytes = log_.read(stretch.run, stretch.offset, size);
  if (bytes) {
    keeper.send(encode(PieceMessage::kCopy, stretch.run), *bytes);
  }
  stretch.offset += size;
  if (stretch.offset == stretch.end || !bytes) {
    wanted->pop_back();
  }
  return size;
}

// A malformed message costs a copy at worst, since a copy is checked when it is read.
void Copier::handle(PeerLane& link, std::string_view payload) {
  Reader reader(payload);
  PieceMessage message{};
  reader(message);
  const auto copy = copies_.find(link.peer());
  if (message == PieceMessage::kOffer) {
    std::vector<LogManifest> manifests;
    reader(manifests);
    // The catalog comes first, so that its runs are not swept as they arrive.
    const bool listed = log_.publish(level_, manifests);
    link.send(encode(PieceMessage::kWant, listed ? take_offer(manifests) : std::vector<Stretch>()));
    if (listed) {
      offers_[link.peer()] = std::move(manifests);
    }
  } else if (message == PieceMessage::kWant && copy != copies_.end()) {
    reader(copy->second.emplace());
  } else if (message == PieceMessage::kCopy) {
    uint64_t run = 0;
    reader(run);
    if (offers_.contains(link.peer()) && !log_.append(run, reader.rest())) {
      offers_.erase(link.peer());
    }
  } else if (message == PieceMessage::kAllSent) {
    log_.start_sync();
    syncing_.push_back(link.peer());
  } else if (message == PieceMessage::kKept && copy != copies_.end()) {
    const bool is_kept = decode<bool>(reader.rest()).value_or(false);
    failed_ = failed_ || !is_kept;
    std::erase_if(uncopied_, [&](const auto& entry) {
      return is_kept && std::ranges::count(entry.second, link.peer()) > 0;
    });
    link.await(false);
    copies_.erase(copy);
  }
}

std::vector<Copier::Stretch> Copier::take_offer(const std::vector<LogManifest>& manifests) {
  std::vector<Stretch> lacking;
  for (const LogManifest& manifest : manifests) {
    for (const Extent& piece : manifest.pieces) {
      if (log_.has(piece)) {
        continue;
      }
      if (lacking.empty() || lacking.back().run != piece.run) {
        lacking.push_back({piece.run, log_.size_of(piece.run)});
      }
      lacking.back().end = piece.offset + piece.bytes;
    }
  }
  return lacking;
}

}  // namespace ringcheck::search

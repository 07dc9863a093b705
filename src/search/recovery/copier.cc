#include "search/recovery/copier.h"

#include <algorithm>

namespace ringcheck::search {

void Copier::start(const std::vector<Manifest>& manifests) {
  const Plan& plan = epoch_.plan;
  std::map<MemberId, std::vector<Manifest>> offers;
  for (const Manifest& manifest : manifests) {
    if (const uint32_t keeper = plan.keepers[manifest.partition]; keeper != epoch_.self) {
      offers[plan.participants[keeper]].push_back(manifest);
      Holding& holding = copies_[plan.participants[keeper]].holding;
      holding.level = manifest.level;
      holding.partitions.push_back(manifest.partition);
    }
  }
  for (const auto& [keeper, offer] : offers) {
    epoch_.links->to(keeper, Lane::kPieces).send(encode(PieceMessage::kOffer, offer));
  }
  failed_ = false;
}

bool Copier::work() {
  const size_t slice_bytes = epoch_.setup.config.tuning.window_bytes / 2;
  size_t taken_bytes = 0;
  while (Link* link = taken_bytes < slice_bytes ? epoch_.links->ready(Lane::kPieces) : nullptr) {
    taken_bytes += link->peek()->size() + 1;
    handle(*link, *link->peek());
    link->pop();
  }
  size_t sent_bytes = 0;
  for (auto& [member, copy] : copies_) {
    Link& keeper = epoch_.links->to(member, Lane::kPieces);
    while (copy.wanted && !keeper.blocked() && sent_bytes < slice_bytes) {
      sent_bytes += send_next(keeper, copy) + 1;
    }
  }
  return taken_bytes + sent_bytes > 0;
}

size_t Copier::send_next(Link& keeper, Copy& copy) {
  if (copy.wanted->empty()) {
    keeper.send(encode(PieceMessage::kAllSent, copy.holding));
    copy.wanted.reset();
    return 0;
  }
  const std::optional<Piece> piece = epoch_.log->get(copy.wanted->front());
  copy.wanted->pop_front();
  if (piece) {
    keeper.send(encode(PieceMessage::kCopy, piece->label), piece->bytes);
  }
  return piece ? piece->bytes.size() : 0;
}

// A malformed message costs a copy at worst, since a copy is checked when it is read.
void Copier::handle(Link& link, std::string_view payload) {
  Reader reader(payload);
  PieceMessage message{};
  reader(message);
  Log* log = epoch_.log;
  const auto copy = copies_.find(link.peer());
  if (message == PieceMessage::kOffer) {
    std::vector<Manifest> manifests;
    reader(manifests);
    link.send(encode(PieceMessage::kWant, take_offer(manifests)));
  } else if (message == PieceMessage::kWant && copy != copies_.end()) {
    std::vector<uint64_t> ids;
    reader(ids);
    copy->second.wanted.emplace(ids.begin(), ids.end());
  } else if (message == PieceMessage::kCopy) {
    PieceLabel label;
    reader(label);
    if (reader.ok() && log != nullptr) {
      log->put(label, reader.rest());
    }
  } else if (message == PieceMessage::kAllSent) {
    Holding sent;
    reader(sent);
    const auto has = [&](uint32_t partition) { return log->checkpoint(sent.level, partition) != nullptr; };
    link.send(encode(PieceMessage::kKept, log != nullptr && std::ranges::all_of(sent.partitions, has)));
    if (log != nullptr) {
      log->start_sync();
    }
  } else if (message == PieceMessage::kKept && copy != copies_.end()) {
    failed_ = failed_ || !decode<bool>(reader.rest()).value_or(false);
    copies_.erase(copy);
  }
}

// The manifests are logged first, so that their pieces are not dropped as they arrive.
std::vector<uint64_t> Copier::take_offer(const std::vector<Manifest>& manifests) {
  Log* log = epoch_.log;
  std::vector<uint64_t> lacking;
  for (const Manifest& manifest : manifests) {
    const Piece piece = make_piece(manifest, epoch_.stamp());
    if (log == nullptr || !log->put(piece.label, piece.bytes)) {
      return {};
    }
    std::ranges::copy_if(manifest.piece_ids(), std::back_inserter(lacking),
                         [&](uint64_t id) { return !log->has(id); });
  }
  return lacking;
}

}  // namespace ringcheck::search

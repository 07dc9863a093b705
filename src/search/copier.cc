#include "search/copier.h"

namespace ringcheck::search {

Copier::Copier(Setting& setting)
    : setting_(setting),
      keeper_(setting.links->to(setting.plan.participants[(setting.self + 1) % setting.plan.members],
                                Lane::kPieces)) {}

void Copier::checkpoint(uint32_t level, const std::vector<Manifest>& manifests, bool copy) {
  std::set<uint64_t> ids;
  uncopied_bytes_ = 0;
  for (const Manifest& manifest : manifests) {
    for (const uint64_t id : manifest.piece_ids()) {
      ids.insert(id);
      uncopied_bytes_ += offered_.contains(id) ? 0 : setting_.log()->size_of(id);
    }
  }
  if (copy && !copying_) {
    copying_ = level;
    offered_ = std::move(ids);
    keeper_.send(encode(PieceMessage::kOffer, manifests));
  }
}

bool Copier::work() {
  bool worked = false;
  while (Link* link = setting_.links->ready(Lane::kPieces)) {
    handle(*link, *link->peek());
    link->pop();
    worked = true;
  }
  while (sending_ && !keeper_.blocked()) {
    if (wanted_.empty()) {
      keeper_.send(encode(PieceMessage::kAllSent));
      sending_ = false;
    } else {
      if (const std::optional<Piece> piece = setting_.log()->get(wanted_.front())) {
        keeper_.send(encode(PieceMessage::kCopy, piece->label), piece->bytes);
      }
      wanted_.pop_front();
    }
    worked = true;
  }
  return worked;
}

// A malformed message is ignored: that costs a copy, and a copy is checked when it is read.
void Copier::handle(Link& link, std::string_view payload) {
  Reader reader(payload);
  PieceMessage message{};
  reader(message);
  Log* log = setting_.log();
  if (message == PieceMessage::kOffer) {
    answer_offer(link, decode<std::vector<Manifest>>(reader.rest()).value_or(std::vector<Manifest>{}));
  } else if (message == PieceMessage::kWant) {
    const auto ids = decode<std::vector<uint64_t>>(reader.rest());
    if (ids && log != nullptr) {
      wanted_.assign(ids->begin(), ids->end());
    }
    sending_ = true;
  } else if (message == PieceMessage::kCopy) {
    PieceLabel label;
    reader(label);
    if (reader.ok() && log != nullptr) {
      log->put(label, reader.rest());
    }
  } else if (message == PieceMessage::kAllSent) {
    link.send(encode(PieceMessage::kAllKept));
    link.await(false);
    kept_any_ = true;
  } else if (message == PieceMessage::kAllKept && copying_) {
    copied_ = *copying_;
    copying_.reset();
  }
}

// The manifests are logged first, so that their pieces are not collected as they arrive.
void Copier::answer_offer(Link& link, const std::vector<Manifest>& manifests) {
  Log* log = setting_.log();
  std::vector<uint64_t> lacking;
  for (const Manifest& manifest : manifests) {
    if (log == nullptr || !log->put(manifest)) {
      break;
    }
    for (const uint64_t id : manifest.piece_ids()) {
      if (!log->has(id)) {
        lacking.push_back(id);
      }
    }
  }
  link.send(encode(PieceMessage::kWant, lacking));
  link.await(true);
  keeping_ = true;
}

}  // namespace ringcheck::search

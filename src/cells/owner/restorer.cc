#include "cells/owner/restorer.h"

#include "base/compression.h"
#include "search/common/encoding.h"

namespace ringcheck::cells {

using search::Setback;

Restorer::Restorer(const RestoreOrder& order, const search::MemberSetup& setup, search::Links& links,
                   Shelf& shelf, Books& books, Holdings& holdings, Post& post, Vault& vault)
    : cut_(order.cut),
      self_(setup.config.self),
      words_(setup.model->state_words()),
      job_(setup.job),
      links_(links),
      shelf_(shelf),
      books_(books),
      holdings_(holdings),
      post_(post),
      vault_(vault) {
  for (const Bequest& bequest : order.bequests) {
    heirs_[bequest.author] = bequest.heir;
    if (bequest.holder == self_ || bequest.heir == self_) due_.push_back(bequest);
  }
}

MemberId Restorer::heir_of(MemberId author) const {
  const auto found = heirs_.find(author);
  return found != heirs_.end() ? found->second : kGone;
}

std::optional<std::string> Restorer::next_from(MemberId holder) {
  if (holder == self_)
    return image_ ? shelf_.read(cut_, image_->blocks[next_block_]) : search::encode(shelf_.open(cut_));
  search::PeerLane& lane = links_.to(holder, search::Lane::kLevels);
  const std::optional<std::string> bytes(lane.peek());
  lane.await(!bytes);
  if (bytes) lane.pop();
  if (bytes && image_ && search::checksum(*bytes, job_) != image_->blocks[next_block_].checksum)
    throw Setback{Setback::kFailedCheck, "states have changed on their way"};
  return bytes;
}

Restorer::Step Restorer::step() {
  if (due_.empty()) return Step::kDone;
  const Bequest bequest = due_.back();
  search::PeerLane* to = bequest.heir == self_ ? nullptr : &links_.to(bequest.heir, search::Lane::kLevels);
  const std::optional<std::string> bytes =
      to != nullptr && to->blocked() ? std::nullopt : next_from(bequest.holder);
  if (!bytes) return Step::kWaits;
  if (to != nullptr) to->send(*bytes);
  if (!image_) {
    image_ = search::decode<Image>(*bytes);
    if (!image_) throw Setback{Setback::kFailedCheck, "an image is malformed"};
    next_block_ = 0;
    if (to == nullptr) take_head(*image_);
  } else if (const Block& block = image_->blocks[next_block_++]; to == nullptr) {
    const std::optional<std::string> runs = block.is_compressed ? try_expand(*bytes) : bytes;
    if (!runs) throw Setback{Setback::kFailedCheck, "an image is malformed"};
    take_block(block, *runs);
  }
  if (next_block_ == image_->blocks.size()) {
    if (to == nullptr) take_pieces(*image_);
    image_.reset();
    due_.pop_back();
  }
  return Step::kMore;
}

void Restorer::take_head(const Image& image) {
  books_.add_own(image.books);
  for (const auto& [author, account] : image.books.accounts) {
    const MemberId heir = heir_of(author);
    books_.accounts[heir] += account;
    if (heir != self_) post_.peer(heir);
    if (heir == kGone) post_.lose(post_.peer(heir));
  }
  holdings_.begin(image.label.lap.bands);
  for (const Piece& piece : image.label.pieces)
    pieces_[piece.name.maker] = std::make_unique<Pile>(vault_.store);
  holdings_.inherit(image.leaves);
  effort.expanded += image.effort.expanded;
  search::add_coverage(image.effort.coverage, effort.coverage);
  searching_us += image.label.searching_us;
}

void Restorer::take_pieces(const Image& image) {
  for (const auto& [name, states] : image.label.pieces) {
    vault_.bases.try_emplace(name.base, image.label.lap.base);
    vault_.pieces.try_emplace(name, states, std::move(pieces_.at(name.maker)));
  }
}

// States for leaves that it does not know of yet wait for the first news, like those for a range.
void Restorer::take_late(const Block& block, std::string_view bytes) {
  Peer& from = post_.peer(heir_of(block.peer));
  if (from.id == kGone) post_.lose(from);
  if (block.role == Block::kLateStates) {
    holdings_.receive(bytes, from);
  } else {
    holdings_.accept(bytes, from);
  }
}

// Two members that are now one can only be lost together, and so need no copies for each other.
void Restorer::take_block(const Block& block, std::string_view bytes) {
  if (block.role >= Block::kLateStates) return take_late(block, bytes);
  Pile* copies = block.role == Block::kPiece ? pieces_.at(block.peer).get() : nullptr;
  if (block.role >= Block::kKept && block.role <= Block::kTrusted) {
    if (heir_of(block.peer) == self_) return;
    Peer& peer = post_.peer(heir_of(block.peer));
    if (!post_.keeps() && !peer.is_lost) return;
    copies = peer.copies().at(block.role - Block::kKept);
    copies->add("", block.states);
  }
  std::string run;
  for (search::Reader runs(bytes); runs.ok() && !runs.rest().empty();) {
    runs(run);
    if (copies != nullptr) {
      copies->add(run, 0);
    } else {
      for_records(run, words_,
                  [&](auto records) { holdings_.restore(records, kRoot, block.role == Block::kDone); });
    }
  }
}

}  // namespace ringcheck::cells

#include "cells/owner/saver.h"

#include <algorithm>

#include "base/compression.h"
#include "search/common/encoding.h"

namespace ringcheck::cells {
namespace {

constexpr size_t kBlockBytes = 512 << 10;
constexpr uint64_t kImagesPerRoom = 3;
constexpr uint64_t kLikelyCompression = 2;

}  // namespace

void Saver::begin(Image image, std::span<const uint64_t> kept_cuts) {
  image_ = std::move(image);
  kept_cuts_ = {kept_cuts.begin(), kept_cuts.end()};
  drop_other_images();
  if (!shelf_.has(base_cut_)) base_.clear();
  list_sources();
  if (!holdings_.has_all_logs() || !post_.keeps() || !plan_room()) end(false);
}

void Saver::drop_other_images() {
  std::set<uint64_t> cuts = kept_cuts_;
  cuts.insert(base_cut_);
  shelf_.keep_only(cuts);
}

void Saver::list_sources() {
  const Tree& tree = holdings_.tree();
  for (const Node leaf : tree.leaves_of(kRoot)) {
    if (!holdings_.owns(leaf)) continue;
    SavedLeaf& saved = image_->leaves.emplace_back(SavedLeaf{tree.path_to(leaf)});
    Cell* cell = holdings_.cell_at(leaf);
    if (cell == nullptr) continue;
    image_->label.states += cell->tally().count;
    if (cell->is_retired) {
      saved.retired = cell->tally();
    } else {
      // Its frontier is first shared out between the two.
      sources_.push_back({.role = Block::kDone, .pile = &cell->done});
      sources_.push_back({.role = Block::kWaiting, .cell = cell});
    }
  }
  for (auto& [id, peer] : post_.peers()) {
    for (const Block::Role role : {Block::kKept, Block::kVouched, Block::kTrusted}) {
      Pile* pile = peer.copies().at(role - Block::kKept);
      if (pile->size() > 0) sources_.push_back({role, id, pile});
    }
  }
  for (auto& [name, held] : vault_.pieces) {
    if (name.base != image_->label.lap.base.id) continue;
    image_->label.pieces.push_back({name, held.states});
    sources_.push_back({Block::kPiece, name.maker, held.pile.get()});
  }
}

bool Saver::plan_room() {
  uint64_t all_bytes = 0;
  uint64_t shared_bytes = 0;
  for (const Source& source : sources_) {
    if (source.pile == nullptr) {
      all_bytes += source.cell->found.bytes() + source.cell->frontier.bytes();
      continue;
    }
    all_bytes += source.pile->bytes();
    if (const auto base = base_.find(source.pile->serial()); base != base_.end()) {
      shared_bytes += base->second.pile_bytes;
      saved_.insert(*base);
    }
  }
  compresses_ = all_bytes > shelf_.room_bytes() / kImagesPerRoom;
  const uint64_t room_bytes = shelf_.room_bytes() * (compresses_ ? kLikelyCompression : 1);
  if (2 * shared_bytes < shelf_.bytes() && all_bytes <= room_bytes) saved_.clear();
  return all_bytes <= room_bytes || all_bytes - room_bytes <= shared_bytes;
}

bool Saver::write(Block block, std::string_view runs, std::vector<Block>& blocks) {
  block.cut = image_.value().label.cut;
  if (runs.empty()) return true;
  block.is_compressed = compresses_;
  if (compresses_) return shelf_.append(blocks.emplace_back(block), compress(runs, kQuickCompression));
  return shelf_.append(blocks.emplace_back(block), runs);
}

bool Saver::write_waiting(Cell& cell) {
  sources_.pop_back();
  holdings_.rewind(cell);
  for (size_t piece = 0; piece < cell.found.pieces(); ++piece) {
    std::string run;
    cell.found.encode(piece, run);
    if (!write({Block::kWaiting}, search::encode(run), image_.value().blocks)) return false;
  }
  return true;
}

bool Saver::write_pile(const Source& source) {
  Pile& pile = *source.pile;
  pile.seal();
  Saved& saved = saved_[pile.serial()];
  search::Writer runs;
  bool has_more = true;
  for (std::string run; runs.bytes.size() < kBlockBytes && (has_more = pile.read_run(saved.end, run));)
    runs(run);
  const uint64_t states = pile.size() - std::exchange(saved.states, pile.size());
  if (!write({source.role, source.peer, states}, runs.bytes, saved.blocks)) return false;
  if (has_more) return true;
  saved.pile_bytes = pile.bytes();
  std::ranges::copy(saved.blocks, std::back_inserter(image_.value().blocks));
  sources_.pop_back();
  return true;
}

void Saver::step() {
  const Source source = sources_.back();
  if (!(source.pile != nullptr ? write_pile(source) : write_waiting(*source.cell))) end(false);
}

void Saver::add_late(MemberId from, Parcel parcel, std::string_view bytes) {
  if (!image_ || (parcel != Parcel::kStates && parcel != Parcel::kGift)) return;
  if (!write({parcel == Parcel::kGift ? Block::kLateGift : Block::kLateStates, from}, bytes, image_->blocks))
    end(false);
}

void Saver::seal() {
  if (!image_) return;
  for (const Block& block : image_->blocks) image_->label.bytes += block.bytes;
  end(shelf_.publish(*image_));
}

void Saver::abandon() {
  if (image_) end(false);
}

void Saver::end(bool is_whole) {
  if (is_whole) {
    base_cut_ = image_.value().label.cut;
    base_ = std::move(saved_);
  }
  drop_other_images();
  saved_.clear();
  sources_.clear();
  image_.reset();
}

}  // namespace ringcheck::cells

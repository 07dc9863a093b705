#include "search/recovery/loader.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr const char* kLostPiece = "a piece of the log is missing or damaged";

}  // namespace

bool uses_share(const EpochPlan& plan, const Share& share) {
  return plan.level > 0 && !plan.distrust_memory && share.layout == plan.layout &&
         share.level == plan.level && share.origin == plan.origin;
}

Loader::Loader(const EpochView& epoch, EpochEnd& end, const Ledger& ledger, Log* log,
               std::unique_ptr<Share>& share)
    : epoch_(epoch), end_(end), log_(log), share_(share), plan_(epoch.plan) {
  prepare_share(ledger.floor_at(plan_.level));
  for (uint32_t partition = 0; partition < plan_.sources.size(); ++partition) {
    const bool owns = plan_.owners[partition] == epoch_.self;
    if (owns && in_memory(partition)) {
      continue;
    }
    if (plan_.sources[partition] == epoch_.self) {
      (owns ? local_ : remote_).partitions.push_back(partition);
      expect(plan_.owners[partition], owns ? 0 : 1);
    }
    if (owns) {
      arrivals_[partition];
      expect(plan_.sources[partition], 1);
    }
  }
}

void Loader::prepare_share(uint64_t floor) {
  if (share_ && !uses_share(plan_, *share_)) {
    share_.reset();
  }
  if (!share_) {
    share_ = std::make_unique<Share>(epoch_.setup, log_, plan_.layout);
  }
  Share& share = *share_;
  share.drop_drafts();
  if (plan_.frugal) {
    share.shard.be_frugal();
  }
  std::erase_if(share.partitions,
                [&](uint32_t partition) { return plan_.sources[partition] != epoch_.self; });
  std::vector<Route> routes(plan_.layout.partitions, kRouteHere);
  for (uint32_t partition = 0; partition < routes.size(); ++partition) {
    if (!in_memory(partition)) {
      routes[partition] = kRouteNowhere;
      share.forget(partition);
    }
  }
  share.shard.set_routes(routes);
  for (const uint32_t partition : epoch_.owned) {
    routes[partition] = kRouteHere;
  }
  share.shard.set_routes(routes);
  share.shard.retire(floor);
  share.level = plan_.level;
  share.origin = plan_.origin;
  share.resumable = true;
  if (plan_.level == 0) {
    share.partitions = epoch_.owned;
  }
}

bool Loader::in_memory(uint32_t partition) const {
  return std::ranges::binary_search(share_->partitions, partition);
}

PeerLane& Loader::link_to(uint32_t participant) const {
  return epoch_.links->to(plan_.participants[participant], Lane::kPieces);
}

void Loader::expect(uint32_t participant, int more) {
  const bool awaits = (awaited_[participant] += more) > 0;
  link_to(participant).await(awaits);
  if (!awaits) {
    awaited_.erase(participant);
  }
}

bool Loader::work() {
  // A fingerprint is loaded in under a tenth of the time that its state took to find.
  const uint64_t stop_bytes = handled_bytes_ + uint64_t{256} * epoch_.setup.config.tuning.slice_states;
  bool worked = false;
  while (handled_bytes_ < stop_bytes && !end_.trouble) {
    const bool sent = send_next(remote_);
    if (!receive_next() && !sent && !send_next(local_)) {
      break;
    }
    worked = true;
  }
  return worked;
}

bool Loader::open(Queue& queue) {
  const uint32_t partition = queue.partitions.front();
  queue.next = 0;
  if (in_memory(partition)) {
    queue.manifest = share_->describe(partition);
    queue.reader.emplace(share_->shard, partition);
    queue.pieces = share_->waypoints.pieces_of(partition).size();
  } else if (const LogManifest* logged =
                 log_ != nullptr ? log_->checkpoint({plan_.level, plan_.origin}, partition) : nullptr) {
    queue.manifest = *logged;
    queue.reader.reset();
    queue.pieces = logged->pieces.size();
  }
  return end_.check(queue.manifest.has_value(), kLostPiece, TroubleKind::kDamagedLog);
}

// Nothing at the end. A waypoint that has been lost is left out, and one in this member's own log is not
// read.
std::optional<Piece> Loader::next_piece(Queue& queue) {
  const uint32_t partition = queue.partitions.front();
  if (std::optional<Piece> piece = queue.reader ? queue.reader->next() : std::nullopt;
      piece || queue.next == queue.pieces) {
    return piece;
  }
  if (queue.reader) {
    return share_->waypoints.get(partition, queue.next++).value_or(Piece{});
  }
  const Extent& extent = queue.manifest->pieces[queue.next++];
  if (extent.kind == PieceKind::kWaypoint && &queue == &local_) {
    share_->waypoints.add_logged(partition, extent);
    return Piece{};
  }
  std::optional<Piece> piece = log_->get(extent);
  end_.check(piece || extent.kind == PieceKind::kWaypoint, kLostPiece, TroubleKind::kDamagedLog);
  return std::move(piece).value_or(Piece{});
}

bool Loader::send_next(Queue& queue) {
  if (queue.partitions.empty() || end_.trouble) {
    return false;
  }
  const uint32_t partition = queue.partitions.front();
  PeerLane& owner = link_to(plan_.owners[partition]);
  if (owner.blocked() || (!queue.manifest && !open(queue))) {
    return false;
  }
  if (std::optional<Piece> piece = next_piece(queue)) {
    if (&queue == &local_) {
      take(partition, std::move(*piece));
    } else if (!piece->bytes.empty()) {
      handled_bytes_ += piece->bytes.size();
      owner.send(encode(PieceMessage::kMoved, partition, piece->kind, piece->last), piece->bytes);
    }
    return true;
  }
  LogManifest manifest = *std::exchange(queue.manifest, std::nullopt);
  queue.partitions.pop_front();
  if (&queue == &local_) {
    take_whole(manifest);
    share_->shard.mark_saved(partition);
    share_->saved[partition] = std::move(manifest);
  } else {
    manifest.pieces.clear();
    owner.send(encode(PieceMessage::kWhole, manifest));
  }
  return true;
}

bool Loader::receive_next() {
  PeerLane* link = epoch_.links->ready(Lane::kPieces);
  if (link == nullptr || end_.trouble) {
    return false;
  }
  Reader reader(*link->peek());
  PieceMessage message{};
  reader(message);
  uint32_t partition = 0;
  if (message == PieceMessage::kMoved) {
    Piece piece;
    reader(partition, piece.kind, piece.last);
    piece.bytes = reader.rest();
    take(partition, std::move(piece));
  } else if (message == PieceMessage::kWhole) {
    LogManifest manifest;
    reader(manifest);
    take_whole(manifest);
    if (!end_.trouble) {
      link->send(encode(PieceMessage::kArrived, manifest.partition));
    }
  } else if (reader(partition);
             end_.check(message == PieceMessage::kArrived && partition < plan_.owners.size(),
                        "a message came that was not planned")) {
    if (std::erase(share_->partitions, partition) > 0) {
      share_->shard.clear(partition);
      share_->forget(partition);
    }
    expect(plan_.owners[partition], -1);
  }
  link->pop();
  return true;
}

void Loader::take(uint32_t partition, Piece piece) {
  if (!end_.check(arrivals_.contains(partition), "a piece came that was not planned")) {
    return;
  }
  handled_bytes_ += piece.bytes.size();
  if (piece.kind == PieceKind::kWaypoint) {
    return share_->waypoints.add(partition, std::move(piece));
  }
  Shard& shard = share_->shard;
  const bool frontier = piece.kind == PieceKind::kFrontier;
  const std::optional<Tally> states =
      frontier ? shard.import_frontier(partition, piece.bytes) : shard.import_visited(partition, piece.bytes);
  if (end_.check_memory(shard) && end_.check(states.has_value(), "a piece does not hold states") &&
      !frontier) {
    arrivals_[partition] += *states;
  }
}

void Loader::take_whole(const LogManifest& manifest) {
  const auto arrival = arrivals_.extract(manifest.partition);
  if (end_.check(arrival && manifest.level == plan_.level && manifest.live == arrival.mapped(),
                 "a partition is not what its manifest lists")) {
    std::vector<uint32_t>& partitions = share_->partitions;
    share_->shard.import_retired(manifest.partition, manifest.retired);
    partitions.insert(std::ranges::upper_bound(partitions, manifest.partition), manifest.partition);
    expect(plan_.sources[manifest.partition], -1);
  }
}

}  // namespace ringcheck::search

#include "search/loader.h"

#include <algorithm>

namespace ringcheck::search {

Loader::Loader(Setting& setting)
    : setting_(setting), context_(setting.context), plan_(setting.plan), stamp_(setting.stamp()) {
  prepare_share();
  for (uint32_t partition = 0; partition < plan_.sources.size(); ++partition) {
    const uint32_t source = plan_.sources[partition];
    const bool owner = plan_.owners[partition] == setting_.self;
    if (source == setting_.self && owner && in_memory(partition)) {
      continue;
    }
    if (source == setting_.self) {
      (owner ? local_ : remote_).partitions.push_back(partition);
    }
    if (owner) {
      arrivals_[partition];
      ++awaited_[source];
      link_to(source).await(true);
    }
  }
}

void Loader::prepare_share() {
  std::unique_ptr<Share>& share = context_.share;
  if (share && (plan_.level == 0 || share->level != plan_.level || share->layout != plan_.layout)) {
    share.reset();
  }
  if (!share) {
    // Neither Shard nor Share can be moved, so make_unique cannot build one.
    share.reset(new Share{
        // NOLINT(modernize-make-unique)
        plan_.layout, Shard(context_.model, plan_.layout, context_.shard_options()),
        Recorder(setting_.log(), stamp_, context_.config.tuning.segment_bytes, context_.model->state_words()),
        plan_.level});
    share->shard.retire(context_.knowledge.ledger.floor_at(plan_.level));
  }
  std::vector<Route> routes(plan_.layout.partitions, kRouteNowhere);
  for (const uint32_t partition : share->partitions) {
    if (plan_.sources[partition] == setting_.self) {
      held_.push_back(partition);
      routes[partition] = kRouteHere;
    } else {
      share->recorder.forget(partition);
    }
  }
  share->shard.set_routes(routes);
  for (const uint32_t partition : setting_.owned) {
    routes[partition] = kRouteHere;
  }
  share->shard.set_routes(routes);
  share->partitions = setting_.owned;
}

bool Loader::in_memory(uint32_t partition) const { return std::ranges::binary_search(held_, partition); }

Link& Loader::link_to(uint32_t participant) const {
  return setting_.links->to(plan_.participants[participant], Lane::kPieces);
}

bool Loader::work() {
  // A fingerprint is loaded in about a tenth of the time that its state took to find.
  const uint64_t stop_bytes = handled_bytes_ + uint64_t{256} * context_.config.tuning.slice_states;
  bool worked = false;
  while (handled_bytes_ < stop_bytes && !setting_.trouble && handle_next()) {
    worked = true;
  }
  return worked;
}

bool Loader::handle_next() {
  const bool sent = !remote_.partitions.empty() &&
                    !link_to(plan_.owners[remote_.partitions.front()]).blocked() && send_next(remote_);
  const bool received = !setting_.trouble && receive_next();
  return sent || received || (!local_.partitions.empty() && send_next(local_));
}

bool Loader::send_next(Queue& queue) {
  const uint32_t partition = queue.partitions.front();
  if (in_memory(partition)) {
    Share& share = *context_.share;
    const Snapshot whole = share.recorder.snapshot(share.shard, partition, plan_.level);
    deliver(whole.segment);
    deliver(whole.frontier);
    for (const Piece& piece : share.recorder.samples.pieces(partition)) {
      deliver(piece);
    }
    deliver(whole.manifest);
    share.shard.clear(partition);
    share.recorder.forget(partition);
    queue.partitions.pop_front();
    return true;
  }
  std::optional<Piece> piece;
  if (!queue.piece_ids.empty() || open_from_log(queue)) {
    piece = context_.log->get(queue.piece_ids.front());
  }
  if (!setting_.check(piece.has_value(), "a piece of the log is missing or damaged",
                      TroubleKind::kDamagedLog)) {
    return true;
  }
  deliver(*piece);
  queue.piece_ids.pop_front();
  if (queue.piece_ids.empty()) {
    if (queue.manifest) {
      deliver(*queue.manifest);
    }
    queue.partitions.pop_front();
  }
  return true;
}

bool Loader::open_from_log(Queue& queue) {
  const Log* log = context_.log.get();
  if (log == nullptr || log->layout() != plan_.layout) {
    return false;
  }
  if (const Manifest* manifest = log->checkpoint(plan_.level, queue.partitions.front())) {
    const std::vector<uint64_t> ids = manifest->piece_ids();
    queue.piece_ids.assign(ids.begin(), ids.end());
    queue.manifest = *manifest;
  }
  return !queue.piece_ids.empty();
}

void Loader::deliver(const Piece& piece) {
  const uint32_t owner = plan_.owners[piece.label.partition];
  if (owner == setting_.self) {
    take(piece.label, piece.bytes);
  } else {
    handled_bytes_ += piece.bytes.size();
    link_to(owner).send(encode(PieceMessage::kMoved, piece.label), piece.bytes);
  }
}

void Loader::deliver(const Manifest& manifest) {
  deliver(make_piece(PieceKind::kManifest, manifest.partition, manifest.level, encode(manifest), stamp_));
}

bool Loader::receive_next() {
  Link* link = setting_.links->ready(Lane::kPieces);
  if (link == nullptr) {
    return false;
  }
  Reader reader(*link->peek());
  PieceMessage message{};
  PieceLabel label;
  reader(message, label);
  if (setting_.check(reader.ok() && message == PieceMessage::kMoved &&
                         label.id == piece_id(label, reader.rest(), stamp_),
                     "a moved piece is damaged")) {
    take(label, reader.rest());
  }
  link->pop();
  return true;
}

void Loader::take(const PieceLabel& label, std::string_view bytes) {
  const auto found = arrivals_.find(label.partition);
  if (setting_.trouble || !setting_.check(found != arrivals_.end(), "a piece came that was not planned")) {
    return;
  }
  Arrival& arrival = found->second;
  handled_bytes_ += bytes.size();
  if (label.kind == PieceKind::kSample) {
    context_.share->recorder.samples.load({label, std::string(bytes)});
    arrival.piece_ids.push_back(label.id);
  } else if (label.kind == PieceKind::kManifest) {
    take_manifest(decode<Manifest>(bytes).value_or(Manifest{}), arrival);
  } else {
    Shard& shard = context_.share->shard;
    const bool segment = label.kind == PieceKind::kSegment;
    const std::optional<Tally> states = segment ? import_segment(shard, label.partition, bytes)
                                                : shard.import_frontier(label.partition, bytes);
    if (setting_.check_memory(shard) && setting_.check(states.has_value(), "a piece does not hold states")) {
      arrival.piece_ids.push_back(label.id);
      arrival.visited += segment ? *states : Tally{};
    }
  }
  if (Log* log = setting_.log(); log != nullptr && label.kind != PieceKind::kManifest && !setting_.trouble) {
    log->put(label, bytes);
  }
  if (label.kind == PieceKind::kManifest) {
    const uint32_t source = plan_.sources[label.partition];
    link_to(source).await(--awaited_[source] > 0);
    arrivals_.erase(found);
  }
}

void Loader::take_manifest(const Manifest& manifest, const Arrival& arrival) {
  Tally listed;
  for (const Segment& segment : manifest.segments) {
    listed += segment.states;
  }
  const bool whole = arrivals_.contains(manifest.partition) && manifest.level == plan_.level &&
                     manifest.piece_ids() == arrival.piece_ids && listed == arrival.visited;
  if (setting_.check(whole, "a partition is not what its manifest lists")) {
    context_.share->shard.import_retired(manifest.partition, manifest.retired);
    context_.share->recorder.adopt(manifest);
  }
}

}  // namespace ringcheck::search

#include "search/links/links.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr size_t kFragmentsPerWindow = 8;
constexpr size_t kMaxPayloadBytes = size_t{2} << 30;
constexpr size_t kWindowFrames = 1024;
constexpr uint64_t kLeastWindowsPerSuspicion = 5;  // A slower link crawls.

std::string_view payload_of(const Message& frame) {
  return std::string_view(*frame).substr(sizeof(FrameHeader));
}

}  // namespace

size_t PeerLane::window_bytes() const { return links_.tuning_.window_bytes; }

// Each frame is charged a little more than its size, so that the window also bounds their number.
size_t PeerLane::cost_of(const Message& frame) const {
  return frame->size() + window_bytes() / kWindowFrames;
}

void PeerLane::send(std::string_view head, std::string_view body) {
  const size_t fragment_bytes = window_bytes() / kFragmentsPerWindow;
  do {
    const size_t from_head = std::min(head.size(), fragment_bytes);
    const size_t from_body = std::min(body.size(), fragment_bytes - from_head);
    std::string frame;
    frame.reserve(sizeof(FrameHeader) + from_head + from_body);
    frame.append(sizeof(FrameHeader), 0).append(head, 0, from_head).append(body, 0, from_body);
    head.remove_prefix(from_head);
    body.remove_prefix(from_body);
    const bool last = head.empty() && body.empty();
    frame[offsetof(FrameHeader, kind)] = static_cast<char>(last ? FrameKind::kData : FrameKind::kFragment);
    unsent_.push_back(std::move(frame));
  } while (!head.empty() || !body.empty());
  transmit();
}

void PeerLane::transmit() {
  while (!unsent_.empty() && unconsumed_bytes_ < window_bytes()) {
    const FrameHeader header = stamp(header_of(unsent_.front()).kind, sent_++);
    Message frame = links_.framer_.seal(peer_, header, std::move(unsent_.front()));
    unsent_.pop_front();
    if (peer_ == links_.framer_.self) {
      accept_data(header.sequence, std::move(frame));
      continue;
    }
    unconsumed_bytes_ += cost_of(frame);
    travelling_bytes_ += cost_of(frame);
    unconsumed_.push_back(frame);
    links_.network_.send(peer_, std::move(frame));
  }
}

FrameHeader PeerLane::stamp(FrameKind kind, uint64_t sequence) {
  uncredited_bytes_ = 0;
  return {.term = links_.epoch_.term,
          .count = links_.epoch_.count,
          .kind = kind,
          .lane = lane_,
          .sequence = sequence,
          .received = received_,
          .consumed = consumed_};
}

void PeerLane::signal(FrameKind kind, uint64_t sequence) {
  if (peer_ != links_.framer_.self) {
    links_.network_.send(peer_, links_.framer_.seal(peer_, stamp(kind, sequence)));
  }
}

void PeerLane::accept(const FrameHeader& header, Message frame) {
  take_receipt(std::max(header.received, header.consumed));
  take_credit(header.consumed);
  if (header.kind == FrameKind::kData || header.kind == FrameKind::kFragment) {
    accept_data(header.sequence, std::move(frame));
  } else if (header.kind == FrameKind::kProbe) {
    signal(FrameKind::kAnswer, header.sequence);
  } else if (header.kind != FrameKind::kCredit) {
    probing_ = false;
    links_.deserted_ = links_.deserted_ || header.kind == FrameKind::kGone;
  }
  if (header.kind == FrameKind::kAnswer) {
    const uint64_t oldest = sent_ - unconsumed_.size();
    for (uint64_t lost = std::max(header.received, oldest); lost < std::min(header.sequence, sent_); ++lost) {
      links_.network_.send(peer_, unconsumed_[lost - oldest]);
    }
  }
  transmit();
}

// A peer that is only slow to use its frames has all of them whenever it answers. And a single gap, however
// long, counts for too little.
void PeerLane::take_receipt(uint64_t received) {
  const size_t before = travelling_bytes_;
  for (; arrived_ < std::min(received, sent_) && !unconsumed_.empty(); ++arrived_)
    travelling_bytes_ -= cost_of(unconsumed_[arrived_ - (sent_ - unconsumed_.size())]);
  if (travelling_bytes_ == before) return;
  const uint64_t suspicion_us = links_.tuning_.suspect_after_us;
  const uint64_t took_us = std::min(std::exchange(travelled_us_, 0), suspicion_us / 2);
  uint64_t allowed_us =
      (before - travelling_bytes_) * suspicion_us / kLeastWindowsPerSuspicion / window_bytes();
  (travelling_bytes_ >= window_bytes() / 4 ? lag_us_ : allowed_us) += took_us;
  lag_us_ = std::min(lag_us_ - std::min(lag_us_, allowed_us), 2 * suspicion_us);
}

void PeerLane::take_credit(uint64_t consumed) {
  while (!unconsumed_.empty() && sent_ - unconsumed_.size() < consumed) {
    unconsumed_bytes_ -= cost_of(unconsumed_.front());
    unconsumed_.pop_front();
    moved_ = true;
  }
}

void PeerLane::accept_data(uint64_t sequence, Message frame) {
  const bool own = peer_ == links_.framer_.self;
  if (sequence < received_ || (!own && sequence > consumed_ + kWindowFrames + 1)) {
    return;
  }
  if (sequence > received_) {
    early_.emplace(sequence, std::move(frame));
    return;
  }
  moved_ = moved_ || unconsumed_.empty();
  while (frame) {
    inbox_.push_back(std::move(frame));
    if (!std::exchange(is_in_line_, true)) links_.in_line_[static_cast<size_t>(lane_)].push_back(this);
    auto next = early_.extract(++received_);
    frame = next ? std::move(next.mapped()) : nullptr;
  }
}

std::optional<std::string_view> PeerLane::peek() {
  while (!inbox_.empty() && !assembly_complete_) {
    const bool last = header_of(*inbox_.front()).kind == FrameKind::kData;
    if (last && assembled_.empty()) {
      return payload_of(inbox_.front());
    }
    if (assembled_.size() < kMaxPayloadBytes) {  // A longer one is cut short, and so fails its own checks.
      assembled_ += payload_of(inbox_.front());
    }
    assembly_complete_ = last;
    if (!last) {
      consume_frame();
    }
  }
  return assembly_complete_ ? std::optional<std::string_view>(assembled_) : std::nullopt;
}

void PeerLane::pop() {
  std::string().swap(assembled_);
  assembly_complete_ = false;
  consume_frame();
}

void PeerLane::consume_frame() {
  uncredited_bytes_ += cost_of(inbox_.front());
  inbox_.pop_front();
  ++consumed_;
  if (uncredited_bytes_ >= window_bytes() / 4) {
    signal(FrameKind::kCredit);
  }
}

void PeerLane::probe() {
  if (!probing_) {
    silent_us_ = 0;
  }
  probing_ = true;
  quiet_us_ = 0;
  signal(FrameKind::kProbe, sent_);
}

void PeerLane::tick(uint64_t now_us) {
  // Time in which this member did not run is not held against its peer.
  const uint64_t interval_us = links_.tuning_.probe_after_us;
  const uint64_t passed_us = ticked_us_ == 0 ? 0 : std::min(now_us - ticked_us_, 2 * interval_us);
  ticked_us_ = now_us;
  if (travelling_bytes_ > 0) {
    travelled_us_ += passed_us;
  } else {
    lag_us_ -= std::min(lag_us_, passed_us);
  }
  const bool waiting = !unconsumed_.empty() || (awaited_ && inbox_.empty());
  if (moved_ || !waiting || peer_ == links_.framer_.self) {
    moved_ = probing_ = false;
    quiet_us_ = 0;
    return;
  }
  quiet_us_ += passed_us;
  silent_us_ += passed_us;
  // A link with nothing to send again only wants a sign of life, which is in no hurry.
  const uint64_t due_us = unconsumed_.empty() ? kMostQuietIntervals * interval_us
                          : probing_          ? 0
                                              : links_.reply_us_;
  if (quiet_us_ >= std::max(due_us, interval_us)) {
    probe();
  }
}

PeerLane& Links::to(MemberId peer, Lane lane) {
  return lanes_[static_cast<size_t>(lane)].try_emplace(peer, *this, peer, lane).first->second;
}

PeerLane* Links::ready(Lane lane) {
  for (auto& line = in_line_[static_cast<size_t>(lane)]; !line.empty(); line.pop_front()) {
    if (line.front()->peek()) return line.front();
    line.front()->is_in_line_ = false;
  }
  return nullptr;
}

bool Links::accept(MemberId from, const FrameHeader& header, const Message& frame) {
  if (dropped_.contains(from)) {
    return false;
  }
  if (header.epoch() != epoch_) {
    return false;
  }
  PeerLane& link = to(from, header.lane);
  const uint64_t received = link.received_;
  link.accept(header, frame);
  // On a crowded connection, the answer to a probe waits behind another lane's data.
  for (auto& lane : lanes_) {
    if (const auto other = lane.find(from); other != lane.end() && link.received_ > received) {
      other->second.silent_us_ = 0;
    }
  }
  return true;
}

void Links::reset(MemberId peer) {
  for (auto& lane : lanes_) {
    if (const auto found = lane.find(peer); found != lane.end() && !found->second.unconsumed_.empty()) {
      found->second.quiet_us_ = std::max(reply_us_, kMostQuietIntervals * tuning_.probe_after_us);
    }
  }
}

void Links::drop(MemberId peer) {
  dropped_.insert(peer);
  for (size_t lane = 0; lane < kLanes; ++lane) {
    std::erase_if(in_line_[lane], [&](const PeerLane* link) { return link->peer_ == peer; });
    lanes_[lane].erase(peer);
  }
}

void Links::tick(uint64_t now_us) {
  if (now_us < next_tick_us_) {
    return;
  }
  next_tick_us_ = now_us + tuning_.probe_after_us / 4;
  for (auto& lane : lanes_) {
    for (auto& [peer, link] : lane) {
      link.tick(now_us);
    }
  }
}

std::vector<MemberId> Links::crawling_peers() const {
  std::vector<MemberId> peers;
  for (const auto& [peer, link] : lanes_[static_cast<size_t>(Lane::kLevels)]) {
    if (link.lag_us_ >= tuning_.suspect_after_us) peers.push_back(peer);
  }
  return peers;
}

void Links::add_suspects(std::vector<MemberId>& suspects) const {
  for (const auto& lane : lanes_) {
    for (const auto& [peer, link] : lane) {
      if (link.probing_ && link.silent_us_ >= tuning_.suspect_after_us) {
        suspects.push_back(peer);
      }
    }
  }
}

}  // namespace ringcheck::search

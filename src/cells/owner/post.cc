#include "cells/owner/post.h"

#include <algorithm>
#include <utility>

namespace ringcheck::cells {
namespace {

constexpr size_t kFullPerWindow = 9;  // An outlet of this part of a window goes at once, in about one frame.
// The last states of a band hold up the line, and each of their steps would wait its turn among all peers.
constexpr double kStragglerUrgency = 1'000;
constexpr size_t kMostWaitingWindows = 16;

}  // namespace

Post::Post(const search::MemberSetup& setup, search::Links& links, Books& books, Store& store)
    : keeps_(setup.has_log()),
      self_(setup.config.self),
      pace_(setup.config.tuning),
      window_bytes_(setup.config.tuning.window_bytes),
      links_(links),
      books_(books),
      store_(store) {}

Peer& Post::peer(MemberId id) {
  return peers_.try_emplace(id, id, books_.accounts[id], store_).first->second;
}

void Post::send(Peer& to, Parcel parcel, std::string_view head, std::string_view body) {
  const uint64_t weight = link_weight(self_, to.id);
  to.in_transit += weight;
  to.gifts_in_transit += parcel == Parcel::kGift ? weight : 0;
  sent_bytes_ += head.size() + body.size();
  lane_to(to).send(search::encode(wave_, parcel).append(head), body);
}

void Post::count_arrival(Peer& from, Wave wave, Parcel parcel) const {
  const uint64_t weight = link_weight(from.id, self_);
  from.in_transit -= weight;
  from.gifts_in_transit -= parcel == Parcel::kGift ? weight : 0;
  from.late_in_transit -= wave < wave_ ? weight : 0;
}

void Post::begin_wave(Wave wave) {
  for (Peer* peer : std::exchange(waiting_, {})) send_outlet(*peer);
  for (auto& [id, peer] : peers_) peer.late_in_transit = peer.in_transit;
  wave_ = wave;
}

void Post::send_outlet(Peer& to) {
  send(to, Parcel::kStates, search::encode(to.unsent), to.outlet.bytes());
  empty_outlet(to);
}

void Post::empty_outlet(Peer& peer) {
  if (keeps_) peer.kept.add(peer.outlet.bytes(), peer.unsent.count);
  peer.unsent = {};
  peer.outlet = shard::RecordWriter(store_.words);
}

// Messages are paced, and the outlet that has waited most, by its bytes and its age, goes first. A member
// that is short of work hurries, since others then tend to be.
bool Post::flush(uint64_t now_us, uint64_t backlog_us, uint32_t own_band) {
  now_us_ = now_us;
  const uint64_t gap_us =
      std::clamp(backlog_us / std::max<size_t>(waiting_.size(), 1), pace_.idle_gap_us, pace_.busy_gap_us);
  const bool is_due = now_us - sent_us_ >= gap_us;
  Peer* best = nullptr;
  double most_urgency = 0;
  size_t waiting_bytes = 0;
  for (Peer* peer : waiting_) {
    const size_t bytes = peer->outlet.bytes().size();
    if (bytes >= window_bytes_ / kFullPerWindow && !lane_to(*peer).blocked()) {
      send_outlet(*peer);
      continue;
    }
    waiting_bytes += bytes;
    const auto age_us = static_cast<double>(now_us - peer->since_us + 1);
    const double urgency =
        static_cast<double>(bytes) * age_us * age_us * (peer->least_band < own_band ? kStragglerUrgency : 1);
    if (is_due && urgency > most_urgency && !lane_to(*peer).blocked()) {
      best = peer;
      most_urgency = urgency;
    }
  }
  is_backed_up_ = waiting_bytes > kMostWaitingWindows * window_bytes_;
  if (best != nullptr) {
    send_outlet(*best);
    sent_us_ = now_us;
  }
  std::erase_if(waiting_, [](const Peer* peer) { return peer->unsent.count == 0; });
  return !waiting_.empty() && (!is_due || best != nullptr);
}

void Post::lose(Peer& peer) {
  peer.is_lost = true;
  empty_outlet(peer);
  std::erase(waiting_, &peer);
  links_.drop(peer.id);
}

bool Post::stop_keeping() {
  if (!std::exchange(keeps_, false)) return false;
  for (auto& [id, peer] : peers_) {
    if (peer.is_lost) continue;
    for (Pile* pile : peer.copies()) pile->clear();
  }
  return true;
}

void Post::describe(Report& report) const {
  report.sent_bytes = sent_bytes_;
  for (const auto& [id, peer] : peers_) {
    report.in_transit += peer.is_lost ? 0 : peer.in_transit;
    report.gifts_in_transit += peer.is_lost ? 0 : peer.gifts_in_transit;
    report.late_in_transit += peer.is_lost ? 0 : peer.late_in_transit;
    report.unfound += peer.is_lost ? peer.account.out.cells.total().count : 0;
    report.refound += peer.is_lost ? peer.account.in.cells.total().count : 0;
    report.sent_states += peer.account.out.successors.total().count;
    report.moved_states += peer.account.out.cells.total().count;
  }
}

}  // namespace ringcheck::cells

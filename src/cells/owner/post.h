// The states that a member sends to the others. They wait in an outlet for each peer, since a message costs
// as much as a thousand states. On a worker a copy is kept, which is all that the peer's loss needs. Not
// thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "cells/common/messages.h"
#include "cells/owner/pile.h"
#include "search/links/links.h"
#include "shard/encoding/record_stream.h"

namespace ringcheck::cells {

struct Peer {
  Peer(MemberId id, Account& account, Store& store)
      : id(id), account(account), outlet(store.words), kept(store), vouched(store), trusted(store) {}

  // In the order of Block::Role.
  std::array<Pile*, 3> copies() { return {&kept, &vouched, &trusted}; }

  const MemberId id;
  Account& account;
  bool is_lost = id == kNobody;
  uint64_t in_transit = 0;  // These three are as in Report.
  uint64_t late_in_transit = 0;
  uint64_t gifts_in_transit = 0;

  shard::RecordWriter outlet;
  Tally unsent;
  uint64_t since_us = 0;  // When the first of those came.
  uint32_t least_band = 0;

  Pile kept;     // All that it was sent or given to expand, but for the outlet.
  Pile vouched;  // All that it was given as done.
  Pile trusted;  // All that it gave as done.
};

class Post {
 public:
  Post(const search::MemberSetup& setup, search::Links& links, Books& books, Store& store);

  // The reference lasts as long as this object.
  Peer& peer(MemberId id);
  std::map<MemberId, Peer>& peers() { return peers_; }

  void add(Peer& to, const shard::Probe& probe, uint32_t band) {
    const Tally tally = probe.fingerprint.tally(probe.progress);
    to.account.out.successors.of_band[band] += tally;
    if (to.is_lost) [[unlikely]] {
      return to.kept.add(probe.record);
    }
    if (to.unsent.count == 0) {
      to.since_us = now_us_;
      to.least_band = band;
      waiting_.push_back(&to);
    }
    to.least_band = std::min(to.least_band, band);
    to.outlet.add(probe.record);
    to.unsent += tally;
  }
  void send(Peer& to, Parcel parcel, std::string_view head = {}, std::string_view body = {});
  // Sends all outlets. Whatever it sends from then on is of that wave.
  void begin_wave(Wave wave);
  Wave wave() const { return wave_; }
  // Sends the outlets that are due. True if it should be called again at once.
  bool flush(uint64_t now_us, uint64_t backlog_us, uint32_t own_band);
  void count_arrival(Peer& from, Wave wave, Parcel parcel) const;
  void lose(Peer& peer);

  bool is_blocked(const Peer& peer) { return lane_to(peer).blocked(); }
  bool is_empty() const { return waiting_.empty(); }
  // As of the last flush, so much is waiting for peers that take nothing that no more should be made.
  bool is_backed_up() const { return is_backed_up_; }
  void describe(Report& report) const;

  bool keeps() const { return keeps_; }
  // Frees the copies, and makes no more. False if it has already.
  bool stop_keeping();

 private:
  search::PeerLane& lane_to(const Peer& peer) { return links_.to(peer.id, search::Lane::kLevels); }
  void send_outlet(Peer& to);
  void empty_outlet(Peer& peer);

  bool keeps_;
  const MemberId self_;
  const Pace pace_;
  const size_t window_bytes_;
  search::Links& links_;
  Books& books_;
  Store& store_;
  std::map<MemberId, Peer> peers_;
  std::vector<Peer*> waiting_;  // Those whose outlets have states.
  Wave wave_;
  uint64_t now_us_ = 0;
  uint64_t sent_us_ = 0;
  uint64_t sent_bytes_ = 0;
  bool is_backed_up_ = false;
};

}  // namespace ringcheck::cells

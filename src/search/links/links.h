// Ordered, exactly-once streams of payloads between the members of one epoch, over a network that promises
// nothing.
//
// A sender keeps each frame until the receiver has used it, and has at most a window of them out, which
// bounds the memory of both. A link that waits too long probes its peer, and sends again what the answer
// shows to be missing. Time-outs do nothing else, except to name suspects.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "search/assignment.h"
#include "search/links/frame.h"

namespace ringcheck::search {

// A link that awaits a payload asks for a sign of life after so many times SearchTuning::probe_after_us.
inline constexpr uint64_t kMostQuietIntervals = 5;

class Links;

// Both directions of one lane to one peer, which may be this member itself.
class PeerLane {
 public:
  PeerLane(Links& links, MemberId peer, Lane lane) : links_(links), peer_(peer), lane_(lane) {}

  MemberId peer() const { return peer_; }

  // Queues the payload `head` + `body`, of any size. The caller bounds the queue, by waiting while blocked().
  void send(std::string_view head, std::string_view body = {});
  bool blocked() const { return !unsent_.empty(); }

  // The next payload. It stays valid, and keeps its credit from the sender, until pop().
  std::optional<std::string_view> peek();
  void pop();

  size_t window_bytes() const;

  // While a payload is awaited, a silent peer is probed and then suspected.
  void await(bool awaited) { awaited_ = awaited; }

 private:
  friend class Links;

  size_t cost_of(const Message& frame) const;
  void accept(const FrameHeader& header, Message frame);
  void accept_data(uint64_t sequence, Message frame);
  void take_receipt(uint64_t received);
  void take_credit(uint64_t consumed);
  void consume_frame();
  void transmit();
  FrameHeader stamp(FrameKind kind, uint64_t sequence);
  void signal(FrameKind kind, uint64_t sequence = 0);
  void probe();
  void tick(uint64_t now_us);

  Links& links_;
  MemberId peer_;
  Lane lane_;

  std::deque<std::string> unsent_;
  std::deque<Message> unconsumed_;
  size_t unconsumed_bytes_ = 0;
  uint64_t sent_ = 0;
  uint64_t arrived_ = 0;         // As far as the peer has told.
  size_t travelling_bytes_ = 0;  // Of the others.
  uint64_t travelled_us_ = 0;    // Since it last told of any.
  uint64_t lag_us_ = 0;          // How far their arrivals have lately fallen behind the least speed.

  std::map<uint64_t, Message> early_;  // Frames that overtook another.
  std::deque<Message> inbox_;
  bool is_in_line_ = false;

  std::string assembled_;  // The fragments so far of the next payload.
  bool assembly_complete_ = false;
  uint64_t received_ = 0;
  uint64_t consumed_ = 0;
  size_t uncredited_bytes_ = 0;

  bool awaited_ = false;
  bool moved_ = false;      // Since the last tick, what this link waits for has begun to come.
  uint64_t quiet_us_ = 0;   // Since it last moved or probed.
  uint64_t silent_us_ = 0;  // Since the first probe that is still unanswered.
  bool probing_ = false;
  uint64_t ticked_us_ = 0;
};

class Links {
 public:
  Links(Epoch epoch, Framer framer, MemberNetwork& network, const SearchTuning& tuning)
      : epoch_(epoch), framer_(framer), network_(network), tuning_(tuning) {}
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;

  Epoch epoch() const { return epoch_; }

  // The reference lasts as long as this object.
  PeerLane& to(MemberId peer, Lane lane);
  // Of the links of the lane that have a payload waiting, the one that has waited longest, or null.
  PeerLane* ready(Lane lane);

  // False, and nothing happens, if the frame belongs to another epoch.
  bool accept(MemberId from, const FrameHeader& header, const Message& frame);
  void reset(MemberId peer);
  // Forgets all that is on its way to or from the peer, and takes no more from it. Its lanes are gone.
  void drop(MemberId peer);
  // A peer's own frames confirm those that it was sent, and come about so often. No link probes sooner.
  // It is cut to so many times SearchTuning::probe_after_us.
  void expect_replies_within(uint64_t reply_us, uint64_t most_intervals = kMostQuietIntervals) {
    reply_us_ = std::min(reply_us, most_intervals * tuning_.probe_after_us);
  }
  void tick(uint64_t now_us);
  void add_suspects(std::vector<MemberId>& suspects) const;
  // Those to which frames have kept arriving, but far too slowly. One that is busy or paused is not among
  // them.
  std::vector<MemberId> crawling_peers() const;
  // A peer that is waited for has gone on to a newer epoch, and will do no more in this one.
  bool deserted() const { return deserted_; }

 private:
  friend class PeerLane;

  Epoch epoch_;
  Framer framer_;
  MemberNetwork& network_;
  SearchTuning tuning_;
  std::array<std::map<MemberId, PeerLane>, kLanes> lanes_;
  std::array<std::deque<PeerLane*>, kLanes> in_line_;  // Each link that has a frame waiting, and some more.
  std::set<MemberId> dropped_;
  uint64_t reply_us_ = 0;
  uint64_t next_tick_us_ = 0;
  bool deserted_ = false;
};

}  // namespace ringcheck::search

// One member's part in walking back from a violation to the initial state, for one epoch.
//
// The walk hops from waypoint to waypoint. The members find the states of the last waypoint that are nearest
// to the trail's state, and the leader runs a beam search from them. If that finds no hop, they try again
// with a wider beam, and with a guide that each has taught by the same random runs. When the widest fails,
// the rest of the walk uses waypoints that are closer together. In the end it is exact: every level is a
// waypoint, and every state of it is tried.
//
// So each hop follows from the variant alone. A waypoint that the group lacks, wholly or in part, is made
// again by rewinding the ordinary search, which costs time and changes nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/common/statistics.h"
#include "search/log/share.h"
#include "search/plan/epoch_view.h"
#include "search/rounds/exchange.h"
#include "search/trace/beam.h"
#include "shard/encoding/record_stream.h"

namespace ringcheck::search {

class Tracer {
 public:
  // The share must have reached the waypoint before the trail.
  Tracer(const EpochView& epoch, EpochEnd& end, Exchange& exchange, const Ledger& ledger, Share& share,
         Trail& trail, GroupProgress& progress);

  // Returns true if it did anything. Not to be called once the epoch has ended or the trail is complete.
  bool work();

 private:
  // The rounds of one try. An exact hop takes only the first.
  enum class Round : uint8_t {
    kScan,    // Each member finds its own nearest states, and tells only their distances,
    kDraw,    // and where too many tie, all draw one of them,
    kCount,   // and count those up to it, as in quickselect,
    kGather,  // so that it need send only those that are among the group's nearest.
    kHop,
  };

  void begin_hop();
  void begin_try(uint32_t width);
  // These do a little of a round's work, and return false once it is all done.
  bool run_beam();
  bool scan();
  bool open_next_run();
  void scan_states(std::span<const uint64_t> states);

  void close_scan(const RoundReport& all);
  void draw_or_gather();
  void close_draw(const RoundReport& all);
  void close_count(const RoundReport& all);
  void close_gather(const RoundReport& all);
  void close_hop(const RoundReport& all);

  const EpochView& epoch_;
  EpochEnd& end_;
  Exchange& exchange_;
  const Ledger& ledger_;
  Share& share_;
  Trail& trail_;
  GroupProgress& progress_;

  uint32_t width_ = 0;
  Round round_ = Round::kScan;
  RoundReport report_;
  std::optional<Guide> guide_;
  std::vector<uint64_t> run_starts_;  // What the guide learns from if this try fails.
  std::optional<Nearest> nearest_;
  std::optional<Beam> beam_;

  uint64_t kept_ = 0;  // By the whole group, among which are its `width_` nearest.
  Candidate sure_;     // All up to this one are among those.
  Candidate pivot_;
  uint64_t draws_ = 0;

  // What the scan has yet to read, of this member's part of the waypoint.
  size_t opened_partitions_ = 0;
  std::vector<size_t> places_;
  std::vector<std::string> runs_;
  std::optional<shard::RecordReader> reader_;  // Of the last run.
};

}  // namespace ringcheck::search

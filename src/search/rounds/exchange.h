// The rounds of one epoch. In a round the members send each other batches and merge their reports.
//
// A member's last message to each neighbour carries its report, and the count and checksum of all that it
// sent there in the round. A round is closed for a member once it has that message from every neighbour, and
// what arrived agrees with it. So a barrier costs no messages beyond one for each neighbour, and no round
// trip. A neighbour can be one round ahead; its messages wait in the link, and hold back its credit.
//
// Only answers to claims can follow a last message. A member also waits for all that it is owed.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/links/grid.h"
#include "search/links/links.h"
#include "search/rounds/round_report.h"
#include "shard/shard.h"

namespace ringcheck::search {

class Exchange {
 public:
  // `members` must outlast it.
  Exchange(Links& links, std::span<const MemberId> members, uint32_t self, size_t state_words);
  ~Exchange();
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;

  // Before the first round, and between any two. All members must give the same grid.
  void arrange(const Grid& grid);
  const Grid& grid() const { return grid_; }

  // For Shard::set_routes(), from the member that owns each partition.
  std::vector<Route> routes(std::span<const uint32_t> owners) const;

  // Whether more states may be expanded now. What has arrived comes first: a member that left it waiting
  // would hold the others to its own pace at every moment, and not only over the whole level.
  bool may_expand() const;

  // Gives this member's report, once it has expanded all that it will in this round.
  void finish(RoundReport report);
  bool finished() const { return stage_ != Stage::kExpanding; }

  // Moves batches between the links and the shard, which is null in a round that has none. Returns true if it
  // did anything.
  bool pump(Shard* shard);

  // Whether take_result() would close the round.
  bool complete() const;
  // The merge of all members' reports, once the round is closed. The next round then begins.
  std::optional<RoundReport> take_result();

  // A peer sent something malformed, or what arrived is not what was sent. No more rounds will close.
  bool broken() const { return broken_; }
  uint64_t closed_rounds() const { return round_; }

  // Puts kPause in every later report of this member.
  void ask_pause() { pause_ = true; }

 private:
  enum class Stage : uint8_t { kExpanding, kTellingRelays, kRelaying, kHearingColumn };

  // Both directions of the link to one neighbour, in the open round.
  struct Stream {
    PeerLane* link = nullptr;
    bool heard_last = false;
    bool sent_last = false;
    Tally heard;  // Records and claims, and the sum of their batches' checksums.
    Tally sent;
    size_t unanswered = 0;             // The batches of claims that this member has sent.
    size_t owed = 0;                   // Those that it has taken, and has sent no answer to.
    std::vector<std::string> answers;  // Those that wait for a message to ride on.
  };
  using Streams = std::vector<Stream*>;

  void begin_round();
  bool hear(const Streams& from, Shard* shard, RoundReport& reports);
  bool take(Stream& stream, std::string_view payload, Shard* shard, RoundReport& reports);
  void gather_answers(Stream& stream, Shard* shard);
  static bool are_answers_due(const Stream& stream);
  void send_batches(Shard* shard);
  void end(const Streams& to, Shard* shard, const RoundReport& report);
  void send(Stream& stream, const Batch& batch, std::string_view report);
  Route peer_of(const Stream& stream) const { return &stream - streams_.data(); }
  static bool all_ended(const Streams& streams);
  static bool any_blocked(const Streams& streams);

  Links& links_;
  std::span<const MemberId> members_;
  uint32_t self_;
  size_t state_words_;
  Grid grid_{0, 0};
  std::vector<Stream> streams_;  // By member.
  Streams relays_;
  Streams feeders_;
  Streams row_streams_;  // Those two together,
  Streams column_streams_;
  Streams neighbours_;  // and with the column.

  uint64_t round_ = 0;
  Stage stage_ = Stage::kExpanding;
  RoundReport own_;
  RoundReport row_;      // Of this member and its feeders.
  RoundReport column_;   // Of everybody else.
  bool behind_ = false;  // The last pump() left batches that it could have taken.
  bool pause_ = false;
  bool broken_ = false;
};

}  // namespace ringcheck::search

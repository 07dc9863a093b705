// The leader's part in a search by stretches. It deals them out, sees them closed and final, and decides when
// a new epoch must deal again. It lasts for as long as its member leads. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "search/common/setup.h"
#include "search/links/links.h"
#include "stretch/dealer/portions.h"
#include "stretch/dealer/safekeeping.h"
#include "stretch/dealer/spread.h"

namespace ringcheck::stretch {

class Dealer {
 public:
  enum class Course : uint8_t { kNeedsEpoch, kTakingStock, kDealing, kEnded, kNeedsLevels };

  explicit Dealer(const search::MemberSetup& setup);

  void assign(const Assignment& assignment);
  // These may have stretches from an earlier dealer.
  void await(const std::vector<MemberId>& members);
  // Begins an epoch.
  void begin();
  void take(MemberId from, const Report& report);
  // True if it sent anything.
  bool work(search::Links& links);
  void deal_again(const std::string& why);

  Course course() const { return course_; }
  const SearchOutcome& outcome() const { return outcome_; }  // Once it has ended.
  // Of the final stretches.
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const;
  // Fills in what speaks for the whole job.
  void describe(MemberStatus& status) const;
  std::string take_note() { return std::exchange(note_, {}); }

 private:
  bool is_in_epoch() const { return course_ == Course::kTakingStock || course_ == Course::kDealing; }
  bool needs(MemberId member) const;
  uint64_t patience_us() const;
  void take_stock(MemberId from, const Stock& stock);
  void note_milestone(const std::optional<Milestone>& milestone);
  void deal_afresh(const std::string& why);  // With nothing but checkpoints.
  void start_sweep();
  bool must_load() const;
  void grant_leftovers();
  void end(SearchOutcome outcome);
  void suffer(const Setback& setback, MemberId from = 0);
  bool can_make_room(MemberId member);
  void watch(uint64_t now_us);
  void advance(uint64_t now_us);
  void grant(const Portion& portion);
  void deal();
  bool is_too_wide() const;
  bool are_most_idle() const;
  bool is_large() const;
  bool is_slow(const Hand& hand) const;
  bool is_suspended() const;
  void measure_spread(uint64_t passed_us);
  void forecast(MemberStatus& status) const;

  const search::MemberSetup& setup_;
  const SearchTuning& tuning_;
  Course course_ = Course::kNeedsEpoch;
  SearchOutcome outcome_;
  Hands hands_;
  std::set<MemberId> departed_;  // In this epoch.
  bool suspends_ = false;
  bool is_fleet_calm_ = true;  // It has lately lost no worker for good.
  bool has_news_ = false;
  Portions portions_;
  Sweep sweep_;
  std::multimap<uint64_t, std::pair<MemberId, Leftover>>
      leftovers_;               // By where they begin, until granted or dropped.
  bool had_leftovers_ = false;  // In this epoch.
  uint64_t based_line_ = 0;     // Of the furthest base that a member has reported in this epoch.
  std::unique_ptr<Safekeeping> safekeeping_;
  std::optional<Milestone> milestone_;  // The furthest of this epoch.
  std::string note_;

  uint64_t watched_us_;
  uint64_t elapsed_us_ = 0;
  uint64_t standstill_us_ = 0;  // Since a stretch last became final.
  uint64_t crawled_us_ = 0;     // Of that, while the first one's owner was slow.
  uint32_t stalls_ = 0;         // Since the furthest line was reached.
  uint64_t expanded_ = 0;       // Since `watched_us_`.
  uint64_t found_ = 0;          // Likewise.
  Spread spread_;
  double states_per_second_ = 0;
  uint64_t furthest_line_ = 0;
  search::History history_;
};

}  // namespace ringcheck::stretch

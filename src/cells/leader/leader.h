// The leader of a search by cells. It has the bands surveyed and deals their cells out, pairs members that
// are short of work with those that have plenty, spreads the news of moves, finds heirs for the cells of the
// lost, and calls the audit when all seem idle. A mistake in any of that costs time, and never gives `safe`:
// see common/books.h. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cells/leader/bases.h"
#include "cells/leader/ranges.h"
#include "cells/leader/spread.h"
#include "search/links/links.h"

namespace ringcheck::cells {

class Leader {
 public:
  enum class Course : uint8_t {
    kNeedsEpoch,  // Call begin() with the links of a new one, in which the search starts afresh.
    kSurveying,
    kRestoring,
    kTakingStock,  // Of the search of an earlier leader.
    kSearching,
    kFencing,    // It waits for all to say what they know of the cells of the lost.
    kAuditing,   // All are idle, so the audit must pass.
    kEndingLap,  // It waits for the next base to be secure.
    kEnded,
    kNeedsRoom,    // A member is out of memory, and the group may get more.
    kNeedsLevels,  // It will get none.
  };

  explicit Leader(const search::MemberSetup& setup);

  void assign(const Assignment& assignment);
  void begin(search::Links& links);
  // In place of that, with the links of an epoch in which this member has started.
  void take_over(search::Links& links);
  void start_afresh(const std::string& why);
  void take(MemberId from, Report report);
  // True if it should be called again at once.
  bool work();

  Course course() const { return course_; }
  bool is_in_epoch() const { return course_ >= Course::kSurveying && course_ <= Course::kEndingLap; }
  const SearchOutcome& outcome() const { return outcome_; }  // Once it has ended.
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const;
  void describe(MemberStatus& status) const;
  std::string take_note() { return std::exchange(note_, {}); }

 private:
  struct Hand {
    bool has_started() const { return started_at > 0; }
    bool has_answered() const { return report.orders > 0; }
    bool shows_backlog() const { return has_started() && report.orders >= resumed_at; }
    bool has_obeyed() const { return report.orders >= awaited_order; }

    Report report;  // The latest.
    std::vector<Label> labels;
    bool is_leaving = false;
    bool is_restoring = false;  // It has a part in this epoch's restore.
    bool is_saving = false;
    bool has_told_stock = false;
    uint64_t ordered_cut = 0;  // The last that it was to save,
    uint64_t saved_at = 0;     // and the order for that.
    uint64_t orders = 0;
    uint64_t awaited_order = 0;  // The last that it must answer.
    uint64_t started_at = 0;     // The order with which it did.
    uint64_t resumed_at = 0;     // Before this order, its reports do not show its backlog.
    uint64_t dealt_at = 0;       // The order with its last range.
    uint64_t heard_us = 0;
    uint64_t called_us = 0;        // When it was asked for a sign of life, if it has given none.
    uint64_t asked = 0;            // Its Report::answers once the last gift that was ordered for it has come.
    uint64_t relieved_us = 0;      // When it last had to give for room.
    uint64_t offered_ahead = 0;    // It had so many when it was last to give some. It may be unable to.
    MemberId giver = 0;            // While the last such order is unanswered.
    std::optional<uint32_t> band;  // That it is surveying,
    uint64_t band_us = 0;          // and since when.
    uint64_t audited_at = 0;       // The order that called the audit in hand, if it has a part in that.
    std::optional<Statement> statement;
  };

  // Over all bands.
  static constexpr size_t kMembersOfAFreeLeader =
      200;  // It then takes no cells, since a split would stall it.

  // Of the members that are present.
  struct Totals {
    uint64_t found = 0;
    uint64_t expanded = 0;
    uint64_t waiting = 0;
    uint64_t measured = 0;
    uint64_t progress = 0;
    size_t lost = 0;  // Members, whose figures have gone from these.
    uint64_t searching_us = 0;
    uint64_t scouting_us = 0;
    uint64_t expanding_us = 0;
    uint64_t backlog_us = 0;
    uint64_t memory_bytes = 0;
    uint32_t least_band = kMostBands;
    double mean_fill = 0;
    uint32_t pinned_bands = 0;
    bool is_short_of_memory = false;
    bool has_many_copies = false;
    bool has_full_disk = false;
    bool has_debts = false;
    uint32_t retired_bands = 0;
  };

  // The images of one cut that members have.
  struct Cut {
    uint64_t id = 0;
    std::map<MemberId, std::pair<MemberId, Label>> offers;  // By author, with the holder.
    Lap lap;
    std::map<PieceName, Tally> pieces;
    uint64_t states = 0;
    uint64_t searching_us = 0;
    bool is_whole = false;
  };

  struct Saving {
    enum Stage : uint8_t { kNone, kWriting, kSyncing };

    Stage stage = kNone;
    bool is_held = false;
    bool is_current = false;  // Nothing has changed since the last cut.
    bool is_whole = false;    // That cut is.
    bool is_owed = false;     // Leavers have images.
    bool has_late_offer = false;
    uint64_t cut = 0;
    uint64_t since_us = 0;      // When the last cut began,
    uint64_t taken_us = 0;      // and the longest that a member wrote for it.
    uint64_t searching_us = 0;  // That the last whole one has.
    uint64_t restored_states = 0;
    uint32_t refusals = 0;  // So many cuts in a row have lacked the image of a member that is present.
  };

  // What it has tried since the last lap ended.
  struct Shortage {
    shard::Progress line = 0;
    bool has_gone_back = false;
    bool has_shed = false;
    std::map<MemberId, std::vector<PieceName>> spares;  // To be dropped as the next epoch begins.
  };

  uint64_t news_gap_us() const;
  bool is_spared(MemberId member) const;  // It gets no cells, if others can take them.
  void spare_some(std::vector<MemberId>& members) const;
  static std::string letter_of(const Order& order) { return search::encode(Letter(order)); }
  void send(MemberId member, const std::string& letter, bool is_awaited);
  void order(MemberId member, const Order& order, bool is_awaited = true) {
    send(member, letter_of(order), is_awaited);
  }
  void tell_all(News news);
  void act();
  void regroup();
  void dismiss(MemberId member);
  void fence(std::vector<MemberId> lost);
  void meet(const std::vector<MemberId>& members);
  bool take_stock(MemberId from, const Report& report);
  void end_takeover();
  void survey();
  void deal();
  void begin_search();
  void admit_newcomers();
  void share_out_orphans(std::span<const MemberId> heirs);
  void find_heirs();
  bool has_all_obeyed() const;
  bool are_gifts_settled() const;
  bool is_quiet() const;
  void balance();
  void order_gift(MemberId giver, MemberId to, bool is_ahead = false);
  bool is_crowded(const Hand& hand) const;
  bool may_be_given(MemberId member, const Hand& hand) const;
  void relieve_crowded();
  void even_out_ahead();
  void call_audit(uint32_t line, bool ends_lap);
  bool has_all_statements() const;
  void judge_audit();
  void conclude(const Base& totals);
  void suffer(const search::Setback& setback);

  std::map<uint64_t, Cut> cuts_on_offer() const;
  Cut best_cut() const;
  Cut hoped_cut() const;
  uint64_t note_hope();  // Gives the id of that.
  bool is_hoped_for(const Hand& hand) const;
  void take_labels(Hand& hand, std::vector<Label> labels);
  bool restore();
  void end_restoring();
  bool is_checkpoint_worth_it() const;
  bool is_handing_over_cheaper() const;
  void dismiss_leavers();
  void hold(bool is_held);
  void make_cut();
  void seal_cut();
  void settle_cut();
  bool tend_checkpoints();

  bool is_suspended() const;
  bool is_released(MemberId leaver) const;
  void find_stragglers();
  bool is_straggler(MemberId member) const;
  uint32_t level() const;  // As in MemberStatus.
  void add_up();
  void forecast(uint64_t now_us);
  std::optional<StateRange> expected_states() const;
  bool proves_long() const;
  void note_waiting();
  // The entries of a base have been found, even before they are filed.
  uint64_t states() const {
    return lap_ ? lap_->base.below.count + std::max(totals_.found, lap_->base.entries.count) : totals_.found;
  }

  // These are in shortages.cc.
  void run_out_of_room(MemberId member, const std::string& why);
  bool can_do_without(MemberId member) const;
  bool spare_small(uint64_t usable_bytes);
  std::optional<std::vector<PieceName>> spares_of(MemberId member) const;  // As in Hello.

  // These are in laggards.cc.
  void find_poor_links();
  bool has_poor_link(MemberId member) const;
  bool is_benched(MemberId member) const;
  void leave_out_laggards();

  // These are in laps.cc.
  bool has_short_values() const;  // Of a long proof.
  bool has_short_ranges() const { return ranges_ && has_short_values(); }
  bool has_heard_all() const;
  bool awaits_base();
  void choose_lap();
  void enter_lap(const Lap& lap);
  std::vector<MemberId> stayers() const;  // Ascending.
  bool secure(const Base& base);
  bool has_last_copy(MemberId leaver) const;
  bool keep_base();
  bool has_ranges_to_deal() const;
  void deal_ranges();
  bool should_end_early() const;
  uint32_t soonest_horizon() const;
  void sweep();
  uint32_t least_band() const;
  void move_line(uint32_t line, uint64_t states);
  void end_lap(const Statement& total);
  void finish_lap();

  const search::MemberSetup& setup_;
  const Pace pace_;
  Assignment assignment_;
  bool has_new_assignment_ = false;
  Course course_ = Course::kNeedsEpoch;
  SearchOutcome outcome_;
  std::string note_;
  uint32_t recoveries_ = 0;
  uint32_t failed_checks_ = 0;
  uint32_t most_members_ = 0;
  bool distrusts_images_ = false;             // Since a failed check.
  uint64_t later_cut_ = 0;                    // For which it has started afresh.
  uint64_t whole_cut_ = 0;                    // The last that it has known to be.
  uint64_t hoped_cut_ = 0;                    // Likewise,
  uint64_t hoped_us_ = 0;                     // and since when.
  bool is_tight_ = false;                     // A member has run out of room.
  uint64_t earlier_states_ = 0;               // That the last epoch had found.
  shard::Progress furthest_line_ = 0;         // Of a base that may still be whole.
  std::optional<uint64_t> unsaved_since_us_;  // As Saving::since_us, between two laps.
  Shortage shortage_;
  std::set<MemberId> small_;
  std::map<MemberId, uint64_t> slow_since_;
  std::map<MemberId, uint64_t> poorly_linked_;  // And until when.
  std::set<MemberId> silent_;                   // It has left these out, and not heard from them since.
  std::map<MemberId, uint64_t> benched_;        // Slow ones, and until when.
  std::map<MemberId, uint64_t> unanswered_us_;  // How long each has ignored its greetings.
  uint32_t fruitless_dismissals_ = 0;           // Since the line last moved.
  uint64_t listened_us_ = 0;
  uint64_t watched_us_ = 0;            // When it last looked whether the group waits,
  uint64_t watched_searching_us_ = 0;  // and what the members had searched by then.
  Spread spread_;

  // The epoch.
  search::Links* links_ = nullptr;
  std::map<MemberId, Hand> hands_;
  std::set<MemberId> lost_;
  Bases bases_;
  bool have_bases_changed_ = false;
  bool is_base_secure_ = false;
  std::optional<Lap> lap_;
  std::optional<Ranges> ranges_;
  Hints hints_;
  Base next_base_;
  std::map<uint32_t, std::vector<Plot>> surveyed_;
  size_t first_members_ = 0;  // For so many the bands were divided.
  bool is_outgrown_ = false;  // The group has far more, and the search is young.
  uint32_t deals_ = 0;
  std::optional<Takeover> takeover_;
  std::set<MemberId> involved_;  // As in Stock.
  uint64_t least_version_ = 0;   // For an orphan.
  uint64_t begun_us_ = 0;        // The epoch, and then its search.
  Tree tree_;
  std::vector<Move> untold_;
  uint32_t line_ = 0;          // So many bands have passed an audit.
  uint32_t audited_line_ = 0;  // Of the audit in hand, or 0.
  bool audit_ends_lap_ = false;
  uint64_t below_line_ = 0;         // States of this lap.
  bool is_width_the_mean_ = false;  // The states of a value were last measured over all values so far.
  uint32_t horizon_ = kMostBands;
  uint32_t due_bands_ = kMostBands;
  uint64_t audited_us_ = 0;
  uint64_t short_us_ = 0;  // When memory last was.
  uint64_t most_memory_bytes_ = 0;
  Saving saving_;
  Wave wave_;
  Totals totals_;
  bool has_news_ = false;
  uint64_t now_us_ = 0;
  uint64_t acted_us_ = 0;
  uint64_t told_us_ = 0;
  uint64_t told_bytes_ = 0;
  uint64_t surveyed_us_ = 0;
  uint64_t longest_survey_us_ = 0;

  Totals measured_;
  uint64_t measured_us_ = 0;
  double states_per_second_ = 0;
  double progress_ = 0;  // The mean of the states that were expanded lately.
  double ahead_us_ = 0;
  bool is_long_ = false;
  uint32_t useful_members_ = 1;
};

}  // namespace ringcheck::cells

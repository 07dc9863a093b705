// The stretches of one epoch, in order, and the rule by which they end. No clock takes part.
//
// A stretch is *closed* once the one before is, and it has reported being dry after exactly the batches that
// the one before has made. Nothing can enter it any more. It is *final* once the one before is, and its audit
// gives the account on which it was closed. Whatever does not add up is thrown as a Setback. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "stretch/common/messages.h"

namespace ringcheck::stretch {

struct Dealt {
  Values values;
  MemberId owner = 0;
  Account account;
  bool is_closed = false;
  std::optional<Account> audit = std::nullopt;
};

class Sweep {
 public:
  // `holder` has the exits of `start`, unless its line is 0.
  explicit Sweep(Totals start = {}, MemberId holder = 0);

  // The next stretch, which ends before `high`.
  void deal(uint64_t high, MemberId owner);
  void take(MemberId from, const Report& report);
  // These give the stretch that is now closed, or final, if there is one.
  const Dealt* close_next();
  std::optional<Dealt> finalise_next();

  const Totals& totals() const { return totals_; }               // Of the final stretches.
  const std::deque<Dealt>& stretches() const { return dealt_; }  // The others.
  uint64_t frontier() const { return dealt_.empty() ? totals_.line : dealt_.back().values.high; }
  bool has_begun() const { return frontier() > first_line_; }
  bool is_all_closed() const { return closed_ == dealt_.size(); }
  bool has_ended() const;
  uint64_t found() const { return found_; }  // States, in final stretches or not.

  // The member that has the exits of the last final stretch, or 0.
  MemberId feeder() const { return feeder_; }
  MemberId last_owner() const { return dealt_.empty() ? feeder_ : dealt_.back().owner; }
  // Whether the epoch cannot end without this member.
  bool needs(MemberId member) const;

 private:
  void check_totals() const;
  Dealt& stretch_of(MemberId owner, uint64_t low);

  Totals totals_;
  MemberId feeder_;
  uint64_t first_line_;
  uint64_t found_;
  Flow entering_;  // The first stretch that is not closed.
  std::deque<Dealt> dealt_;
  size_t closed_ = 0;
};

}  // namespace ringcheck::stretch

// Decides which stretches' exits are saved as checkpoints, and has the newest one copied until three members
// that stay have it, in two domains. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "search/assignment.h"
#include "stretch/dealer/hands.h"

namespace ringcheck::stretch {

// Of those that are not silent, one that has the newest checkpoint, or 0 if none has any.
MemberId best_holder(const Hands& hands);

class Safekeeping {
 public:
  // If it `expects_loss`, the gaps begin at nothing and double, so that even a short epoch leaves a
  // checkpoint.
  Safekeeping(const SearchTuning& tuning, uint64_t now_us, bool expects_loss)
      : tuning_(tuning), expects_loss_(expects_loss), begun_us_(now_us), chosen_us_(now_us) {}

  // Whether the exits at `line` are to be saved. They are if `is_last` before a suspension.
  bool chooses(uint64_t line, bool is_last, uint64_t now_us);
  uint64_t chosen_line() const { return chosen_line_; }  // The latest.

  // Orders the copies that are missing.
  void tend(Hands& hands, uint64_t now_us);
  // Of the newest checkpoint that has all its copies.
  uint64_t secured_line() const { return secured_line_; }
  // Whether no checkpoint is on its way.
  bool is_at_rest(uint64_t now_us) const;

 private:
  uint64_t gap_us() const;
  void pick_keepers(const Hands& hands);

  const SearchTuning& tuning_;
  const bool expects_loss_;
  const uint64_t begun_us_;
  uint64_t chosen_line_ = 0;
  uint64_t chosen_us_;
  uint64_t newest_line_ = 0;
  uint64_t secured_line_ = 0;
  std::vector<MemberId> able_;
  std::vector<MemberId> keepers_;  // Those of them that are to have the newest.
  uint64_t next_order_us_ = 0;
};

}  // namespace ringcheck::stretch

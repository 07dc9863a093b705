// The stretches that one member has in one epoch, and their exits. The earliest that has work goes first,
// since all later ones wait for it.
//
// It throws a Setback, FailedCheck or std::bad_alloc, and is then fit only to be destroyed. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "stretch/owner/courier.h"
#include "stretch/owner/scout.h"
#include "stretch/owner/stretch.h"

namespace ringcheck::stretch {

// What a member has done in its life. No answer depends on it.
struct Effort {
  uint64_t stretches = 0;
  uint64_t searching_us = 0;
  uint64_t scouting_us = 0;
  bool is_large = false;  // As the dealer has said.
};

class Holdings {
 public:
  Holdings(const search::MemberSetup& setup, search::Links& links, Vault& vault, Effort& effort);

  void obey(const Hello& /*hello*/) {}
  void obey(const Grant& grant);
  void obey(const Next& next);
  void obey(const Close& close);
  void obey(const Save& save);
  void obey(const Copy& copy) { courier_.copy_to(copy.keeper); }

  // One slice. True if it did anything.
  bool work();

  bool is_idle() const;
  bool has_news() const;
  // Fills in all that concerns stretches, which is then no longer news.
  void report(Report& report);
  uint64_t report_gap_us() const { return report_gap_us_; }
  uint64_t grants() const { return grants_; }
  uint64_t memory_bytes() const { return arena_.used_bytes(); }

 private:
  struct Loading {
    RecordPlace place;
    Flow whole;
  };

  struct Open {
    Open(Values values, Steps& steps, shard::Arena& arena, Outlet& outlet)
        : stretch(values, steps, arena, outlet), outlet(outlet) {}

    bool has_work() const { return stretch.has_work() || needs_seeds || checkpoint.has_value(); }
    Account account() const;

    Stretch stretch;
    Outlet& outlet;
    std::optional<Grant> grant;  // Its first entries may overtake that.
    bool needs_seeds = false;
    std::optional<Loading> checkpoint;  // Until that is loaded.
    uint64_t sealed_us = 0;
    Account reported;
  };

  Open& open_at(Values values);
  Outlet& outlet_at(uint64_t line);
  bool yields() const;
  bool take_entries();
  void load_checkpoint(Open& open, Loading& loading);
  void scout_for(Open& open);
  bool search();
  bool pass_exits_on();

  const search::MemberSetup& setup_;
  search::Links& links_;
  Vault& vault_;
  Effort& effort_;
  shard::Arena arena_;
  Steps steps_;
  Scout scout_;
  std::map<uint64_t, Outlet> outlets_;  // By the line at which their stretches end.
  std::map<uint64_t, Open> open_;
  Courier courier_;
  Open* current_ = nullptr;  // The last to take steps. It is valid while they are midway.
  uint64_t closed_below_ = 0;
  uint64_t grants_ = 0;
  uint64_t report_gap_us_ = 0;
  uint64_t busy_us_ = 0;
  bool was_paused_ = false;  // Since it last closed a stretch.
  std::vector<Account> audits_;
  std::vector<uint8_t> reported_coverage_;
};

}  // namespace ringcheck::stretch

// The stretches that one member has, and their exits. The earliest that has work goes first, since all later
// ones wait for it.
//
// They outlast epochs. A stretch holds only reachable states, whoever sent them, so in a new epoch it is one
// that has very good seeds: it takes all its entries again, sends all its exits again, and is audited as any
// other.
//
// It throws a Setback, FailedCheck, ScratchError or std::bad_alloc, and is then fit only to be destroyed.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "search/proof/scout.h"
#include "stretch/owner/courier.h"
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
  Holdings(const search::MemberSetup& setup, Vault& vault, Effort& effort);

  // Begins an epoch. Nothing else may be called before the first, or once the last one's links are gone.
  Stock reopen(search::Links& links);

  void obey(const Grant& grant);
  void obey(const Next& next);
  void obey(const Close& close);
  void obey(const Finalise& finalise);
  void obey(const Drop& drop);
  void obey(const Save& save);
  void obey(const Copy& copy) { courier_->copy_to(copy.keeper); }

  // One slice. True if it did anything.
  bool work();

  bool is_idle() const;
  bool has_news() const;
  // Fills in all that concerns stretches, which is then no longer news.
  void report(Report& report);
  uint64_t report_gap_us() const { return report_gap_us_; }
  uint64_t grants() const { return grants_; }
  uint64_t memory_bytes() const { return store_.arena.used_bytes(); }

 private:
  struct Loading {
    RecordPlace place;
    Flow whole;
  };

  // In this epoch. A stretch's first entries may overtake its grant.
  enum class Stage : uint8_t { kLeftOver, kEntered, kGranted, kClosed };

  struct Base {
    Totals totals;
    std::shared_ptr<Outlet> outlet;
    std::optional<Milestone> milestone;
  };

  struct Open {
    Open(Values values, Steps& steps, Store& store, const search::MemberSetup& setup)
        : outlet(std::make_shared<Outlet>(store.arena, steps.words, setup.config.tuning.batch_bytes,
                                          setup.has_log())),
          stretch(values, steps, store, *outlet) {}

    bool has_work() const { return stretch.has_work() || needs_seeds || checkpoint.has_value(); }
    Account account() const;
    bool has_news() const { return stage == Stage::kGranted && account() != reported; }

    std::shared_ptr<Outlet> outlet;
    Stretch stretch;
    Stage stage = Stage::kLeftOver;
    std::optional<Grant> grant;  // The latest.
    bool needs_seeds = false;
    bool has_all_entries = false;       // In this epoch.
    std::optional<Loading> checkpoint;  // Until that is loaded.
    uint64_t sealed_us = 0;
    Account reported;
  };

  void break_off(const Open& open);
  void forgo_seeds(Open& open);
  void drop_leftovers(const auto& is_dropped);
  Open& open_at(Values values);
  Outlet& outlet_at(uint64_t line);
  bool yields() const;
  bool take_entries();
  void load_checkpoint(Open& open, Loading& loading);
  void scout_for(Open& open);
  bool settle();
  bool search();
  bool pass_exits_on();

  const search::MemberSetup& setup_;
  search::Links* links_ = nullptr;
  Vault& vault_;
  Effort& effort_;
  Store store_;
  Steps steps_;
  search::Scout scout_;
  Base base_;
  std::map<uint64_t, Open> open_;
  std::unique_ptr<Courier> courier_;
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

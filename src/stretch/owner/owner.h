// One member's side of the search: it takes the dealer's orders, and reports. After a setback it frees all,
// and waits for the next epoch. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "stretch/owner/holdings.h"

namespace ringcheck::stretch {

class Owner {
 public:
  Owner(const search::MemberSetup& setup, Vault& vault, Effort& effort)
      : setup_(setup), vault_(vault), effort_(effort) {}

  // Call it first. The owner then rests until that dealer's Hello.
  void enter(search::Links& links, MemberId dealer);
  void obey(const std::vector<Order>& orders);
  bool work();
  void give_up(Setback setback);

  const std::optional<Setback>& setback() const { return setback_; }
  bool is_to_blame() const { return is_to_blame_; }  // For that setback, as its own memory or code failed.
  uint64_t memory_bytes() const { return holdings_ ? holdings_->memory_bytes() : 0; }

 private:
  void attempt(const auto& act);
  void greet(const Hello& hello);
  bool has_new_standing() const;
  bool is_report_due(uint64_t now_us) const;
  void report(uint64_t now_us);

  const search::MemberSetup& setup_;
  Vault& vault_;
  Effort& effort_;
  search::Links* links_ = nullptr;
  search::PeerLane* dealer_ = nullptr;
  bool is_greeted_ = false;
  std::optional<Stock> stock_;  // Until it is reported.
  std::unique_ptr<Holdings> holdings_;
  std::optional<Setback> setback_;
  bool is_to_blame_ = false;

  struct Told {
    uint64_t at_us = 0;
    uint64_t line = 0;
    bool can_keep = false;
    bool is_idle = false;
    uint64_t grants_when_idle = 0;
  };
  std::optional<Told> told_;  // In the last report.
};

}  // namespace ringcheck::stretch

// One worker's part in a proof by cells: an Owner, and the Leader if it leads. docs/design/cells.md describes
// the search. Not thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cells/leader/leader.h"
#include "cells/owner/owner.h"
#include "search/links/membership.h"
#include "search/search_member.h"

namespace ringcheck::cells {

// Frames of different kinds of search do not pass for each other.
inline uint64_t job_by_cells(const MemberConfig& config) {
  return search::job_of(config.identity + " cells");
}

class CellMember final : public SearchMember {
 public:
  CellMember(std::shared_ptr<const Model> model, const MemberConfig& config, MemberEnvironment environment);

  void assign(const Assignment& assignment) override;
  void receive(MemberId from, const Message& message) override { group_.receive(from, message); }
  void link_reset(MemberId peer) override { group_.link_reset(peer); }
  bool work() override;
  std::string take_note() override { return leader_ ? leader_->take_note() : ""; }
  ActivityTimes time_spent() const override { return time_.spent(); }
  const std::string& failed_own_check() const override { return failed_own_check_; }
  MemberStatus status() const override;
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

  bool has_checkpoint() const { return !shelf_.is_empty(); }
  // As the leader, it has found that only a search by levels can go on.
  bool needs_levels() const { return leader_ && leader_->course() == Leader::Course::kNeedsLevels; }

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override;
  void enter(MemberId leader);
  void resign();
  bool awaits_welcome();
  void lead();
  void take_order(MemberId from, const Order& order);
  void take_letters();
  bool work_as_owner();
  void give_up(const search::Setback& setback);

  const search::MemberSetup setup_;
  search::TimeAccount time_;
  search::Activity rest_ = search::Activity::kForming;
  Shelf shelf_{setup_};
  Vault vault_{setup_};
  search::Membership group_;
  std::optional<uint64_t> named_us_;  // When it was first named as the leader.
  bool has_resigned_ = false;         // The leader that it obeys.
  Takeover obeyed_;                   // The leader of the epoch, or the last to take it over.
  std::unique_ptr<Owner> owner_;      // Null after a setback, until the next epoch.
  std::unique_ptr<Leader> leader_;
  std::optional<SearchOutcome> outcome_;
  std::optional<search::Setback> setback_;  // Of this epoch.
  std::optional<search::Setback> last_trouble_;
  std::string failed_own_check_;
  uint32_t damages_ = 0;
};

}  // namespace ringcheck::cells

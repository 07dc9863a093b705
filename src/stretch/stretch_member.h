// One worker's part in a search by stretches: an Owner, and the Dealer if it leads. Not
// thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "search/links/membership.h"
#include "search/search_member.h"
#include "stretch/dealer/dealer.h"
#include "stretch/owner/owner.h"

namespace ringcheck::stretch {

// Frames and files of the two kinds of search do not pass for each other.
inline uint64_t job_by_stretches(const MemberConfig& config) { return ~search::job_of(config.identity); }

class StretchMember final : public SearchMember {
 public:
  // It changes nothing on the disk until it enters an epoch.
  StretchMember(std::shared_ptr<const Model> model, const MemberConfig& config,
                MemberEnvironment environment);

  void assign(const Assignment& assignment) override;
  void receive(MemberId from, const Message& message) override { group_.receive(from, message); }
  void link_reset(MemberId peer) override { group_.link_reset(peer); }
  bool work() override;
  std::string take_note() override { return dealer_ ? dealer_->take_note() : ""; }
  ActivityTimes time_spent() const override;
  const std::string& failed_own_check() const override { return failed_own_check_; }
  MemberStatus status() const override;
  std::vector<uint64_t> level_widths_from(uint32_t /*level*/) const override { return {}; }
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

  bool has_checkpoint() const { return vault_.held().line > 0; }
  // As the leader, it has found that only a search by levels can go on.
  bool needs_levels() const { return dealer_ && dealer_->course() == Dealer::Course::kNeedsLevels; }

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override;
  void enter(MemberId dealer);
  void lead();
  bool take_letters();

  const search::MemberSetup setup_;
  const uint64_t begun_us_;
  std::vector<MemberId> earlier_members_;  // Of the assignment before.
  Vault vault_;
  Effort effort_;
  search::Membership group_;
  Owner owner_{setup_, vault_, effort_};
  std::unique_ptr<Dealer> dealer_;
  std::optional<SearchOutcome> outcome_;
  std::optional<Setback> last_trouble_;
  std::string failed_own_check_;
};

}  // namespace ringcheck::stretch

// One worker's part in a search by levels. docs/design/search.md describes the protocol. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/model.h"
#include "search/search_member.h"

namespace ringcheck {

// As in MemberStatus::finding.
std::string finding_text(ViolationKind kind, uint32_t depth);

class Member final : public SearchMember {
 public:
  // Reads the index of whatever log the disk holds.
  Member(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment);
  ~Member() override;

  void assign(const Assignment& assignment) override;
  void receive(MemberId from, const Message& message) override;
  void link_reset(MemberId peer) override;
  bool work() override;
  std::string take_note() override;
  ActivityTimes time_spent() const override;
  const std::string& failed_own_check() const override;
  MemberStatus status() const override;
  const std::optional<SearchOutcome>& outcome() const override;

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override;

  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ringcheck

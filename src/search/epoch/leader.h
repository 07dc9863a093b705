// Begins one epoch: surveys the group, and sends it a plan. A leader has no part in closing levels.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "search/common/statistics.h"
#include "search/links/links.h"
#include "search/plan/planner.h"

namespace ringcheck::search {

// How often a group of one size has tried a level again after one member ran out of memory though the others
// had room. It outlasts the epoch.
struct MemoryRetries {
  uint32_t members = 0;
  uint32_t level = 0;
  uint32_t tries = 0;
  std::optional<uint32_t>
      searched_again_at;        // The level of the trail, or 0, at the last fresh start for room.
  uint32_t few_partitions = 0;  // Set once the usual number has proved to take too much of the room.
};

class Leader {
 public:
  // Sends the survey. `established` is as in Survey, and `previous` lists the members of the last plan.
  Leader(const MemberSetup& setup, Knowledge& knowledge, const GroupProgress& progress,
         MemoryRetries& retries, Links& links, const Assignment& assignment, Epoch established,
         const std::vector<MemberId>& previous);

  void take_pause_notice(MemberId from, std::string_view bytes);
  void take_inventory(MemberId from, std::string_view bytes);
  void take_rows(MemberId from, std::string_view bytes);

  // Plans once every inventory is in. Returns true if it did anything.
  bool work();

  // For the operator's log: why the epoch began and where it starts. Given once, after the plan is made.
  std::string take_note() { return std::exchange(note_, {}); }

  // Above 0 if there is no plan because the job does not fit: the members that it needs at least.
  uint32_t wanted_members() const { return wanted_members_; }
  const std::vector<MemberId>& slow() const { return slow_; }

 private:
  bool gave_up(const Inventory& inventory) const;
  const Trouble* trouble_of_kind(TroubleKind kind) const;
  bool fetch_rows();
  void judge_survey();
  void send_plan(EpochPlan plan);
  uint32_t members_to_fit();
  uint32_t fewest_partitions() const;
  bool may_fit_afresh();
  bool is_recovery(const EpochPlan& plan) const;
  void halt_the_stranded();
  std::string reason_for(const EpochPlan& plan) const;
  std::string note_on(const EpochPlan& plan) const;

  const MemberSetup& setup_;
  Knowledge& knowledge_;
  const GroupProgress& progress_;
  MemoryRetries& retries_;
  Links& links_;
  Epoch established_;
  SurveyResult survey_;
  std::vector<MemberId> previous_;
  uint32_t losses_ = 0;
  std::string note_;
  std::map<MemberId, uint32_t> awaited_;     // With their places in the survey.
  std::map<MemberId, PauseNotice> pausing_;  // Some of those awaited.
  std::map<Epoch, uint32_t> paused_;         // How many members have paused in each epoch.
  std::optional<bool> afresh_;               // Set once the survey has been judged.
  std::optional<MemberId> asked_;            // For rows.
  std::set<MemberId> unhelpful_;             // Their rows do not continue the ledger.
  double losses_per_worker_s_;
  bool last_try_;
  uint32_t fitted_partitions_;
  std::string walk_;  // As in Assignment.
  bool planned_ = false;
  uint32_t wanted_members_ = 0;
  std::vector<MemberId> slow_;
};

// All the workers of an assignment, ascending.
std::vector<MemberId> listed_in(const Assignment& assignment);

}  // namespace ringcheck::search

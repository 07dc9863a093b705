// What every participant does, the leader too: it enters each newer epoch that it hears of, ends its work in
// the old one, says what it holds, and carries out the plan.
//
// If every member of the old epoch is still listed, they all pause between the same two levels and keep their
// partitions. Otherwise each gives up at once, and takes the open level back out of its tables, a
// little at a time, unless the plan turns out to have no use for them.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "search/epoch/epoch_work.h"
#include "search/epoch/speed_test.h"

namespace ringcheck::search {

class Follower {
 public:
  Follower(const MemberSetup& setup, Knowledge& knowledge, Log* log, Statistics& statistics)
      : setup_(setup), knowledge_(knowledge), log_(log), statistics_(statistics) {}

  // The links of the newest epoch, or null before the first.
  Links* links() const { return links_.get(); }
  // Null between epochs, unless the last one has only paused.
  const EpochWork* epoch_work() const { return work_.get(); }
  // The members of the last plan.
  const std::vector<MemberId>& last_members() const { return last_members_; }
  uint64_t memory_bytes() const { return share_ ? share_->memory_bytes() : 0; }
  const std::string& last_trouble() const { return last_trouble_; }
  const std::string& failed_own_check() const { return failed_own_check_; }
  bool met_failed_check() const { return met_failed_check_; }
  bool disk_unsound() const { return disk_unsound_; }

  void enter(Epoch epoch, MemberId leader);
  // A survey, a halt, a plan or rows. Anything else, or from anyone but the leader, is ignored.
  void obey(MemberId from, Control control, std::string_view bytes);

  // Calls `visit` with the newest links and, if they differ, those of the epoch at work.
  template <class Visit>
  void for_each_links(Visit visit) const {
    if (links_) {
      visit(*links_);
    }
    if (work_ && work_->epoch().links != links_) {
      visit(*work_->epoch().links);
    }
  }

  // Returns true if it did anything.
  bool work();

 private:
  struct Planned {
    EpochPlan plan;
    News news;
    bool readable = false;
    bool lacks_rows = false;  // The leader has been asked for some.
  };

  void take_survey(Survey survey);
  void take_plan(std::string_view bytes);
  void ask_if_rows_lack();
  void take_back_some();
  void begin_plan(Planned planned);
  void note_loads();
  void halt();
  void give_up(Trouble trouble);
  void send_inventory();

  const MemberSetup& setup_;
  Knowledge& knowledge_;
  Log* log_;
  Statistics& statistics_;
  std::unique_ptr<Share> share_;
  std::shared_ptr<Links> links_;
  MemberId leader_ = 0;
  std::optional<Survey> survey_;    // Until it is answered.
  bool answered_ = false;           // And no plan has come yet.
  std::optional<Planned> planned_;  // Until its work begins.
  bool taking_back_ = false;        // The share still has some of the level that was open.
  std::unique_ptr<EpochWork> work_;
  SpeedTest speed_test_;
  Inventory last_;  // The fields that tell of the last epoch.
  std::vector<MemberId> last_members_;
  std::string last_trouble_;
  std::string failed_own_check_;
  bool met_failed_check_ = false;
  bool disk_unsound_ = false;
  std::map<uint32_t, uint32_t> damages_;  // By the number of levels that had been closed or walked back.
};

}  // namespace ringcheck::search

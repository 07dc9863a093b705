// What every participant does, the leader too: it enters each newer epoch that it hears of, ends its work in
// the old one, says what it holds, and carries out the plan.
//
// If every member of the old epoch is still listed, they all pause between the same two levels and keep their
// partitions. Otherwise each gives up at once, and takes the open level back out of its tables.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "search/context.h"
#include "search/run.h"

namespace ringcheck::search {

class Follower {
 public:
  explicit Follower(Context& context) : context_(context) {}

  // The links of the newest epoch, or null before the first.
  Links* links() const { return links_.get(); }
  // Null between epochs, unless the last one has only paused.
  const Run* run() const { return run_.get(); }
  // The members of the last plan.
  const std::vector<MemberId>& last_members() const { return last_members_; }
  const std::string& last_trouble() const { return last_trouble_; }

  void enter(Epoch epoch, MemberId leader);
  // A survey, a halt or a plan. Anything else, or from anyone but the leader, is ignored.
  void obey(MemberId from, Control control, std::string_view bytes);

  // Calls `visit` with the newest links and, if they differ, those of the run.
  template <class Visit>
  void for_each_links(Visit visit) const {
    if (links_) {
      visit(*links_);
    }
    if (run_ && run_->setting().links != links_) {
      visit(*run_->setting().links);
    }
  }

  // Returns true if it did anything.
  bool work();

 private:
  void take_survey(Survey survey);
  void take_plan(std::string_view bytes);
  void note_loads();
  void halt();
  void give_up(Trouble trouble);
  void send_inventory();

  Context& context_;
  std::shared_ptr<Links> links_;
  MemberId leader_ = 0;
  std::optional<Survey> survey_;  // Until it is answered.
  bool answered_ = false;         // And no plan has come yet.
  std::unique_ptr<Run> run_;
  Inventory last_;  // The fields that tell of the last run.
  std::vector<MemberId> last_members_;
  std::string last_trouble_;
};

}  // namespace ringcheck::search

// One worker's part in a hunt: random runs that a group makes in place of a search. Not thread-safe.
//
// A member asks the leader for a seed, and sends its tally with the next request. It repeats a request until
// it has a seed, so links may lose or repeat anything. Each message also tells which seeds are closed, from
// which a new leader goes on, and so does MemberStatus::walk, for a group in which nobody has stayed. The
// leader runs the lowest failing seed itself, and shrinks its path.
#pragma once

#include <deque>

#include "hunt/group/seeds.h"
#include "hunt/simulate.h"
#include "search/common/time_account.h"
#include "search/links/frame.h"
#include "search/search_member.h"

namespace ringcheck::hunt {

class RunsMember final : public SearchMember {
 public:
  RunsMember(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment);

  void assign(const Assignment& assignment) override;
  void receive(MemberId from, const Message& message) override;
  void link_reset(MemberId /*peer*/) override { asks_at_us_ = 0; }
  bool work() override;
  std::string take_note() override { return ""; }
  ActivityTimes time_spent() const override { return time_.spent(); }
  const std::string& failed_own_check() const override { return failed_own_check_; }
  MemberStatus status() const override;
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

 private:
  struct Letter {
    Tally closed;
    Tally last;                    // In a request: of the sender's last seed, if it has had one.
    std::optional<uint64_t> seed;  // In an answer,
    uint64_t after = 0;            // which is to a request whose `last` had this end.
    bool is_answer = false;
  };

  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override;
  bool leads() const { return assignment_.leader == config_.self; }
  void send(MemberId to, Letter letter);
  void take_letters();
  void lead();
  bool has_find() const;
  void begin(std::optional<uint64_t> seed);
  std::optional<Tally> advance();

  const std::shared_ptr<const Model> model_;
  const MemberConfig config_;
  const MemberEnvironment environment_;
  const search::Framer framer_;
  const uint64_t work_of_a_seed_;
  Assignment assignment_;
  std::deque<std::pair<MemberId, Letter>> letters_;
  Seeds seeds_;

  std::optional<uint64_t> seed_;  // In hand.
  bool shrinks_ = false;          // It was begun as the leader.
  std::optional<Simulator> simulator_;
  Tally last_;
  uint64_t asks_at_us_ = 0;
  uint32_t refusals_ = 0;  // Of memory.
  uint64_t waits_until_us_ = 0;
  std::optional<std::pair<uint64_t, FoundViolation>> found_;  // The lowest seed that it has shrunk.

  uint64_t own_work_ = 0;
  uint32_t most_members_ = 0;
  search::TimeAccount time_;
  std::string failed_own_check_;
  std::optional<SearchOutcome> outcome_;
};

}  // namespace ringcheck::hunt

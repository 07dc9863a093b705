// A member's place in the group of a proof: its latest assignment, and the links of the newest epoch that it
// has heard of. Not thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "search/common/setup.h"
#include "search/links/links.h"

namespace ringcheck::search {

class Membership {
 public:
  // `entered` is called with the leader of each new epoch. The links of the one before are gone by then.
  Membership(const MemberSetup& setup, uint64_t probe_after_us, std::function<void(MemberId)> entered);

  // False, and nothing changes, if it is stale.
  bool assign(const Assignment& assignment);
  const Assignment& assignment() const { return assignment_; }
  // It is named as the leader, and has not heard of one with a later term.
  bool leads() const;
  void begin_epoch();

  void receive(MemberId from, const Message& message);
  void link_reset(MemberId peer);
  Links* links() const { return links_.get(); }  // Null before the first epoch.
  // Adds the peers that do not answer, and leaves each listed one once.
  void add_suspects(std::vector<MemberId>& suspects) const;

 private:
  void enter(Epoch epoch, MemberId leader);

  const MemberSetup& setup_;
  const Framer framer_;
  SearchTuning tuning_;
  std::function<void(MemberId)> entered_;
  Assignment assignment_;
  std::unique_ptr<Links> links_;
};

}  // namespace ringcheck::search

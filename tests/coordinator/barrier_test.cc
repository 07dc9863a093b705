#include "coordinator/gate/barrier.h"

#include <gtest/gtest.h>

namespace ringcheck::coordinator {
namespace {

// As on a slow machine, it applies a new leader's entry no sooner than a write needs it.
struct SlowEtcd {
  void commit(const Transaction&, Duration) { applied_term = term; }
  EtcdStatus status(Duration) const { return {.term = applied_term}; }
  void hand_leadership_to(int, Duration) { term += hands_over ? 1 : 0; }

  uint64_t term = 2;
  uint64_t applied_term = 2;
  bool hands_over = true;
};

TEST(Barrier, PassesThoughTheNewTermIsAppliedLate) {
  SlowEtcd etcd;
  EXPECT_NO_THROW(change_leader_and_write(etcd, 1));
  EXPECT_EQ(etcd.applied_term, 3);
}

TEST(Barrier, TakesNoEarlierElectionForItsOwn) {
  SlowEtcd etcd{.term = 3, .hands_over = false};
  EXPECT_THROW(change_leader_and_write(etcd, 1), EtcdError);
}

}  // namespace
}  // namespace ringcheck::coordinator

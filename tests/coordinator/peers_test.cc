#include "coordinator/gate/peers.h"

#include <gtest/gtest.h>

namespace ringcheck::coordinator {
namespace {

TEST(Peers, AnOlderOneThatTakesNoJobsCountsAsAway) {
  PeerStatus peer;
  peer.reachable = peer.running = peer.ready = true;
  peer.release = kOldestPeer;
  EXPECT_EQ(peer.release_to_heed(), kOldestPeer);
  peer.ready = false;
  EXPECT_EQ(peer.release_to_heed(), std::nullopt);
  peer.release = own_release();
  EXPECT_EQ(peer.release_to_heed(), own_release());
}

}  // namespace
}  // namespace ringcheck::coordinator

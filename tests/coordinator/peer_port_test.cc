#include "coordinator/link/peer_port.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/test_cluster.h"

namespace ringcheck::coordinator {
namespace {

TEST(PeerPort, CallsThatPileUpHoldUpNoOtherKindAndAreDroppedOnceGivenUp) {
  using nlohmann::json;
  net::TestCluster cluster;
  const std::string host = fmt::format("127.77.{}.{}", getpid() / 250 % 250, getpid() % 250 + 1);
  cluster.coordinators = {{host, 1, 1, 24990}, {host, 1, 1, 24991}, {host, 1, 1, 24992}};
  const std::filesystem::path file = cluster.credentials / "cluster.json";
  std::ofstream(file) << json(static_cast<const ClusterFile&>(cluster));
  const Folder callers_folder(cluster.credentials / "0", 0);
  const Folder folder(cluster.credentials / "1", 1);

  std::atomic<bool> stalled = true;
  std::atomic<int> begun = 0;
  PeerPort caller(file, 0, host, callers_folder);
  PeerPort port(file, 1, host, folder);
  port.handle("quick", 1, [](const json& request) { return request; });
  port.handle("slow", 1, [&](const json& request) {
    ++begun;
    stalled.wait(true);
    return request;
  });
  caller.start();
  port.start();

  while (begun == 0) caller.call(1, "slow", 0, 100ms);
  for (int i = 0; i < 20; ++i) EXPECT_FALSE(caller.call(1, "slow", 0, 50ms));
  EXPECT_EQ(caller.call(1, "quick", 1, 60s), json(1));
  std::this_thread::sleep_for(100ms);  // Past the last one's time.
  stalled = false;
  stalled.notify_all();
  EXPECT_EQ(caller.call(1, "slow", 2, 60s), json(2));
  EXPECT_LT(begun, 20);
}

}  // namespace
}  // namespace ringcheck::coordinator

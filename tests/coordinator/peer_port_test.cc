#include "coordinator/link/peer_port.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/test_cluster.h"

namespace ringcheck::coordinator {

constexpr uint16_t kPortOfSlowName = 24994;
static std::atomic<bool> look_ups_hang = false;

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" int __real_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                                  addrinfo** found);
extern "C" int __wrap_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                                  addrinfo** found) {
  if (port != nullptr && port == std::to_string(kPortOfSlowName)) look_ups_hang.wait(true);
  return __real_getaddrinfo(host, port, hints, found);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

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

TEST(PeerPort, ServesOnlyTheProcessAtAMembersAddress) {
  using nlohmann::json;
  net::TestCluster cluster;
  const std::string host = fmt::format("127.78.{}.{}", getpid() / 250 % 250, getpid() % 250 + 1);
  const auto file_with_first_at = [&](uint16_t port) {
    cluster.coordinators = {{host, 1, 1, port}, {host, 1, 1, 24991}, {host, 1, 1, 24992}};
    std::filesystem::path file = cluster.credentials / fmt::format("{}.json", port);
    std::ofstream(file) << json(static_cast<const ClusterFile&>(cluster));
    return file;
  };
  const Folder old_folder(cluster.credentials / "old", 0);
  const Folder new_folder(cluster.credentials / "new", 0);
  const Folder folder(cluster.credentials / "1", 1);
  PeerPort replaced(file_with_first_at(24990), 0, host, old_folder);
  const std::filesystem::path file = file_with_first_at(24993);
  PeerPort replacement(file, 0, host, new_folder);
  PeerPort port(file, 1, host, folder);
  port.handle("echo", 1, [](const json& request) { return request; });
  for (PeerPort* each : {&replaced, &replacement, &port}) each->start();

  while (!replacement.call(1, "echo", 1, 60s)) std::this_thread::sleep_for(10ms);
  while (!replaced.is_disowned_by(1)) ASSERT_FALSE(replaced.call(1, "echo", 2, 60s));
  EXPECT_EQ(replacement.call(1, "echo", 3, 60s), json(3));
  EXPECT_FALSE(replacement.is_disowned_by(1));
}

TEST(PeerPort, DisownsNoCallerWhoseAddressItHasYetToLookUp) {
  using nlohmann::json;
  net::TestCluster cluster;
  const std::string host = fmt::format("127.79.{}.{}", getpid() / 250 % 250, getpid() % 250 + 1);
  cluster.coordinators = {{host, 1, 1, kPortOfSlowName}, {host, 1, 1, 24991}, {host, 1, 1, 24992}};
  const std::filesystem::path file = cluster.credentials / "cluster.json";
  std::ofstream(file) << json(static_cast<const ClusterFile&>(cluster));
  const Folder callers_folder(cluster.credentials / "0", 0);
  const Folder folder(cluster.credentials / "1", 1);
  PeerPort caller(file, 0, host, callers_folder);
  look_ups_hang = true;
  PeerPort port(file, 1, host, folder);
  port.handle("echo", 1, [](const json& request) { return request; });
  caller.start();
  port.start();

  EXPECT_EQ(caller.call(1, "echo", 1, 60s), json(1));
  look_ups_hang = false;
  look_ups_hang.notify_all();
}

}  // namespace
}  // namespace ringcheck::coordinator

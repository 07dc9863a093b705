#include <gtest/gtest.h>
#include <unistd.h>

#include "worker/log_folder.h"

namespace ringcheck::fleet {
namespace {

TEST(OwnFiles, OverflowLeavesRoomForTheWorkersOwnFiles) {
  const std::filesystem::path dir = testing::TempDir() + "ringcheck-own-files-" + std::to_string(getpid());
  {
    LogFolder folder(dir, 1 << 20);
    folder.spare_room();
    EXPECT_EQ(folder.quota().used_bytes(), 16 << 10);
  }
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace ringcheck::fleet

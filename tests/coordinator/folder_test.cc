#include "coordinator/common/folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/durable_file.h"
#include "base/error.h"
#include "coordinator/etcd/high_water.h"
#include "coordinator/etcd/tally.h"
#include "coordinator/gate/wal.h"

namespace ringcheck::coordinator {
namespace {

thread_local std::map<ino_t, uid_t> offered_to;

struct stat facts_of(const std::filesystem::path& path) {
  struct stat facts{};
  lstat(path.c_str(), &facts);
  return facts;
}

}  // namespace

// The linker sends the coordinator's calls of lchown() here.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap_lchown(const char* path, uid_t user, gid_t group) {
  offered_to[facts_of(path).st_ino] = user;
  return fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}

namespace {

class OwnedFolder : public testing::Test {
 protected:
  ~OwnedFolder() override { std::filesystem::remove_all(dir); }
  std::string index_text() const {
    std::ifstream file(dir / "index");
    return {std::istreambuf_iterator<char>(file), {}};
  }

  const std::filesystem::path dir = testing::TempDir() + "ringcheck-folder-" + std::to_string(getpid());
};

TEST_F(OwnedFolder, ACopyOfItsMarkIsBehindUntilItHasCaughtUp) {
  namespace fs = std::filesystem;
  for (const char* name : {"first", "copy"}) fs::create_directories(dir / name);
  HighWater(dir / "first").reset({.entries = 5, .standing = {.moved_ms = 500}});
  fs::rename(dir / "first", dir / "moved");
  EXPECT_FALSE(HighWater(dir / "moved").on_disk().standing.behind);

  fs::copy(dir / "moved", dir / "copy");
  HighWater copy(dir / "copy");
  copy.amend([](Standing& standing) { standing.benched = false; });
  copy.reset(copy.on_disk());
  EXPECT_TRUE(copy.on_disk().standing.behind);
  EXPECT_EQ(copy.on_disk().standing.moved_ms, 0);
  copy.note_caught_up();
  EXPECT_FALSE(copy.on_disk().standing.behind);
  EXPECT_EQ(copy.on_disk().entries, 5);
}

// Each copy is taken while the member runs, and keeps the inode of the mark.
TEST_F(OwnedFolder, ACopyThatIsPouredIntoItIsBehind) {
  const std::filesystem::path data = dir / "data";
  const auto shell = [&](const std::string& command) {
    ASSERT_EQ(std::system(("cd " + dir.string() + " && " + command).c_str()), 0) << command;
  };
  for (const char* pour : {"cp -r backup/. data", "cp -a backup/. data",
                           "find data -type f ! -name high-water -delete && cp -a backup/. data"}) {
    std::filesystem::remove_all(dir);
    std::filesystem::create_directories(data);
    HighWater high_water(data);
    high_water.reset({.entries = 5});
    high_water.raise({.entries = 6});
    shell("cp -a data backup");
    high_water.raise({.entries = 7});
    EXPECT_FALSE(HighWater(data).on_disk().standing.behind);
    shell(pour);
    HighWater restarted(data);
    EXPECT_TRUE(restarted.on_disk().standing.behind) << pour;
    restarted.reset(restarted.on_disk());
    restarted.note_caught_up();
    EXPECT_FALSE(restarted.on_disk().standing.behind) << pour;
  }
}

TEST_F(OwnedFolder, ItsTallyExposesALowerMark) {
  std::filesystem::create_directories(dir);
  Tally tally(dir);
  EXPECT_FALSE(tally.shows_a_copy(5));
  HighWater(dir).reset({.entries = 5, .standing = {.behind = true}});
  EXPECT_FALSE(tally.shows_a_copy(0));
  tally.begin(6);
  EXPECT_TRUE(tally.shows_a_copy(5));
  EXPECT_FALSE(tally.shows_a_copy(6));
}

TEST_F(OwnedFolder, IsNoCopyForANewModeOrNewTimes) {
  namespace fs = std::filesystem;
  fs::create_directories(dir);
  HighWater high_water(dir);
  high_water.reset({.entries = 5});
  high_water.raise({.entries = 6});
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(dir)) {
    fs::last_write_time(file, fs::file_time_type::clock::now() - std::chrono::hours(1));
    fs::permissions(file, fs::perms::group_read, fs::perm_options::add);
  }
  EXPECT_FALSE(HighWater(dir).on_disk().standing.behind);
}

TEST_F(OwnedFolder, AMarkFromBeforeTheLastStartIsBehindThoughItIsWrittenInPlace) {
  std::filesystem::create_directories(dir);
  const std::filesystem::path file = dir / "high-water";
  HighWater high_water(dir);
  high_water.reset({.entries = 5});
  std::filesystem::copy(file, dir / "backup");
  high_water.reset({.entries = 6});
  EXPECT_FALSE(high_water.on_disk().standing.behind);

  std::ofstream(file) << std::ifstream(dir / "backup").rdbuf();
  EXPECT_EQ(high_water.on_disk().entries, 5);
  EXPECT_TRUE(high_water.on_disk().standing.behind);
}

// While it lives, this thread is held to a file's mode, even as root.
class Unprivileged {
 public:
  Unprivileged() {
    EXPECT_EQ(syscall(SYS_capget, &header_, before_.data()), 0);
    auto none = before_;
    for (__user_cap_data_struct& word : none) word.effective = 0;
    EXPECT_EQ(syscall(SYS_capset, &header_, none.data()), 0);
  }
  ~Unprivileged() { EXPECT_EQ(syscall(SYS_capset, &header_, before_.data()), 0); }

 private:
  __user_cap_header_struct header_{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> before_{};
};

TEST_F(OwnedFolder, AMarkThatMayNotBeReadIsAnErrorAndNotAMissingOne) {
  namespace fs = std::filesystem;
  const Unprivileged user;
  fs::create_directories(dir);
  HighWater(dir).reset({.entries = 5});
  for (const char* name : {"high-water", "tally"}) {
    fs::permissions(dir / name, fs::perms::none);
    EXPECT_THROW(HighWater(dir).on_disk(), std::system_error) << name;
    fs::permissions(dir / name, fs::perms::owner_all);
    EXPECT_EQ(HighWater(dir).on_disk().entries, 5);
  }
}

TEST_F(OwnedFolder, ALogThatMayNotBeReadIsAnErrorAndNoDamage) {
  const Unprivileged user;
  const std::filesystem::path log = dir / "member" / "wal" / "0.wal";
  std::filesystem::create_directories(log.parent_path());
  std::ofstream(log).close();
  std::filesystem::permissions(log, std::filesystem::perms::none);
  EXPECT_THROW(read_wal(dir), std::system_error);
}

// Only a root that has other users can give the folder away. Anyone can see that each file was offered.
TEST_F(OwnedFolder, ARunAsRootLeavesTheMarkToTheFoldersOwner) {
  constexpr uid_t kNobody = 65534;
  std::filesystem::create_directories(dir);
  const uid_t owner = chown(dir.c_str(), kNobody, kNobody) == 0 ? kNobody : geteuid();
  offered_to.clear();
  HighWater(dir).reset({.entries = 5});
  std::map<ino_t, uid_t> owners;
  for (const std::filesystem::path& path : std::filesystem::recursive_directory_iterator(dir))
    owners[facts_of(path).st_ino] = facts_of(path).st_uid;
  EXPECT_THAT(owners, testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, owner))));
  EXPECT_EQ(offered_to, owners);
  EXPECT_EQ(HighWater(dir).on_disk().entries, 5);
  EXPECT_FALSE(HighWater(dir).on_disk().standing.behind);
}

TEST_F(OwnedFolder, NoFlippedBitChangesItsOwner) {
  for (int owner = 0; owner < 3; ++owner) {
    std::filesystem::remove_all(dir);
    std::ignore = Folder(dir, owner);
    const std::string sound = index_text();
    for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
      std::string damaged = sound;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      std::ofstream(dir / "index") << damaged;
      EXPECT_THROW(Folder(dir, (owner + 1) % 3), InputError);
      std::ignore = Folder(dir, owner);
      EXPECT_EQ(index_text(), sound);
    }
  }
}

TEST_F(OwnedFolder, KeepsTheOwnerThatAnEarlierReleaseNamed) {
  std::filesystem::create_directories(dir);
  std::ofstream(dir / "index") << "2\n";
  EXPECT_THROW(Folder(dir, 0), InputError);
  std::ignore = Folder(dir, 2);
  EXPECT_EQ(index_text(), "2 2 2\n");
}

TEST(DurableFile, AFailedSyncIsAnError) {
  EXPECT_THROW(sync_path("/dev/null"), std::system_error);
  EXPECT_THROW(sync_path("/no/such/folder"), std::system_error);
}

}  // namespace
}  // namespace ringcheck::coordinator

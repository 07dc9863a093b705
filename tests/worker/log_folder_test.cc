#include "worker/log_folder.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "cells/owner/shelf.h"
#include "net/secrets.h"

#include "worker/own_secret.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;

std::string run(int number) { return "run-" + std::to_string(1'000'000'000'000 + 2 * number); }

class RealFolder : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(dir); }
  const std::filesystem::path dir = testing::TempDir() + "ringcheck-" + std::to_string(net::random_id());
};

TEST_F(RealFolder, LendsHalfOfWhatIsFreeAndGetsItBack) {
  LogFolder folder(dir, 64 << 20);
  const uint64_t used_bytes = folder.quota().used_bytes();
  std::shared_ptr<const uint64_t> lent = folder.lend();
  EXPECT_EQ(*lent, ((64 << 20) - used_bytes) / 2);
  EXPECT_EQ(folder.quota().used_bytes(), used_bytes + *lent);
  lent.reset();
  EXPECT_EQ(folder.quota().used_bytes(), used_bytes);
}

TEST_F(RealFolder, KeepsFilesAcrossARestart) {
  {
    LogFolder folder(dir);
    EXPECT_THROW(LogFolder{dir}, InputError);
    const auto disk = folder.open(7);
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(disk->append(run(i % 100), "abc"));
    disk->start_sync({run(0)});
    while (!disk->synced()) std::this_thread::yield();
  }
  LogFolder folder(dir);
  EXPECT_THAT(folder.list(), ElementsAre(7));
  const auto disk = folder.open(7);
  EXPECT_EQ(disk->list().size(), 100);
  EXPECT_EQ(disk->size_bytes(run(0)), 6);
  EXPECT_EQ(disk->read(run(0), 2, 3), "cab");
  EXPECT_FALSE(disk->read(run(0), 2, 5));
  EXPECT_FALSE(disk->read(run(0), 0, SIZE_MAX));
  disk->remove(run(0));
  EXPECT_FALSE(disk->read(run(0), 0, 0));
  EXPECT_EQ(disk->size_bytes(run(0)), 0);
}

TEST_F(RealFolder, LogsThatSomebodyElseDeletedAreNoLongerCharged) {
  LogFolder folder(dir, 1 << 20);
  for (const JobId job : {7, 8}) ASSERT_TRUE(folder.open(job)->append(run(0), std::string(1000, 'x')));
  std::filesystem::remove_all(dir / "logs" / "7");
  std::filesystem::resize_file(dir / "logs" / "8" / run(0), 10);
  folder.remove(7);
  EXPECT_EQ(folder.quota().used_bytes(), 1000);
  folder.open(8);
  EXPECT_EQ(folder.quota().used_bytes(), 10);
}

TEST_F(RealFolder, FindsAProofsCheckpointAgainAndDeletesItWithItsJob) {
  const auto with_shelf = [&](const auto& use) {
    LogFolder folder(dir);
    const auto disk = folder.open(7);
    search::MemberSetup setup{};
    setup.environment.disk = disk.get();
    cells::Shelf shelf(setup);
    use(shelf);
  };
  with_shelf([](cells::Shelf& shelf) {
    cells::Image image{.label = {.cut = 30}, .blocks = {{.cut = 30}}};
    ASSERT_TRUE(shelf.append(image.blocks[0], "states") && shelf.publish(image));
    while (!shelf.is_synced()) std::this_thread::yield();
  });
  with_shelf([](const cells::Shelf& shelf) { EXPECT_TRUE(shelf.has(30)); });
  LogFolder(dir).remove(7);
  EXPECT_FALSE(std::filesystem::exists(dir / "logs" / "7"));
}

TEST_F(RealFolder, KeepsAJobsLastLabelOutOfItsSearchsSightUntilItIsRemoved) {
  for (const uint64_t label : {uint64_t{5}, UINT64_MAX, uint64_t{3}}) {
    {
      LogFolder folder(dir);
      const auto disk = folder.open(7);
      folder.label(7, label);
      EXPECT_THAT(disk->list(), ElementsAre());
    }
    EXPECT_THAT(LogFolder(dir).labels(), ElementsAre(testing::Pair(7, label)));
  }
  LogFolder folder(dir);
  folder.remove(7);
  EXPECT_THAT(folder.labels(), ElementsAre());
  EXPECT_FALSE(std::filesystem::exists(dir / "logs" / "7"));
}

TEST_F(RealFolder, ListsAJobThatHasWrittenNothingUntilItIsRemoved) {
  LogFolder(dir).open(7);
  EXPECT_THAT(LogFolder(dir).list(), ElementsAre(7));
  LogFolder(dir).remove(7);
  EXPECT_THAT(LogFolder(dir).list(), ElementsAre());
}

TEST_F(RealFolder, AllJobsAndScratchKeepToOneLimit) {
  const std::string kilobyte(1000, 'x');
  ASSERT_TRUE(LogFolder(dir).open(1)->append(run(1), kilobyte));
  LogFolder folder(dir, 8000);
  int appended = 0;
  while (folder.open(2 + appended % 3)->append(run(1), kilobyte)) ++appended;
  EXPECT_EQ(appended, 6);  // The last eighth is kept for scratch.
  {
    const auto file = folder.scratch().create();
    EXPECT_TRUE(file->write(0, kilobyte));
    EXPECT_FALSE(file->write(1, kilobyte));
    EXPECT_TRUE(file->write(0, kilobyte));
  }
  folder.remove(1);
  folder.open(2)->remove(run(1));
  while (folder.quota().used_bytes() != 4000) std::this_thread::yield();
  EXPECT_TRUE(folder.open(5)->append(run(1), kilobyte));
}

TEST_F(RealFolder, AFailedSyncNeverCountsAsSynced) {
  LogFolder folder(dir);
  const auto disk = folder.open(7);
  ASSERT_TRUE(disk->append(run(1), "x"));
  std::filesystem::create_symlink("/dev/null",
                                  dir / "logs/7" / run(2));  // It takes writes, and refuses fsync.
  disk->start_sync({run(2)});
  std::string fault;
  while (fault.empty() && !disk->synced()) fault = folder.take_fault();
  EXPECT_THAT(fault, testing::HasSubstr("cannot sync"));
  EXPECT_FALSE(disk->synced());
  EXPECT_EQ(folder.test_disk(), "");
}

TEST_F(RealFolder, ARemovedJobComesBackEmpty) {
  LogFolder folder(dir);
  ASSERT_TRUE(folder.open(7)->append(run(1), "x"));
  folder.remove(7);
  folder.remove(8);
  EXPECT_TRUE(folder.list().empty());
  ASSERT_TRUE(folder.open(7)->append(run(2), "y"));
  EXPECT_THAT(folder.open(7)->list(), ElementsAre(run(2)));
}

void put_file(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  std::ofstream(path) << "text";
}

TEST_F(RealFolder, LeavesOtherPeoplesFilesAlone) {
  const std::vector<std::string> foreign = {"trash/draft.txt", "trash/5/notes",    "logs/2026/run-2",
                                            "logs/7/ledger",   "logs/7/deep/file", "logs/8",
                                            "logs/test"};
  for (const std::string& name : foreign) put_file(dir / name);
  {
    LogFolder folder(dir);
    EXPECT_TRUE(folder.list().empty());
    EXPECT_EQ(folder.quota().used_bytes(), 0);
    EXPECT_EQ(folder.test_disk(), "");
    ASSERT_TRUE(folder.open(7)->append(run(1), "x"));
    EXPECT_THAT(folder.open(7)->list(), ElementsAre(run(1)));
    EXPECT_THAT(folder.list(), ElementsAre(7));
    for (const JobId job : {7, 8, 2026}) folder.remove(job);
    EXPECT_TRUE(folder.list().empty());
  }
  for (const std::string& name : foreign) EXPECT_TRUE(std::filesystem::exists(dir / name)) << name;
}

TEST_F(RealFolder, ARestartDoesNotLowerTheDefaultLimit) {
  const auto limit_bytes = [&](uint64_t given_bytes = 0) {
    return LogFolder(dir, given_bytes).quota().limit_bytes();
  };
  const std::filesystem::path file = dir / "ringcheck-disk-limit";
  const uint64_t first_bytes = limit_bytes();
  uint64_t saved_bytes = 0;
  std::ifstream(file) >> saved_bytes;
  EXPECT_EQ(saved_bytes, first_bytes);

  const uint64_t empty_disk_bytes = std::filesystem::space(dir).capacity / 10 * 9;
  std::ofstream(file) << empty_disk_bytes;
  EXPECT_EQ(limit_bytes(1000), 1000);
  EXPECT_EQ(limit_bytes(), empty_disk_bytes);
  for (const char* text : {"1", "18446744073709551615", "damaged"}) {
    std::ofstream(file) << text;
    EXPECT_THAT(limit_bytes(), testing::AllOf(testing::Gt(1), testing::Le(empty_disk_bytes))) << text;
  }
}

TEST_F(RealFolder, ADefaultLimitRisesOnceTheDiskHasRoom) {
  for (const uint64_t given_bytes : {1000, 0}) {
    std::filesystem::remove_all(dir);
    std::filesystem::create_directories(dir);
    std::filesystem::create_directory_symlink("/proc/self/ns", dir / "logs");  // Nothing is free there.
    LogFolder folder(dir, given_bytes);
    EXPECT_FALSE(folder.raise_default_limit());
    EXPECT_EQ(folder.quota().limit_bytes(), given_bytes);
    std::filesystem::remove(dir / "logs");
    std::filesystem::create_directory(dir / "logs");
    EXPECT_EQ(folder.raise_default_limit(), given_bytes == 0);
    EXPECT_EQ(folder.open(7)->append(run(0), std::string(2000, 'x')), given_bytes == 0);
  }
}

TEST_F(RealFolder, ClearsAwayWhatAnEarlierWorkerLeft) {
  put_file(dir / "logs/3" / run(2));
  put_file(dir / "trash/99" / run(1));
  LogFolder folder(dir);
  EXPECT_TRUE(std::filesystem::is_empty(dir / "trash"));
  EXPECT_THAT(folder.list(), ElementsAre(3));
  folder.remove(3);
  while (folder.quota().used_bytes() != 0) std::this_thread::yield();
  EXPECT_TRUE(std::filesystem::is_empty(dir / "logs"));
}

std::string secret_of(const std::filesystem::path& dir, const HostMachine& machine = this_machine()) {
  return own_secret(dir, machine).present;
}

TEST_F(RealFolder, AnInfiniBandCardIsKnownByItsPort) {
  const auto marks_with = [&](const std::string& queue_pair, const std::string& port) {
    std::filesystem::create_directories(dir / "ib0/device");
    std::ofstream(dir / "ib0/addr_assign_type") << "0\n";
    std::ofstream(dir / "ib0/address")
        << "80:00:02:" << queue_pair << ":fe:80:00:00:00:00:00:00:00:02:c9:03:00:31:78:" << port << "\n";
    return this_machine(dir).marks;
  };
  EXPECT_NE(marks_with("08", "f1"), marks_with("08", "f2"));
  EXPECT_EQ(marks_with("08", "f1"), marks_with("4a", "f1"));
}

TEST_F(RealFolder, AWorkerKeepsItsSecretButACopyOfItsFolderHasAnother) {
  std::filesystem::create_directories(dir / "a");
  const std::string secret = secret_of(dir / "a");
  EXPECT_EQ(secret_of(dir / "a" / "."), secret);
  std::filesystem::copy(dir / "a", dir / "b");
  EXPECT_NE(secret_of(dir / "b"), secret);
  std::filesystem::resize_file(dir / "a/ringcheck-worker-secret", 3);
  const std::string next = secret_of(dir / "a");
  EXPECT_NE(next, secret);
  EXPECT_EQ(secret_of(dir / "a"), next);

  const std::string before_renaming = secret_of(dir / "a", {"first", "marks"});
  EXPECT_EQ(secret_of(dir / "a", {"renamed", "marks"}), before_renaming);
  EXPECT_NE(secret_of(dir / "a", {"clone", "other marks"}), before_renaming);
  EXPECT_NE(secret_of(dir / "a", {"one", ""}), secret_of(dir / "a", {"another", ""}));
}

TEST_F(RealFolder, AWorkerKeepsItsSecretInAMovedFolderAndInARenamedContainer) {
  std::filesystem::create_directories(dir / "a");
  const std::string secret = secret_of(dir / "a", {"first", "", "boot"});
  std::filesystem::rename(dir / "a", dir / "b");
  EXPECT_EQ(secret_of(dir / "b", {"first", "", "boot"}), secret);
  EXPECT_EQ(secret_of(dir / "b", {"second", "", "boot"}), secret);
  EXPECT_EQ(secret_of(dir / "b", {"second", "", "next boot"}), secret);
  std::filesystem::rename(dir / "b", dir / "c");
  std::filesystem::create_directory_symlink(dir / "c", dir / "b");
  EXPECT_EQ(secret_of(dir / "b", {"second", "", "next boot"}), secret);
  std::filesystem::copy(dir / "c", dir / "a");
  std::filesystem::rename(dir / "c", dir / "gone");
  EXPECT_EQ(secret_of(dir / "a", {"first", "", "next boot"}), secret);  // It is back where it began.
  EXPECT_NE(secret_of(dir / "gone", {"clone", "", "its own boot"}), secret);
}

TEST_F(RealFolder, AContainerThatIsRenamedAcrossABootKeepsItsLastSecretsAsFormerOnes) {
  std::filesystem::create_directories(dir / "a");
  const std::string first = secret_of(dir / "a", {"first", "", "one boot"});
  const std::string second = secret_of(dir / "a", {"second", "", "another"});
  for (int start = 0; start < 2; ++start)
    EXPECT_THAT(own_secret(dir / "a", {"third", "", "a third"}).former, ElementsAre(first, second));
  std::filesystem::copy(dir / "a", dir / "b");
  EXPECT_THAT(own_secret(dir / "b", {"third", "", "a third"}).former, ElementsAre());
  EXPECT_THAT(own_secret(dir / "a", {"clone", "marks", "its own boot"}).former, ElementsAre());
}

TEST_F(RealFolder, ACopyThatGetsTheInodeOfItsDeletedOriginalHasAnotherSecret) {
  std::filesystem::create_directories(dir / "a");
  const std::string secret = secret_of(dir / "a");
  const auto used_at = std::filesystem::last_write_time(dir / "a");
  std::filesystem::copy(dir / "a", dir / "template");
  std::error_code ignored;
  // Times of birth go by the kernel's ticks.
  while (std::filesystem::last_write_time(dir / "template/tick", ignored) <= used_at)
    std::ofstream(dir / "template/tick") << 0;
  std::filesystem::remove_all(dir / "a");
  std::filesystem::copy(dir / "template", dir / "b");
  EXPECT_NE(secret_of(dir / "b"), secret);
}

TEST_F(RealFolder, ClonesThatAreNamedLateHaveSecretsOfTheirOwn) {
  std::filesystem::create_directories(dir / "a");
  const std::string of_image = secret_of(dir / "a", {"image", "marks", "boot"});
  std::filesystem::copy(dir / "a/ringcheck-worker-host", dir / "note");
  std::set<std::string> secrets = {of_image};
  for (const char* marks : {"other marks", "third marks"}) {
    std::filesystem::copy(dir / "note", dir / "a/ringcheck-worker-host",
                          std::filesystem::copy_options::overwrite_existing);
    const OwnSecret unnamed = own_secret(dir / "a", {"image", marks, "its own boot"});
    EXPECT_TRUE(secrets.insert(unnamed.present).second);
    EXPECT_THAT(unnamed.former, ElementsAre(of_image));  // It may be the same machine, with a new card.
    EXPECT_EQ(secret_of(dir / "a", {"clone", marks, "its own boot"}), unnamed.present);
  }
}

TEST_F(RealFolder, AVolumeThatMovesWhileItsContainerIsRenamedKeepsItsSecretAsAFormerOne) {
  std::filesystem::create_directories(dir / "a");
  const std::string first = secret_of(dir / "a", {"first", "", "one boot"});
  std::filesystem::copy(dir / "a", dir / "b");
  std::filesystem::remove_all(dir / "a");
  EXPECT_THAT(own_secret(dir / "b", {"second", "", "another"}).former, ElementsAre(first));
}

TEST_F(RealFolder, FilesThatMoveToANewFolderKeepTheirSecretAsAFormerOne) {
  std::filesystem::create_directories(dir / "a");
  const std::string first = secret_of(dir / "a");
  std::filesystem::copy(dir / "a", dir / "b");
  std::filesystem::remove_all(dir / "a");
  EXPECT_THAT(own_secret(dir / "b").former, ElementsAre(first));
}

TEST_F(RealFolder, ACopyAtAMovedFoldersFirstPathHasAnotherSecret) {
  std::filesystem::create_directories(dir / "a");
  secret_of(dir / "a");
  std::filesystem::rename(dir / "a", dir / "b");
  const std::string of_moved = secret_of(dir / "b");
  std::filesystem::copy(dir / "b", dir / "a");
  const OwnSecret of_copy = own_secret(dir / "a");
  EXPECT_NE(of_copy.present, of_moved);
  EXPECT_THAT(of_copy.former, ElementsAre(of_moved));
  EXPECT_EQ(secret_of(dir / "a"), of_copy.present);
}

TEST(DiskFault, IsASyncThatNeverEnds) {
  DiskFault fault;
  const auto now = std::chrono::steady_clock::now();
  fault.note_sync(now);
  EXPECT_EQ(fault.take(), "");
  fault.note_sync(now - std::chrono::hours(1));
  EXPECT_NE(fault.take(), "");
  fault.note_sync(std::nullopt);
  EXPECT_EQ(fault.take(), "");
}

}  // namespace
}  // namespace ringcheck::fleet

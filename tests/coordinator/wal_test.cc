#include "coordinator/gate/wal.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <fstream>

#include "coordinator/common/small_file.h"
#include "coordinator/etcd/high_water.h"
#include "coordinator/etcd/wal_salvage.h"
#include "coordinator/store/remains.h"
#include "coordinator/store/replicas.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMember = 0x8e9e05c52164694d;

std::string varint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}
std::string number_field(int field, uint64_t value) { return varint(field << 3) + varint(value); }
std::string bytes_field(int field, const std::string& bytes) {
  return varint(field << 3 | 2) + varint(bytes.size()) + bytes;
}

class Wal : public testing::Test {
 protected:
  Wal() { begin_file(); }
  ~Wal() override { fs::remove_all(folder_); }

  void record(int type, const std::string& data) {
    crc_.process_bytes(data.data(), data.size());
    std::string frame = number_field(1, type) + number_field(2, crc_.checksum()) + bytes_field(3, data);
    const uint64_t padding = -frame.size() % 8;
    const uint64_t header = frame.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
    files_.back().append(reinterpret_cast<const char*>(&header), 8).append(frame).append(padding, '\0');
  }
  void begin_file(uint64_t member = 5, uint64_t cluster = 77) {
    files_.emplace_back();
    record(4, "");
    record(1, number_field(1, member) + number_field(2, cluster));
  }
  void entry(uint64_t term, uint64_t index) {
    record(2, number_field(2, term) + number_field(3, index) + bytes_field(4, std::string(1500, 'x')));
  }

  DiskReport read() const {
    fs::create_directories(folder_ / "member" / "wal");
    for (size_t i = 0; i < files_.size(); ++i) {
      std::ofstream(folder_ / "member" / "wal" / (std::to_string(i) + ".wal")) << files_[i];
    }
    return read_wal(folder_).disk;
  }

  const fs::path folder_ = fs::temp_directory_path() / ("ringcheck-wal-" + std::to_string(getpid()));
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc_;
  std::vector<std::string> files_;
};

TEST_F(Wal, IsEmptyWithoutEntries) {
  EXPECT_TRUE(read_wal(folder_).disk.empty());
  EXPECT_TRUE(read().empty());
}

TEST_F(Wal, EndsAtTheEntryWrittenLast) {
  entry(2, 8);
  entry(2, 9);
  begin_file();
  entry(3, 8);  // A new leader overwrote the two.
  begin_file();
  files_.back().append(4096, '\0');
  EXPECT_EQ(read(), (DiskReport{77, 3, 8}));
}

TEST_F(Wal, CountsASnapshotOnlyOnceItIsCommitted) {
  entry(2, 8);
  record(5, number_field(1, 500) + number_field(2, 4));
  EXPECT_EQ(read(), (DiskReport{77, 2, 8}));
  record(3, number_field(1, 4) + number_field(3, 500));
  EXPECT_EQ(read(), (DiskReport{77, 4, 500}));
}

TEST_F(Wal, IsSalvagedAcrossDamageUnlessThatMayHideANewLeadersEntry) {
  const auto commit = [&](uint64_t index) { record(3, number_field(1, 2) + number_field(3, index)); };
  const auto salvaged = [&] {
    EXPECT_TRUE(read().damaged);
    std::string marks;
    visit_committed_requests(folder_,
                             [&](std::string_view, bool after_gap) { marks += after_gap ? "|x" : "x"; });
    return marks;
  };
  const auto damaged_entry = [&](uint64_t term, uint64_t index) {
    entry(term, index);
    files_[0][files_[0].size() - 100] = 'y';
  };
  damaged_entry(2, 7);
  entry(2, 8);
  commit(8);
  entry(2, 9);
  EXPECT_EQ(salvaged(), "|x");
  damaged_entry(3, 9);
  commit(9);
  entry(3, 10);
  EXPECT_EQ(salvaged(), "|x");
  entry(3, 11);
  entry(4, 11);
  commit(11);
  EXPECT_EQ(salvaged(), "|x|xx");
}

TEST_F(Wal, LeavesNoEntryThatMayHaveLostItsPlaceUnlessItIsTheLast) {
  uint64_t index = 0;
  const auto write = [&](uint64_t number, uint64_t id, uint64_t previous, bool is_damaged = false) {
    const std::string value = encode_entry({.id = id, .previous = previous}).value();
    record(2, number_field(2, 2) + number_field(3, ++index) +
                  bytes_field(4, bytes_field(1, entry_key(number)) + bytes_field(2, value)));
    if (is_damaged) files_[0][files_[0].size() - 20] ^= 1;
    record(3, number_field(1, 2) + number_field(3, index));
  };
  write(1, 10, 0);
  write(2, 20, 10);  // Only its order shows that it has won.
  write(2, 21, 10);
  write(3, 30, 20, true);
  write(4, 40, 30);
  write(5, 50, 40, true);
  write(5, 51, 40);
  write(6, 60, 50, true);
  write(7, 70, 60);
  write(8, 81, 71, true);
  write(8, 80, 70);
  ASSERT_TRUE(read().damaged);
  const Remains remains(folder_, true);
  std::vector<uint64_t> ids;
  for (const auto& [number, entry] : remains.entries()) ids.push_back(entry.id);
  EXPECT_EQ(ids, (std::vector<uint64_t>{10, 20, 40, 70, 80}));
  EXPECT_EQ(remains.end(), (LogPosition{8, 80}));
  EXPECT_EQ(Remains(folder_, false).entries().rbegin()->second.id, 70U);
}

TEST_F(Wal, DropsATornLastRecord) {
  entry(2, 8);
  const size_t whole = files_[0].size();
  entry(2, 9);
  const std::string full = files_[0];
  for (size_t size = whole; size < full.size() - 8; size += 97) {
    files_[0] = full.substr(0, size);
    EXPECT_EQ(read(), (DiskReport{77, 2, 8})) << size;
  }
  files_[0] = full;
  files_[0].replace(2048, 512, 512, '\0');
  EXPECT_EQ(read(), (DiskReport{77, 2, 8}));
}

// The checksum does not cover a record's type.
TEST_F(Wal, IsDamagedByAnyFlippedBitInAType) {
  std::vector<size_t> starts = {0};
  const auto mark = [&] { starts.push_back(files_[0].size()); };
  files_[0].clear();
  crc_.reset();
  record(4, "");
  mark();
  record(1, number_field(1, kMember) + number_field(2, kMember + 1));
  mark();
  record(5, number_field(1, 0) + number_field(2, 0));
  for (const uint64_t vote : {uint64_t{0}, kMember}) {
    mark();
    entry(2, 8);
    mark();
    record(3, number_field(1, 2) + number_field(2, vote) + number_field(3, 8));
  }
  begin_file(kMember, kMember + 1);
  begin_file(kMember, kMember + 1);
  ASSERT_FALSE(read().damaged);
  for (const size_t start : starts) {
    for (int bit = 0; bit < 8; ++bit) {
      files_[0][start + 9] ^= static_cast<char>(1 << bit);
      EXPECT_TRUE(read().damaged) << start << " " << bit;
      files_[0][start + 9] ^= static_cast<char>(1 << bit);
    }
  }
}

TEST_F(Wal, IsNotDamagedByALackOfDescriptors) {
  entry(2, 8);
  ASSERT_FALSE(read().damaged);
  // UndefinedBehaviorSanitizer needs descriptors to check a type that it has not yet met, so it meets these
  // now.
  fs::create_directories(folder_ / "other/member");
  std::ofstream(folder_ / "other/member/wal") << "no folder";
  ASSERT_TRUE(read_wal(folder_ / "other").disk.damaged);
  ASSERT_THROW(throw_if_exhausted(EMFILE), std::system_error);

  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit none{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const auto fails = [](const auto& call) {
    try {
      call();
    } catch (const std::system_error&) {
      return true;
    }
    return false;
  };
  const bool log_fails = fails([&] { read_wal(folder_); });
  const bool mark_fails = fails([&] { HighWater(folder_).on_disk(); });
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(log_fails);
  EXPECT_TRUE(mark_fails);
}

TEST_F(Wal, IsDamagedByAFlippedBitOrATearInAnEarlierFile) {
  entry(2, 8);
  entry(2, 9);
  files_[0][700] ^= 1;
  EXPECT_TRUE(read().damaged);
  files_[0][700] ^= 1;
  begin_file();
  files_[0].replace(2048, 512, 512, '\0');
  EXPECT_TRUE(read().damaged);
}

TEST_F(Wal, IsDamagedByAFlippedBitInItsOldestFile) {
  entry(2, 8);
  begin_file();
  begin_file();
  ASSERT_FALSE(read().damaged);
  files_[0][700] ^= 1;
  EXPECT_TRUE(read().damaged);
}

}  // namespace
}  // namespace ringcheck::coordinator

#include "coordinator/gate/store_owner.h"

#include <fmt/format.h>

#include <fstream>

#include "base/cluster_file.h"
#include "base/error.h"
#include "coordinator/common/folder.h"
#include "coordinator/etcd/wal_record.h"
#include "coordinator/gate/database.h"

namespace ringcheck::coordinator {
namespace {

// A log file's second record names it. A damaged id is no member's, so the checksum is not needed.
uint64_t member_id_in(const std::filesystem::path& wal_file) {
  std::ifstream file(wal_file, std::ios::binary);
  std::string frame;
  for (int count = 0; count < 2; ++count) {
    uint64_t header = 0;
    file.read(reinterpret_cast<char*>(&header), sizeof header);
    frame.resize(std::min(header & kWalLengthMask, kMaxWalRecordBytes));
    file.read(frame.data(), std::ssize(frame)).ignore(-std::ssize(frame) & 7);
  }
  const auto metadata = parse_wal_message(parse_wal_message(frame).value_or(WalMessage()).bytes);
  return metadata ? metadata->number[1] : 0;
}

// Its JSON in the database, if any.
std::string owner_of(const std::filesystem::path& data_dir) {
  try {
    const std::vector<std::filesystem::path> files = wal_files(data_dir);
    return files.empty() ? "" : read_members(data_dir)[fmt::format("{:x}", member_id_in(files[0]))];
  } catch (const std::system_error&) {
    return "";
  }
}

}  // namespace

void require_own_store(const std::filesystem::path& data_dir, int index) {
  const std::string owner = owner_of(data_dir);
  // Its name and its socket both have the index, so one flipped bit shuts out no coordinator.
  if (owner.find(fmt::format("member{}", index)) != std::string::npos) return;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (owner.find(Folder::member_socket(member)) == std::string::npos) continue;
    throw InputError(fmt::format("{} is the job store of coordinator {}; put it in that one's folder",
                                 data_dir.string(), member));
  }
}

}  // namespace ringcheck::coordinator

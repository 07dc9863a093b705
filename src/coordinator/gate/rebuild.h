// Gives the database of a stopped etcd a new log, in place of a damaged one, or its log a new database.
//
// The database holds the effect of every entry up to its applied index, and the members. So a snapshot at
// that index replaces the old log's past, and the sound entries that follow it are carried over. If the
// high-water mark names more of the job log than that, the rest counts as lost entries (store/gaps.h).
//
// A log that has every entry since the founding is simply copied, and etcd applies it to an empty database.
//
// The new log has other terms and no votes, so Raft must never meet it together with an old one. Only a
// restore may ask for it, and it comes into place at once with a mark that names that restore. Thread-safe.
#pragma once

#include <filesystem>
#include <string>

#include "coordinator/common/folder.h"
#include "coordinator/etcd/high_water.h"
#include "coordinator/gate/wal.h"

namespace ringcheck::coordinator {

enum class Rebuild : uint8_t { kNone, kFromDatabase, kFromLog };

// For a disk that counts as damaged. Throws std::system_error.
Rebuild way_to_rebuild(const std::filesystem::path& data_dir, const HighWaterMark& mark, WalReach reach);

// The bytes of the requests that a new log would hold. Throws std::system_error.
std::string writes_to_carry_over(const std::filesystem::path& data_dir);

// The old folder moves to `aside` as it is, once the new one is whole. Throws std::runtime_error.
void rebuild_store(Rebuild way, const Folder& folder, int member, const HighWaterMark& mark,
                   const std::filesystem::path& aside);

// Finishes or undoes a rebuild that a crash cut short. Call it before anything reads the data. Throws
// std::system_error.
void settle_rebuild(const Folder& folder);

}  // namespace ringcheck::coordinator

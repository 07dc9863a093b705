// Makes a damaged store anew from what is left in its files (store/remains.h): a database with those values,
// and a log that begins with a snapshot of it. Where the job log has gaps, they are filled from the other
// disks or count as lost entries (store/gaps.h).
//
// The new log has other terms and no votes, so Raft must never meet it together with an old one. Only a
// restore may ask for it, and it comes into place at once with a mark that names that restore. Thread-safe.
#pragma once

#include <filesystem>

#include "coordinator/common/folder.h"
#include "coordinator/etcd/high_water.h"

namespace ringcheck::coordinator {

// `cluster` is etcd's id for the cluster, or 0 if no disk knows it. The old folder moves to `aside` as it is,
// once the new one is whole. Throws std::runtime_error.
void rebuild_store(const Folder& folder, int member, uint64_t cluster, const HighWaterMark& mark,
                   const std::filesystem::path& aside);

// Finishes or undoes a rebuild that a crash cut short. Call it before anything reads the data. Throws
// std::system_error.
void settle_rebuild(const Folder& folder);

}  // namespace ringcheck::coordinator

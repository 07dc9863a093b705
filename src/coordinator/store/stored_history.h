// Tells the start gate which entries of the job log this member holds. Thread-safe.
#pragma once

#include "coordinator/common/history.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/store/kept_databases.h"

namespace ringcheck::coordinator {

// Reads all the files of a stopped etcd. `vouched` is its high-water mark. Throws std::system_error.
History read_history(const KeptDatabases& files, LogPosition vouched);

// Whether a running etcd has no entry in that place, or another. Throws EtcdError.
bool lacks_entry(const EtcdClient& etcd, LogPosition entry);

}  // namespace ringcheck::coordinator

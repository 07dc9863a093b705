// Who a worker is, and which workers are revoked. docs/recovery.md says what revoking does.
#pragma once

#include <compare>
#include <set>
#include <string>

namespace ringcheck {

// The name outlasts a lost disk, and the id a change of name.
struct WorkerIdentity {
  std::string name;
  std::string id;  // A hash of a secret in the worker's folder, so no other worker can claim it.

  auto operator<=>(const WorkerIdentity&) const = default;
};

// A name can be let in again. An id is revoked for good, and with it all that was searched under it.
struct RevokedWorkers {
  std::set<std::string> names;
  std::set<std::string> ids;

  bool covers(const WorkerIdentity& worker) const {
    return names.contains(worker.name) || ids.contains(worker.id);
  }
  bool operator==(const RevokedWorkers&) const = default;
};

}  // namespace ringcheck

// Who a worker is, and which workers are revoked. docs/recovery.md says what revoking does.
#pragma once

#include <algorithm>
#include <compare>
#include <set>
#include <string>
#include <tuple>
#include <vector>

namespace ringcheck {

// The name outlasts a lost disk, and the id a change of name.
struct WorkerIdentity {
  std::string name;
  std::string id;  // A hash of a secret in the worker's folder, so no other worker can claim it.
  // The ids from which this one came, oldest first (worker/own_secret.h). Revoking any of them revokes it.
  // They take no part in comparisons.
  mutable std::vector<std::string> former{};

  auto operator<=>(const WorkerIdentity& other) const {
    return std::tie(name, id) <=> std::tie(other.name, other.id);
  }
  bool operator==(const WorkerIdentity& other) const { return name == other.name && id == other.id; }

  bool has_any_of(const std::set<std::string>& ids) const {
    return ids.contains(id) ||
           std::ranges::any_of(former, [&](const auto& one) { return ids.contains(one); });
  }
};

// A name can be let in again. An id is revoked for good, and with it all that was searched under it.
struct RevokedWorkers {
  std::set<std::string> names;
  std::set<std::string> ids;

  bool covers(const WorkerIdentity& worker) const {
    return names.contains(worker.name) || worker.has_any_of(ids);
  }
  bool operator==(const RevokedWorkers&) const = default;
};

}  // namespace ringcheck

// Mends values that have gone bad in this coordinator's copy of the store. etcd's database has no checksums,
// so etcd serves such a value as if nothing had happened, and passes it on to a member that it refills.
//
// It is only for values that never change once they are saved. Writing those again is always safe, and mends
// every member. Thread-safe.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "coordinator/etcd/etcd_client.h"

namespace ringcheck::coordinator {

class PeerPort;

using SoundnessTest = std::function<bool(const std::vector<KeyValue>&)>;

class Mender {
 public:
  Mender(int index, const EtcdClient& etcd, PeerPort& port);

  // Saves again, and gives, the first other coordinator's copy of the range that passes the test.
  // Throws EtcdError if there is none now, or it cannot be saved.
  std::vector<KeyValue> mend(const KeyRange& range, const SoundnessTest& is_sound) const;

 private:
  std::optional<std::vector<KeyValue>> copy_of(const KeyRange& range, int member) const;

  const int index_;
  const EtcdClient& etcd_;
  PeerPort& port_;
};

}  // namespace ringcheck::coordinator

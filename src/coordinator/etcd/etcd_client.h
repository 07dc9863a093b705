// The few calls that a coordinator makes to its own etcd, through etcd's JSON gateway. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/service_limits.h"
#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

// A call failed or got no answer in time. If it was a write, it may still commit.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct KeyValue {
  std::string key;
  std::string value;

  auto operator<=>(const KeyValue&) const = default;
};

// The keys from `first` up to but not including `end`; or the key `first` alone, if `end` is empty.
struct KeyRange {
  std::string first;
  std::string end;
  size_t limit = 0;  // If not 0, only the first so many.
};

inline constexpr size_t kMaxTransactionKeys = 1024;

struct Transaction {
  std::vector<std::string> if_absent;
  std::vector<std::string> if_present;
  std::vector<KeyValue> if_equal;
  std::vector<KeyValue> if_below;  // The key's value sorts before this one.
  std::vector<KeyValue> puts;
  std::vector<std::string> deletes;
  std::vector<KeyRange> reads;  // Made last, whether or not the conditions hold.
};

struct TransactionResult {
  bool succeeded = false;
  std::vector<std::vector<KeyValue>> reads;
};

struct EtcdStatus {
  uint64_t cluster = 0;
  bool leader = false;
  uint64_t term = 0;
  uint64_t applied = 0;  // The last Raft entry that it has carried out.
  uint64_t used_bytes = 0;
  bool alarmed = false;
  std::string version;
};

class EtcdClient {
 public:
  explicit EtcdClient(std::string socket_path) : socket_path_(std::move(socket_path)) {}

  // Always goes through the Raft log, even with nothing to write. So it succeeds only with a majority, and
  // its reads are never stale, which etcd 3.4.23 does not ensure for a plain read.
  TransactionResult commit(const Transaction& transaction, Duration timeout) const;

  // What this member has applied so far: only committed data, but perhaps not the latest.
  std::vector<std::vector<KeyValue>> read_local(const std::vector<KeyRange>& ranges, Duration timeout) const;

  EtcdStatus status(Duration timeout) const;

  // Only etcd's leader can do this.
  void hand_leadership_to(int member, Duration timeout) const;

  // Lifts the ban on writes that etcd keeps in a store which once reached etcd's own quota.
  void clear_space_alarms(Duration timeout) const;

  // When the last request began that etcd has answered.
  Clock::time_point heard_at() const { return heard_at_; }

 private:
  nlohmann::json post(const char* path, const nlohmann::json& body, Duration timeout) const;

  std::string socket_path_;
  mutable std::atomic<Clock::time_point> heard_at_{};
};

}  // namespace ringcheck::coordinator

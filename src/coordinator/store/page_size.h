// How many values to ask of etcd at once. etcd bounds an answer only by their number, and each may have 1
// MiB. So the number is never large, and falls after an answer that was large or never came. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "coordinator/etcd/etcd_client.h"

namespace ringcheck::coordinator {

class PageSize {
 public:
  static constexpr size_t kMost = 32;

  // `fetch` reads up to the given number of values.
  template <typename Fetch>
  std::vector<KeyValue> read(const Fetch& fetch) {
    constexpr size_t kLargeBytes = 2 << 20;
    const size_t count = count_;
    try {
      std::vector<KeyValue> pairs = fetch(count);
      size_t bytes = 0;
      for (const KeyValue& pair : pairs) bytes += pair.value.size();
      count_ = std::clamp<size_t>(bytes > kLargeBytes ? count / 2 : count * 2, 1, kMost);
      return pairs;
    } catch (const EtcdError&) {
      count_ = 1;
      throw;
    }
  }

 private:
  std::atomic<size_t> count_ = 4;
};

}  // namespace ringcheck::coordinator

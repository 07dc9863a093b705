// The certificate that a coordinator issues for its own API. For one thread at a time.
#pragma once

#include <utility>

#include "coordinator/common/clock.h"
#include "net/tls.h"

namespace ringcheck::coordinator {

class IssuedCertificate {
 public:
  IssuedCertificate(ClusterFile cluster, int index) : cluster_(std::move(cluster)), index_(index) {}

  // The same one for as long as the clock, which may be set at any time, is well inside its dates.
  net::Tls at(int64_t unix_ms) {
    if (const Duration age(unix_ms - issued_ms_); !tls_ || age < -1h || age > 365 * 24h) {
      tls_ = net::tls_of_api(cluster_, index_);
      issued_ms_ = unix_ms;
    }
    return tls_;
  }

 private:
  ClusterFile cluster_;
  int index_;
  net::Tls tls_;
  int64_t issued_ms_ = 0;
};

}  // namespace ringcheck::coordinator

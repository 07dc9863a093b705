#include "coordinator/api/issued_certificate.h"

#include <gtest/gtest.h>

#include "net/test_cluster.h"

namespace ringcheck::coordinator {
namespace {

TEST(IssuedCertificate, IsKeptUntilTheClockLeavesItsDates) {
  const net::TestCluster keys;
  IssuedCertificate issued({.coordinators = {{"127.0.0.1"}}, .credentials = keys.credentials}, 0);
  const auto after = [&, start_ms = unix_time_ms()](Duration time) {
    return issued.at(start_ms + time.count());
  };
  const net::Tls first = after(0h);
  EXPECT_EQ(after(300 * 24h), first);
  const net::Tls second = after(-48h);
  EXPECT_NE(second, first);
  EXPECT_NE(after(3 * 365 * 24h), second);
}

}  // namespace
}  // namespace ringcheck::coordinator

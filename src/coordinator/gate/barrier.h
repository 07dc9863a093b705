// The step of a warm round (gate.h) that both running members must take part in.
#pragma once

#include "coordinator/etcd/etcd_client.h"

namespace ringcheck::coordinator {

inline constexpr Duration kBarrierStepTimeout = 2s;

// A leader remembers how far the absent member's log went, and etcd panics if that member returns with less.
// A leader who was elected after the member stopped remembers nothing. etcd gives the term of the last entry
// that it has applied, so a write comes before each reading. `Etcd` is as EtcdClient. Throws EtcdError.
template <typename Etcd>
void change_leader_and_write(Etcd& etcd, int partner) {
  etcd.commit({}, kBarrierStepTimeout);
  const uint64_t term = etcd.status(kBarrierStepTimeout).term;
  etcd.hand_leadership_to(partner, kBarrierStepTimeout);
  etcd.commit({}, kBarrierStepTimeout);
  if (etcd.status(kBarrierStepTimeout).term <= term) throw EtcdError("the term did not rise");
  etcd.commit({}, kBarrierStepTimeout);
}

}  // namespace ringcheck::coordinator

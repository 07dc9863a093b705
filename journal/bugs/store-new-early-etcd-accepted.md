# Any etcd 3.4 was accepted

State: fixed

Found by a reviewer (a model), who read etcd's source; no failure was seen. The gate assumes that an entry which etcd has applied is in its log on disk. By that review, etcd makes sure of this only from 3.4.21, so with an earlier one
a power cut could make a sound disk count as damaged.

**Fix.** A coordinator demands 3.4.22 or a later 3.4. Debian 12 has 3.4.23.

**Test.** `test_an_etcd_whose_log_the_gate_cannot_trust_never_sees_the_data`.

# One encrypted link, and who can prove what

## The problem

0.1.0 had two authenticated links. Coordinators used TLS 1.2 with a pre-shared key. Workers used an HMAC handshake and then
checksummed frames in the clear, so every variant's text was readable on the wire, and so was every token, since the API was plain
HTTP. Reading the handshake showed a third fault: both ends proved `worker.key`, so any worker could pose as a coordinator.

Two things limited the design. Coordinators of 0.1.0 and 0.2.0 must form a majority during an upgrade, so the peer port's wire had
to stay. And the links carry the search, on machines of one core.

## Which link

TLS stayed. Its frames (a length, then the payload) became everyone's, and the checksum went, since the cipher's tag does its job.
Two implementations were built behind one interface. `link_costs` runs both ends on one thread over loopback, with 512 links of which
64 are busy, on an AMD EPYC that other builds were using. CPU figures are for both ends together.

| | 0.1.0, in the clear (1d5e5f0) | Asio's TLS stream (1f35949) | OpenSSL driven directly (cc4c9d1) |
|---|---|---|---|
| an idle end | 2 KB | 92 KB | 22 KB |
| a frame of 100 bytes | 6.0 µs | 9.4 µs | 8.3 µs |
| a frame of 4 KiB | 6.4 µs | 11.3 µs | 9.9 µs |
| frames of 64 KiB | 0.34 ns a byte | 1.3 ns | 0.73 ns |
| a handshake | 0.08 ms | 3.2 ms | 3.2 ms |

Asio's stream is half the code, but it keeps four buffers of 17 KiB for each link and makes a system call for each record. A
coordinator with 1,000 workers would hold 92 MB for them. The direct link gives OpenSSL a BIO that only queues, sends up to 128
records in one call, and lets OpenSSL free its buffers between reads. Of its extra 0.39 ns a byte, 0.35 is the cipher itself, twice, at
the 5.7 GB/s that `openssl speed` gives. ChaCha20 ran at 5.4 GB/s on this AVX-512 core, so the choice of AES rests on smaller cores,
and was not measured there.

The 3.2 ms were a surprise, and the same in both. The profile was all big-number arithmetic, which a pre-shared key should not
need. The machine's OpenSSL configuration put P-384 first, for which OpenSSL 3.0 has no fast code. With X25519 named first, a
handshake takes 0.33 ms and an idle end 17 KiB. A worker with 64 peers so pays about 10 ms once, and 1.1 MiB. The API still follows
the machine's configuration. A link between a worker and a coordinator, with its two signatures, takes 0.86 ms and 22 KiB an end.

One plan was to leave loopback unencrypted, to keep `up` fast. It was dropped after a profile: on `lanes.ring` with 1e8 states and 4
workers, libcrypto took 1.8% of the workers' CPU. One path is worth more than that, and every local test now tests it.

Two traps in OpenSSL. A TLS 1.3 server may ignore the offered key and show any certificate, which a client accepts unless it
verifies; so a dialer verifies, against an empty store, and a test holds that. But a listener with the same setting refused every
pre-shared key, so the setting is made for each dialed link and not on the context.

## Which certificates

The usual design is an authority's key on the administrator's machine and a certificate file for each node. That changes every
deployment step, needs a new certificate for each replaced machine, and expires all together one night.

Instead the authority's key is derived from `coordinator.key`, and its certificate travels in `cluster.json`. Machines get the same
files as before, a coordinator issues its own server certificate, and the upgrade is one command. Nothing is given away, since that key
already signs the administrator's tokens. The new risk is a browser that trusts an authority whose key lies on three servers, so the
certificate carries name constraints. OpenSSL, curl, Python in strict mode and Chromium accept it; Firefox and Safari were not tried.

A single self-signed certificate for all three hosts would have been simpler. But clients must then hold exactly that certificate, so
replacing one coordinator would lock out everyone with yesterday's `cluster.json`.

Between nodes, only keys are compared. A date or a name would add no proof there, and a way to fail.

## Revocation

In 0.1.0 a coordinator checked its own copy of the revocations, so one that was paused or cut off went on serving a revoked token.

| design | what it costs |
|---|---|
| Acknowledge only once all three have applied it. | No revocation while one is down, which is when it may be needed most. |
| A lease: wait out any coordinator that has not confirmed. | Rests on clocks, and a cut-off coordinator must refuse all the same once its lease ends. |
| Ask a majority before each request. | One more round for each request. |

The last was built, as the only one with no timing in its argument. With a round that was a write to etcd on a busy disk, the median
submission went from 13 to 20 ms, and `/cluster` from 1 to 7 ms.

It cost a feature: a coordinator without a majority used to give the finished jobs that it knew. It cannot tell two dead peers from two
that are acknowledging a revocation without it, so no design keeps both. `/cluster` and `/metrics` still answer then, with only the
health of the coordinators, because an operator needs them most at that moment.

A read-only token has a fifth part even if it never expires. 0.1.0 takes every role but `admin` for a user, so during an upgrade an
old coordinator would have let it submit. It refuses a token of five parts.

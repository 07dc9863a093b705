# Tests that changed when strays came to be followed

Read by a second reader (a model).

- `differential/comparison.cc` no longer holds merged steps against literal ones if the room for copies overflows. Outdated by design, and it hides no false `safe`.
  Where merged steps find no violation, only their own overflow excuses them, and a job never calls such a search `safe`. If they miss an overflow or a violation and would so decide, the comparison still fails.
  A post that passes an expiry only keeps more copies, so it can add an overflow. With a full log, that costs the newer copy, which is the disagreement.
  18 rings with room for 1, 2 and the default got the same verdict from a job with and without `--literal`.
  What is lost: where merged steps find a violation and literal ones overflow, their kinds and situations are not compared.
- `test_strays.py`, six cases that expected `incomplete` and now expect a violation. All are outdated by design: by its sequence numbers, hardware has each run.
  - Three atomics that run again (unacknowledged, failed, acknowledged): a copy has the first number, which the responder expects again after its reset. It was sent before the result or the `close`.
  - "an atomic gets a result from before the reset": the trace is not the run of its name, but also a copy that runs twice. The atomic was posted between the two resets, with the first number.
  - "a write takes the acknowledgement of one from before the reset": the old write's copy uses the first number, so the new write is acknowledged and has no effect.
  - An end that resets alone: the old acknowledgement has the new write's number, and the peer, in error, drops the write.

  They asked only for some violation. The first five now also ask that the job had to follow strays to find it.
- `stale-packets-never-go-back.ring` with `RESETS_BETWEEN=1` expected a violation that [no sequence numbers allow](../bugs/verdicts-stale-packets-in-any-order.md). It now sends another write first, and expects the same. `test_sequence_numbers.py` has the old shape.

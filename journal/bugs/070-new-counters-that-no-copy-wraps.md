# Some counters still meet no wrap in any copy

State: open

- **Found by** a reader of the code (a model).
- **How it shows.** `safe` for `put > got` with a modulus of 60,000, and for `put != 0` in a variant with no stream. Each `safe` is true of the job's own runs, and has the caveat that nothing wrapped.
- **Cause.** A modulus below 65,535 is left to the job's own runs. Only a stream tells which parameter is the length, and a moved start reads a counter from its start where it meets a small constant. So a test for a constant is also missed on an epoch, which no length wraps.
- **Two more,** from a tester of the last fixes (a model). With a literal length and `mod 65536`, the tests `tail < 65535` and `tail / 40000 == 0` pass as `safe`.
- **A fix** would try each modulus that the job's runs did not wrap, and keep the real comparison in the moved copy.
- **Test.** `tests/known_issues/test_counters.py`, expected to fail.

# A fenced write never left a closed end

State: fixed

Found by a tester of the rules (a model). A source that was reused after a `close` was never read, though the read before it could still succeed.

**Cause.** An error dropped every packet that a fence held.

**Fix.** Packets stay if all that their fence waits for was served before the error. The first error completion drops them. A direction with fences has late successes.

**Source.** rxe's `rxe_wqe_is_fenced` holds a request only while reads or atomics are outstanding, and does not look at the end's state. ibv_post_send(3) gives a buffer back only with its completion. So nothing forbids the run; no driver was shown to have it.

**Cost.** One to four more states in the test. Only ends that have fences and can be closed or deny a key are affected.

**Test.** `tests/litmus/late-acknowledgement-lifts-a-fence.ring`, which fails on 0.5.0.

**What failed.** The first fix passed its case only through the second search. The rule for dead completions still took the late success away, so it now keeps that beside fences.

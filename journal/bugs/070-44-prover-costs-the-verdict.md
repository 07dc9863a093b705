# A failure of the prover cost a job its verdict

State: fixed

**Found by** a tester of the prover and a reviewer (models), as bugs 44 and 46. Both take `RINGCHECK_INDUCTION=1`.

**How it showed.** Six independent rings, which the search proves in 0.4 s, ended `incomplete`, since the prover needed 3 GiB. And once an upgrade had replaced `ringcheck-prover` under running workers, their jobs failed.

**Cause.** Nothing counted the prover's memory, it was started by its path, and any failure of that child ended the job.

**Fix.** [The work after 0.7.0](../induction-by-default.md#one-program) counts its memory and links it into the one program, so the first case was gone, and the second has no prover to replace.
What still fails in an attempt or its checks now goes through `Errands::failure_of`, as other tries do: the job searches, and its result says why there is no proof.

**Cost.** With induction on, a worker that is too small can give another method than a larger one.

**Test.** `test_the_program_needs_no_other_beside_it`, and `FailedTry.IsACrashALimitOrALackOfMemoryButNoStop`. No test makes the prover itself fail: we found no small variant that does, even in 256 MiB.

# A `safe` passed on a finish that no real run may have

State: partly fixed; the rest: open

**Found by** a tester who checked the clients' record (a model).

**How it showed.** Only a run that no sequence numbers allow got to the end. A small size had status 3. A larger one passed, and so did the small one on a worker with 256 MiB.

**Cause.** [The searches that confirm coverage](050-28-impossible-run-covers.md) can be undecided. The result then took back its covers, but not `done_reached` or `progress_reached`.

**Fix.** It takes those back too, and the caveat says why. By itself that would have failed every such proof for any length, and each long ring whose beam ends in aborts.
So a beam of one state now goes 100,000 steps deep, and all the searches are repeated with no faults, at a fixed length. Such a run is a real one.

**Cost.** A variant whose end no search confirms has status 3, even if it has a real one. Where nothing is confirmed, the searches took up to 5.5 s more.

**Test.** `test_a_run_that_may_be_false_gives_no_pass`. `test_a_proof_for_every_length_passes_by_a_real_run` guards the other side, and passed before.

**Left.** A worker that lacks the memory for these searches still shapes the result, which is then reused. It no longer passes more than a large one, but can pass less. To hand the job on would turn a `safe` into `incomplete` where no worker is larger.
`test_a_cover_that_no_real_run_reaches_is_ruled_out_in_little_memory_too` is expected to fail.

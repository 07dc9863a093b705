# `check` wrote a trace that `replay` refused

State: partly fixed; the rest: no fix possible

Found by a review of the code (a model). A run of 28,000 wide writes gave a file of over 64 MiB.

**Cause.** The limit was checked only on reading.

**Fix.** The limit is 512 MiB, which the store, the links and the clients all carry, and it is checked where a result is made.
Past it the result is `incomplete`, says why, and has the path. A file with exactly the bytes that ringcheck writes is no longer
parsed a second time.

**Cost.** Showing a trace of that size still takes gigabytes, as `replay` narrates every step.

**Test.** `TraceFile.OneOfOver64MiBIsReadBack`.

## Past 512 MiB

The violation then ended `incomplete`. A run of 77,000 rounds of wide writes showed it, after several minutes and 3.1 GiB.

The proposal was to store the search's path, which had 1.6 MB. But a path means something only to the build that found it, and a trace must replay in every later release. So a trace still lists
literal steps, and from 2,000,000 on it packs them with zstd as they are made. Spelling out, making, replaying and telling are all streams, so the memory is that of one block.

The story of a run keeps a record for each request, so it cannot be a stream. A packed trace tells only its first faults and last steps. That is less than 0.4.0 told of traces between 2 and 40 million
steps. I chose the lower threshold since those took up to 3 GiB, and a violation that a small worker cannot replay is lost too.

**What is left, with no fix.** The file's limit stands. It now takes a run of hundreds of millions of steps with no pattern.
Some limit must stand, since the store has a quota and a run of n free choices takes n bits to tell from the others. To keep only a seed or a search's path would tie the trace to one build. The job ends `incomplete` and names the find, so no report passes it.

**Tests.** `TraceFile.APackedOneHasTheSameStepsAndNoticesDamage`, and `test_a_run_of_millions_of_literal_steps_has_a_small_trace_that_replays`.

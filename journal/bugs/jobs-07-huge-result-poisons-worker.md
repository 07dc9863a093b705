# A result of over 64 MiB broke its link for ever

State: fixed

Found by a tester of the workers and the scheduler (a model), a tester of the commands and the API, and a review of the code. The
job never ended, and neither did any other job on that worker.

**Cause.** A message was one frame, and the coordinator closed a link on a frame over its limit. The worker sent the result again
after each Hello.

**Fix.** Messages between workers and coordinators travel in fragments of 1 MiB, in both directions, and each fragment counts as a
sign of life. Raising the frame limit was considered and dropped: a worker would have seemed silent for as long as its result took
to arrive.

**Cost.** A coordinator holds about three copies of a trace while it saves it. Not measured.

**Test.** `Fragments.AMessageOfAnyLengthArrivesWhole`, and `test_a_long_trace_replays_on_the_smallest_worker`, whose result takes
several fragments.

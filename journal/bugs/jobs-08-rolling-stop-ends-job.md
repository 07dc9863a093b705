# Stopping workers in the order of their names ended a healthy job

State: fixed

Found by a tester of the workers and the scheduler (a model). Each replacement was the worker to be stopped next, so the job met
the rule of 13 deaths in a row.

**Cause.** That rule takes deaths to be independent of placement, but both went by name. An orderly stop counted as a death.

**Fix.** A worker says goodbye on SIGTERM or SIGINT, and its end is then charged to no job. After any loss, workers that are
otherwise equal are chosen by a hash, so power cuts in the order of names do not follow a job either.

**Cost.** A worker takes 20 ms longer to stop.

**Test.** `Stops.OrderlyOnesEndNoJobEvenIfTheyFollowIt`, `Stops.AJobDoesNotFollowPowerCutsInTheOrderOfNames` and
`test_a_worker_says_that_it_was_stopped`.

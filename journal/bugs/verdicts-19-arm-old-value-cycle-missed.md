# The searches disagreed on a cycle that lives on an old value

State: fixed

Found by a tester of the reductions, and by a tester with a checker of its own (models). Only small and literal steps found the hang.

Eager and pulled steps let the write land only where the thread keeps no old value. Such variants now take neither ([15](verdicts-15-assume-hides-hang.md), also for the cost), and all searches say
`stuck`. Real loads catch up in the end, so that verdict errs on the strict side. Leaving old values out of cycles would also have hidden hangs in which a word changes for ever.

Test: `tests/litmus/assume-holds-for-an-old-value.ring`.

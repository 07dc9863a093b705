# Changed tests: the order of calls, and EFA's doorbell

Read by a tester (a model) who did not change them.

- `test_all_kinds_is_safe_only_if_the_first_round_is`: the old one needed a load to pass a store across a `close`, which no longer happens, so it had to change. Its `recv` told the two rounds apart only through [a false `safe`](../bugs/verdicts-recv-behind-a-receive-is-a-fence.md) of the second. The verdict that it demands is right and stays, but both rounds now give it, and I found no variant in which only the first does.
- `Grounds.EfasDoorbellIsNamedWhereAnotherPathCanOutrunIt`: the old sentence became untrue. The same five settings are tried for the new one. As strict.
- `test_a_credit_on_another_path_outruns_a_receive_on_efa`, an expected failure: `efa-credit-outruns-doorbell.ring` has both its paths and more. Stricter.

Changed by this reader, and read by another (a model):

- `Grounds.APollThatWaitsForALateReceiveIsNamed` has a load behind its `poll`. Without one the wait assumes nothing.
  Finding: outdated by design. Both assertions are unchanged, but none asks that the old text now lacks the sentence.
- The expected failure for a `poll` behind a plain store has one too. Its old text is now `safe`, as `takes-follow-stores.ring` tests.
  Finding: right. The old text is `safe`, and the new one keeps the control with `mfence` and shows what is left of the bug. As strict.

When [calls joined the store buffer](../bugs/verdicts-poll-passes-plain-store.md):

- `Grounds.APollThatWaitsForALateReceiveIsNamed` went with the wait that it named. `shared-take-is-no-fence.ring` has the run that this wait hid.
- `takes-follow-stores.ring` now has a load behind each call. Its cases for the peer moved to `returned-receive-follows-stores.ring`.
- `Chain.PartsAreSearchedAloneWithAnyNumberOfThreads` states the late receives that its job would now raise, so that its list of searches stays the same.

A second reader (a model) found the first outdated by design, and the second as strict: each old case is in one of the two files. The third has the same assertions, but left no test of that job as written. `Chain.PartsGoOnOnceTheirReceivesAreLate` is one.

Changed by that reader, when [a `recv` got a store](../bugs/verdicts-nothing-passed-a-recv.md), and read by another (a model):

- `test_a_notice_that_is_refused_at_the_default_is_a_violation_but_proves_nothing` asked that nothing is raised. Its receives are now late, so it asks that only they and the store buffer that holds them are raised, and no queue.
  Finding: outdated by design, and as strict. The comparison is exact, so a raise of `notices` still fails it.

That reader also read a change to `efa-old-packet-shows-no-doorbell.ring`, whose last case now states the late receives that its job would raise:

- Finding: right. `test_expectations.py` compared 61 pulled states with 50 in small steps, but those were counts of two programs. Chosen steps report the variant as written, and the usual searches then confirm the `safe`.
  All engines now search the program that has more runs, in 61 states. The case as it was is no longer tested; by hand, it is `safe` on all three.

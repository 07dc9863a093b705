# Under `arm`, an eager fence hid a hang beside an `assume`

State: fixed

Found by a tester of the reductions (a model). The fence always came before the write, so an old value stayed, and gave every merged state a way out.

"More old values are no loss" holds only for a hang that no step leaves. A variant with an avoidable end now has no eager steps of threads. See
[15](verdicts-15-assume-hides-hang.md), also for the cost.

Test: `tests/litmus/assume-hang-needs-an-early-write.ring`.

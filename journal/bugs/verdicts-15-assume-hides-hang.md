# An `assume` in a loop hid another thread's deadlock

State: fixed

Found by a reading of the journal and the documents (a model). A deadlock was `safe` beside a service that could fail an assumption but need not.

A cycle counted as a hang only if each assumption that could fail also held within it. The new rule does not look at assumptions at all: a state with no way to
progress is stuck if some fair run from it is never cut. It also covers an assumption after a loop, or in a thread that waits for another's choice, which were plain ways out.
The bits that told assumptions apart are gone, and with them the limit of 64.

Fairness is weak fairness, judged in quiet states. That makes a fair set stay fair as it grows, so the largest strongly connected sets decide, and no refinement is needed
([16](verdicts-16-dead-word-hides-hang-beside-assume.md)).

I first tried to keep pulled and eager steps, with all rests judged. An eager `poll` removes the quiet states in which another thread lacks room, and under `arm` the arguments fail
outright ([17](verdicts-17-arm-eager-fence-hides-hang.md) to [19](verdicts-19-arm-old-value-cycle-missed.md)). So such variants take neither. An assumption before which its thread can neither loop nor wait keeps every reduction.

Cost: with one such `assume` added, `cursor-rewind` at its defaults takes 152,925 states, against 14,133 in 0.3.0 and 1,855 without it. No example or night has an `assume`.

Tests, in `tests/litmus`: `assume-in-a-loop-hides-no-hang.ring` (shapes 4 to 7), and `assume-retry-is-bounded.ring`, which must stay `safe`.

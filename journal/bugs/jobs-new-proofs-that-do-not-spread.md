# Some long proofs gain nothing from more workers, and still take them

State: open

Found in [the full night](../the-full-night.md). It costs time, and changes no answer.

Fifteen jobs of `duplex-credits` with `SLOTS=3 REPLIES=4` made 9.6e6 states a second on 369 workers, where one thread makes 3.3e5. Its two other shapes did little better.
They looked furthest from their end, so the scheduler gave those 39 jobs 848 workers, which delayed all the others.

**Cause.** Not found. My guess is that seeds reach few of the states, since the second stream's progress is free, so each stretch waits for the one before.
The scheduler takes a busy member for a useful one, and does not see that a larger group made no more states.

No test is expected to fail, since speed belongs in benchmarks. `bench/night full` shows it.

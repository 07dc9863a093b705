# Some long proofs gain nothing from more workers, and still take them

State: fixed

Found in [the full night](../the-full-night.md). It costs time, and changes no answer.

Fifteen jobs of `duplex-credits` with `SLOTS=3 REPLIES=4` made 9.6e6 states a second on 369 workers, where one thread makes 3.3e5. Its two other shapes did little better.
They looked furthest from their end, so the scheduler gave those 39 jobs 848 workers, which delayed all the others.

**Cause.** The scout's run delivered all of the short stream first, so seeds reached 0.2 to 0.5% of a value, and each stretch waited for the one before. The dealer asked for members by the values left, whatever they gained.

**Fix.** [Seeds put streams off](../seeds-that-put-things-off.md), and the dealer asks for fewer members if its group gains little.

**Tests.** `tests/stretch/spread_test.cc`. With one random run, the seeds of three of its variants reach 0.3, 3 and 28% of a value, where it asks for 95%.

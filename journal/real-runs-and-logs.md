# Real runs, and the prefixes of a log

`check`, `witness` and `conform` each had an idea of a real run, and the last two passed wrongly (bugs 84 to 86).
Now all ask `why_unreal()` in `job/replay.cc`. Its caller says what the run is shown for, since a run rests on a default bound only if it stops showing that with more room.

## What a witness must not meet

`final` and hangs are no part of that function: a log conforms even if its run goes on to a violation. `witness` judges them on top.
A search for progress from each quiet state took 20 s for 400 messages, against 1.1 s before. The run is mostly its own way out, and asking that first gives 1.0 s.
A first version took any hang for a violation. But the default `notices` can make the initial state stuck, so the hang goes through `why_unreal()` too.

## Prefixes

The fast search reads events from successors, so it loses those of a step that ends the run (bug 91).

| option | outcome |
|---|---|
| No eager steps at all | Not built. It still loses the event of a step whose own local code fails. |
| Rewrite each `assert` to stop its thread | Not built. It misses range errors and wrong deliveries. |
| Search literally after a violation has cut a step short | Chosen. A safe variant never takes the slow search. |

I guessed that `abort` and `assume` hide events too. They are steps of their own, and do not.

The literal search starts with the last 2,000 states of the fast search's best run, so a long log that ends at a violation costs little more than its length. To rule out every run is slow, and can end `incomplete`.

## A witness with no progress until its end

Following the run from each quiet state to its next progress was quadratic: a tester (a model) measured 35 s against 0.5 s. It is now followed only to the next quiet state, which has been judged.

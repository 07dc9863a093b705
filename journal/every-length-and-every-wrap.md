# Two claims that said too much: every length, and every wrap

## "Safe for every MESSAGES" ended at a billion

**Problem.** A sender kept its count in `0..2147483647`, as NCCL once did in an `int`. With `MESSAGES=any` the answer was `safe for every MESSAGES`, though message 2^31 is a `range` violation.
Range analysis took the length to be 1 to 1e9, found that the count always fits, and dropped the check before the rules for counts ever saw it. The same folding hid `n < 2^31`, `n >> 32` and a `mod 2^32`.
The forms themselves never needed a bound.

| option | what it does |
|---|---|
| Name the limit in the verdict. | True, but every `safe` gets a number that nobody reads, and the bug still passes a night. |
| Give the violation. | Its trace has 2^31 messages, and only a trace that replays makes a `violation`. |
| No bound at all. | `N + 1` then overflows the intervals, each count loses its lower bound, and every ring is refused. |
| **Take the length to be up to 2^62.** | One constant. A count in a type of under 63 bits is refused, with the type and what to write. |

A 64-bit counter still passes, as its author expects: at a billion messages a second, 2^62 takes 146 years.

**What it cost.** A correct ring whose counts are `mod 2^32` used to be `safe` for every length, with the caveat that nothing wrapped. It is now refused, since a period above 1,024 has no proof.
**A wrong guess** was that only counts would be hit. A *distance* in a signed 32-bit type had also passed only by the bound. It is now kept as a small number, as other distances are, so an unsigned one is accepted too, which was refused before.

## A `%` that never wraps had no caveat

**Problem.** A `mod` type that no run wraps gets a caveat. The same wrap, written as `n % 4294967295`, got none.

| option | why not, or what it costs |
|---|---|
| Lower `a % m` to a test of `a >= m` and a point of coverage. | Exact. But the test is a control dependency under `cpu = arm`, so it takes runs away, and under `any` it raises the thresholds of forms. Not built. |
| Note the wrap in native code, as for `mod`. | Dead values keep only the part of a value that a remainder reads, so the search does not know the operand. To keep it would add states. Not built. |
| Range analysis alone. | It misses every counter with a wide type. |
| **Range analysis, then random runs.** | No change to any search. A wrap that only rare runs reach gets a caveat too many, and never one too few. |

A remainder has wrapped once it was seen with two quotients. "It changed its operand" is wrong for `(tail - head + M) % M`, which changes it from the first step.

**What failed.** The first walker ended a run once no remainder had seen a new operand for a while. So it never learnt how long a calm run is if the remainder lay behind a fault, and then let every fault fire at once, in the first lap.
Runs now go on while some variable reaches a new height, and faults begin at a random step of that length.

Of the 13 examples and 6 coupled protocols at their default sizes, five get the caveat. Those that we read, such as a lap bit in a run of two laps, are true.

## Solicited events

`arm` cannot ask for solicited notices only, so a sender that forgets the mark is `safe`. Each result with a queue that is armed for notices now says so under `Assumes`. The model still lacks the run.

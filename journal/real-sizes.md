# Real sizes

Production protocols were refused before any search: `depth`, pools and arms stopped at 255, and a state at 4,096 bytes. RTRS has a send queue of 1,537.
They now stop at 4,096 and at 256 KiB. A state still costs what its queues could hold.

## What leaned on the old limits

| place | what would have happened | now |
|---|---|---|
| A step's id had 256 arms for each age | The 257th arm is taken for the first, with an old value | As many as the language allows |
| The quotient that finds an element's word was exact only below 2^18 | A neighbour is read | Exact below 2^26 |
| A rotation copied the state to an array on the stack | 256 KiB of stack | A small vector |
| A block of a level had to hold three states | An abort from 9 KiB | A state is encoded in strips of 4 KiB, and can span blocks. The bytes are the same, so logs are too. |
| A batch was 16,384 words | No state in a batch past 128 KiB | At least one |
| The guide of a trace has tables for each byte | Gigabytes | Past 4,096 bytes it only counts differing bytes |
| A tape, a random run's options and a reader of records each held a fixed number of states | 1 GiB, 2 GiB and 32 MiB | Each is also limited in words, by no less than it could take before |
| A leader's report carries the state of a walk | 256 KiB in each | Left out past 32 KiB, as for a deep walk |
| Code for each word of a queue, to remove an entry or make a key | Optimising a ring with `depth = 2048` held up one thread for over 30 s | Loops, past 64 and 128 words |

Random runs hash the ids of steps, so wider ids changed the runs of each seed on Arm. One litmus test, whose bug takes about 25,000 runs and is given 20,000, then failed.
Runs now rank choices in a way that does not depend on the limit, and those seeds give what they gave.

Larger blocks were the other way to store wide states. Each of 512 partitions would then have begun with a block of up to 1 MiB for each of two levels.

## Default bounds

Filling runs and replays took the language's limit for "as much room as possible". With 4,096 in place of 255, each job with a heartbeat would fill 16 times the places.
So a job keeps the old figures, and goes past one only for a bound that the variant's own sizes have put past it.

## Settings in a profile

A profile blamed a queue for DeepEP's states, where the cause was `atomics = any`. It now samples again under each stronger setting. Equal depths alone would hide the
gain, since a setting can change how much a step does. So the other sample also stops once it has delivered more messages. At 8 slots that gives 55 times for
`atomics = ordered`, in 4 s for the whole profile. Whole searches differ by over 2,000 times, so the factor only ranks.

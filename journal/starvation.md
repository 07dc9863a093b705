# Starvation

A barging lock and a ticket lock were both `safe`, since `stuck` asks only that progress stays within reach. Times are single runs on one core of a busy machine; counts are exact.

## The syntax

Goals have no declaration, and a thread's own goal has no name, so `goal turn[2] fair;` would have added a second way to name them. `fair progress;` works for both kinds, and a parameter can switch it.

## Which runs are fair

| option | why not |
|---|---|
| That of avoidable ends: the fabric is quiet again and again, and a thread that could move in each quiet state does | A reader under a sequence lock would be `safe`, though it can always look between two words (`torn-reads.ring`). |
| Weak fairness for each literal step, with its choice | It would force a queue that always holds two words to place the second first now and then. That leaves out real runs. |
| Weak fairness for each kind of step | One word could be passed for ever under `placement = any`. |
| Weak fairness for threads, arms, and the oldest work of each queue | It was built first, and **starved the ticket lock**: an atomic waits while another queue pair's update is unplaced, so it is not always enabled. |
| Strong fairness for all the fabric | A sender that always finds a shared pool empty is real starvation (`shared-receives.ring`). |

So the fabric is weakly fair, but for an adapter's turns among atomics. That is an assumption about hardware, and no source was read for it. The same mechanism, a debt that a cycle must pay, ends old values, late loads and discards.
To ban those from all cycles would have been simpler, but a load can be stale in every round if its word keeps changing.

## Where the search runs

It is an errand of the plan, on the reference checker, after every other search has said `safe`. So no method of proof, and no size of group, needs to know of it, and a variant without a fair goal runs as before.
`result_json` also refuses to write `safe` for a fair goal without the count of that search. The price is one core, some 10,000 to 80,000 states a second, and about 500 bytes a state.
A native search would be far quicker, but native steps leave out a guard's failed tries, and have no literal steps by which to judge duties. It was not tried.

## Reductions

| | pulled steps (safety) | cycles: dead words only | eager steps only | both |
|---|---|---|---|---|
| ticket lock, 3 clients | 5,095 | 454,998 in 10.2 s | 126,184 in 14.7 s | 23,559 in 2.7 s |
| endless ring, 8 slots | 400 | 434,473 in 5.4 s | | 9,576 in 0.7 s |
| ticket lock, 4 clients | 254,489 | | | no verdict in 80 s |

The first guess was that eager steps could never be kept. They lose a cycle only if one thread keeps a queue busy that another watches (`watcher-of-a-pipeline.ring`). Pools and resets are left out because the argument was not made for them.
Of the dead values, only words are blanked: the other rules rest on merged steps.

4,500 random variants agreed with both oracles, of which 566 were too large for the first. All 8 planted bugs were caught, the last at seed 671.

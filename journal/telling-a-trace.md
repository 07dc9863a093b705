# Telling a trace

## Literal steps in the file

The search finds a path of merged steps. Storing those would tie every saved trace to one version of the merges, and would make
replay trust the code that it is meant to check. So the file holds literal steps, and the grouping only gives the depth. The price
is in `stuck`: replay explores every literal state after the end of the trace, and gives up past 5,000,000.

## Lost acknowledgement, or late packet

In the blind fetch-and-add retry, "accept, then time out" and "time out, then accept" reach the same state at the same depth.
The search breaks ties by an order on packed states, which means nothing to a reader, and the late packet is the rarer and more
alarming story. Fixing the order in the search would have had to hold in both engines, and through every change to the packing.
Instead the finished trace is rewritten: all of an end's later arrivals and placements move before its time-out, and the
change is kept only if the run still ends in the same state. Moving only the accepts would succeed more often, but would tell a
true late write as an early one that was slow to appear.

"The same state" proved too strict. On the fast engine's path for the blind retry, the two atomics swap their results when they
are reordered, so the trace still read as a late arrival. A reordering is now also kept if its last step fails with the same message.

## A true sentence that misled

The opening sentences come from watching the run for known hazards. On the benchmark file without its `settle`, the summary said
that the consumer had loaded slot 0 while write #1 was not yet visible. That was true, but a retry had already put the same value
there, and the bug was #1 landing a lap later. A pending write now counts only if it would change the word. I found this by reading
summaries; no test could have, since the sentence was correct. The docs say that a sentence need not be the cause.

## Replay on a fix

Matching step for step stops at the first flush that a fix adds, and so calls a flush on the wrong queue pair a success. So I search
for a run that contains the old events in order, with other steps allowed in between.

At first any step was allowed that was no fault and no later event. On the tutorial's fix, that run sent message 2 as "extra steps"
to come round to the same slot, and reported that the producer now writes a 3 there. It was accurate and useless. Extra posts, stores
and deliveries may no longer come from a statement that the old trace ran, and the answer became "now producer posts
send(control, 0)", which is the fix.

One weakness is left. A fix that only makes a thread wait can block the old order of events and leave the bug, so the answer always
points to `check`.

So a blocked replay now searches on from the block. Merged steps would see further, but they start only from states that merged steps
reach, and the old execution stops anywhere. The search takes literal steps, breadth-first and then at random. A violation there changes
the outcome to `violates` and the exit status to 1, since a script that reads `blocked` as good news would be misled.

## From symptoms to causes

I read the summaries of 85 known bugs: the field bugs, the wrong answers of earlier fabrics, and each bug switch of the examples and
benchmarks. Three things were wrong with them.

A hang said where each thread waited, and not why. Each guard is now evaluated afresh on the last state, noting what it reads.
`claimed = 0, tx.completed = 3` shows a wrapped counter at a glance. The values are in the summary and not in the violation's message,
because a stored message is what lets a large hang be shown without being confirmed again. The continuation used not to be watched at all,
so a key that was denied on the way to a hang went untold. It is watched now, but only for what can stop a thread for good.

A polling read nearly always races with its word, so "sampled that new value" stood in many summaries that it had nothing to do with. It is
now kept only if the failing statement loaded that read's result. The first version of that filter also dropped the sentence about two
results that swap, where the point is that the result was not there to load.

For a duplicate, the thread's last load is often the tail and not the message. Following values exactly would need a second interpreter of
local code. Instead a delivery is traced to the latest load or notice that gave the same value, into a variable that assignments can pass on
to the delivered expression. If the number is computed, or is a constant, nothing is said.

The advice to make a process a `service` was given whenever all messages had been delivered. For a process that waits for a last
acknowledgement, following it turns a true hang into `safe`. It now needs code with no path to its end, and no queue pair in error.

## At production sizes

The fold kept every event of each failed or repeated request, and one fault fails a whole queue. So 7 of 17 traces at 128 slots passed 1,000 lines, and one had 6,052. It now keeps the first two and the last two of each series between faults, with the requests that those name.
The trace of `standby-replay` without its close, at depth 1,081, has 280 lines. Its summary had opened with a harmless retry, which is now left out beside a write that landed late.

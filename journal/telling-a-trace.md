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

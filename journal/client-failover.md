# Which coordinator a client asks first

**Problem.** Any of the three coordinators serves any request, and one may be dead, cut off or paused. A dead one refuses
the connection at once. A paused one takes the connection and says nothing, so only a time-out reveals it, and a write
sent to it may commit whenever it wakes.

**First design** (d7a6455). Start at a random coordinator, give it 3 s, go on to the next, and double the limit each
round. Every request is safe to repeat, because each job has a key. It was right, but it was slow whenever it drew the
paused one.

**Second design** (eb60241). Ask all three for the dashboard's static page at once, and start with the first that answers.
After that, go round as before.

15 submissions each, on a local cluster of a busy 32-core machine, with one coordinator and its etcd under SIGSTOP:

| design | calm, median | one paused: mean | worst | over 1 s |
|---|---|---|---|---|
| random start | 0.062 s | 1.27 s | 3.11 s | 6 of 15 |
| random start, second run | 0.064 s | 0.87 s | 3.07 s | 4 of 15 |
| probe first | 0.089 s | 0.084 s | 0.11 s | 0 of 15 |

The last row was taken later, at a higher load and with 100,000 jobs stored, so the calm column does not isolate the
probe's cost.

**Not built.** Sending the real request to a second coordinator after a short delay would compile and write a slow
submission twice, just when the cluster is slow. Probing `/api/v1/cluster` would also say who has a majority, but that
route asks the leader for a count, so a paused leader could stall all three probes.

**A wrong turn.** The first test for this made 5 submissions, and passed on the old client by luck, which it does one time
in eight. It now makes 12, and was seen to fail on the old client.

**Fate.** A submission is called unknown if any attempt got a connection and then no answer, or an error that does not
promise that nothing was saved. A later "no majority" from another coordinator does not clear that.

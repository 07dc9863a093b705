# Buffered posts, Arm, device memory and ownership

## A post that is no full fence

0.1.0 called `x = 1; write(q, ...); a = y | y = 1; mfence; b = x` safe for a = b = 0. In rdma-core, mlx5's `post_send_db` has only
a compiler barrier and `sfence` around the doorbell on x86, and neither holds a load back. Its queue pair's spin lock would, but
that lock can be switched off.

The research notes say that a post "enters the send queue" when it leaves the store buffer. Taken literally, `has_room` would be
true just after the post that filled the queue, and a full queue could not overflow. mlx5 counts the place within the call. So a
buffered post keeps its place at once. For the same reason another thread's post on that end waits for it, and so do `close` and
`settle`. A post does not count towards `stores`: with the default of 2, `store; post; post; load` would have been a fence again.

The other way to model it is to put the request in the send queue and hold only its packets. That is less code, but an error
would then flush the request while the store is still buffered, so `post; poll; load` would give false alarms.

### What it costs

States of the wide night's variants, scaled down, as a multiple of 0.1.0's. Those not listed have exactly 0.1.0's count.

| variant | 0.1.0 | unseen stores and steps that can be put off (b5cdbf0) | and waits for counters |
|---|---|---|---|
| rendezvous, SLOTS=6 WINDOW=4 MESSAGES=14 | 3,903,866 | 1.14 | 1 |
| rendezvous, SLOTS=4 WINDOW=3 WORDS=3 FAULTS=2 MESSAGES=8 | 9,263,291 | 1.02 | 1 |
| cursor-rewind, SLOTS=4 WINDOW=3 MESSAGES=10 ADAPTER_FAILURES=1 | 9,959,362 | 1.03 | 1.03 |
| nccl-port-failover, DELAY=EVERYTHING LATE_CTS=0 SLOTS=3 WINDOW=2 MESSAGES=4, to its hang | 7,656,508 | 1.24 | 1.24 |
| rsocket-credits, BYTES=10 HALF=3 RQ=4 SQ=4 | 7,685,597 | 1.28 | 1.28 |

The aim was 1.1 times the CPU time, and rsocket misses it: 2.3 s against 1.8 s. Its sender stores to a table that the peer also
writes, posts, and loads that table again. Only the protocol's logic keeps the two writers apart, so no analysis of who touches
which word can tell that post from a fence. The first guess was that such a variant would grow 3 to 5 times.

Two dynamic designs were thought through and not built. One searches with fenced posts, watches for any access to a word that is
still buffered, and starts again with buffered posts if it sees one. That would cost rsocket nothing if it has no such race, but a
job would need a second plan and a restart on the cluster. The other offers running ahead only while a write to a loaded word is
under way. In a ring, one nearly always is.

The random variants did not test this analysis at first: with every post merged as a fence, 1,600 seeds still agreed. Telling the two
apart takes a cycle of five or six particular steps. One seed in 16 now starts from such a race (`tests/random/host_races.cc`).

## Arm

The notes let a load give any value held "since the thread's last load of it". That is too strong in one way and too weak in
another. It forbids two stale loads of a word in a row, which Arm allows. And it lets a thread load a value older than its own
store. So each thread keeps, for each word, the old values in order; a load drops those older than what it gave.

| way to keep that finite | why not |
|---|---|
| a set of values | A counter could be seen to go back, so every ring would fail. |
| each value once, at its last place | It silently loses runs in which a word returns to a value. |
| a step that loads early, into one slot | It adds a choice to every write, and loses two different stale values. |
| **the newest `stores` values** | Chosen. Dropping one is reported as a bound. Dropping the oldest keeps an early fence's values a superset of a late one's, so fences stay eager. |

Most of the saving is in what is never remembered (`merge/stale_words.h`). With a `load_fence` after each `await`, and one
`store_fence` in cursor-rewind, eight examples are safe under `arm` with 1.2 to 2.0 times their states under `tso`; the median is
1.4. Without the fences, seven of them fail.

No step makes old values expire. A load can always give the newest value, and `stuck` asks only whether progress is possible. But a
guard that fails must count as a step when it drops old values. Otherwise a thread that had missed a pulse could see it for ever,
and the hang would be hidden.

A mistake that 750 random variants missed: native code gave up on a store's later choices at the first one that had to wait, so a
store could not pass two stores of one word. That needs `stores = 3`, which no Arm variant had. The same mistake in the device
queue was caught, and led back to it. Random Arm variants now have 1, 2 or 3.

## Device memory

The notes have a read wait for what the device queue "held at Accept". A write just ahead of it on the same queue pair is then often
still in the placement queue, so the read would flush nothing, and a flush by a write and a read would fail in the model. A read therefore notes the
queue again whenever a device word ahead of it is placed. Waiting for an empty queue at the time of sampling is simpler, but
loses runs in which later words stay behind.

The notes also leave an adapter blind to its own queue, so two `fetch_add`s of a device word would both read 0. Here it sees it.

That relaxed words need a `strict` write before the read is still an inference. RCCL's pull 1570 adds such a write, and a later
pull that restores it gives the same reason, but neither description shows a failure.

## Ownership

A loan lasts exactly as long as the request's place in the send queue, so it is a queue beside the places and needs no rule for
errors. Under `frees = ack` an unsignaled request loses its place early, and its loans would pile up without bound, so that
combination is refused. The check is made at the store and not when it reaches memory. That blames the right line, and a thread
that only races with itself keeps its eager steps.

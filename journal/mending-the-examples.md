# Mending the examples for `frees = poll`

Seven of the eight designs hung under the new default, or would have with more messages: each had a queue pair for credits that was
never signaled or polled. Several rings share that queue pair, so "poll before you post if it is full" races.

I built two mends, and counted states against 0.1.0 on its own texts, over the 25 safe `// expect` lines and one larger size of each
design.

| | a thread that only polls (a6e8a21) | each poster signals every second write, and polls it |
|---|---|---|
| median | 2.57 | 1.01 |
| `credit-ring`, 8 slots | 2.99 | 0.93 |
| `cursor-rewind`, 4 slots | 3.03 | 1.03 |
| `fetch-add-tail`, 8 slots, 2 faults | 11.1 | 3.36 |
| `pull-credits`, 8 slots | 5.11 | 0.98 |
| `rendezvous`, 4 slots | 8.92 | 1.03 |
| `shared-inbox`, unchanged | 1.00 | 1.00 |
| `standby-replay`, 4 slots | 3.09 | 1.01 |
| `striped-flush`, 4 slots | 2.82 | 0.96 |

I expected the polling thread to be nearly free, as its poll is eager. But with two threads on one end, acknowledgements are no longer
lazy. Users whose real code has such a thread will pay that. The second mend is what the examples have. It is safe on a shared queue
pair of depth `2 * RINGS`: each unpolled completion has a thread waiting for it, and each ring leaves at most one unsignaled write behind
the last completion.

The second mend also blocks a poster for a round trip now and then, which removes some runs. So 1.01 is the cost of the new defaults and
the mend together. The mended texts under the old settings have a median of 1.00.

What is left in `fetch-add-tail` is `atomics = any`. A fence on each add brings 3.36 down to 1.30. I left it out: the design is safe without
it, and real code would not pay for it.

## Tests that passed for the wrong reason

A test that expects `stuck` still passes when the variant now hangs on a full send queue. I ran all 207 expectations under both sets of
defaults and compared kinds, lines and unreached statements; none had gone that way. Reading the variants without `// expect` lines found one,
`hang-in-a-wide-ring`, which now states `frees = ack`.

The simulator and the fault campaign moved to the frozen texts, so that their workloads stayed as they were.

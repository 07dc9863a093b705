# Dear states: four more causes

## The problem

Two jobs took three fifths of the [whole night](the-real-night.md#the-whole-night-on-1000-workers): `failback-arm`, at 48 to 68 µs a state, and a held-out chain at 500. The chain was neither read nor profiled.
We wrote two chains of three hosts with windows both ways, a ring in device memory, and ten variants of the first chain that each add one feature. All figures here are from protocols that we tuned on.

A sampler by hashes never meets full windows. So ours also kept, of each level, the states with the most requests open, and it printed states at random, weighted by their work. A table of the time by the threads' places showed the rest.
Times are single runs on a machine whose speed varied by half. States and work are counted, and work is in thousands for a state.

## What each change gains

| change | measured on | before | after |
|---|---|---|---|
| A time-out that a thread is bound to find gets no rests (0eecf7db) | `failback-arm`, 12 slots, 20 messages | work 3.0; up to 165 in one state | 2.6, when a thread could pass only one `choose` |
| Early writes into a queue pair that reconnects (8f985217), with the whole of that rule | the same | 463,496 states; work 2.6 | 248,616; 1.8 |
| | 16 slots, 32 messages | 2,000,907 states | 970,379 |
| | 24 slots, 48 messages | 10,433,265 | 4,434,818 |
| A drain commutes with its adapter's reads, and events are awaited beside device memory (ac57413e) | the device ring, window 8 | 256 rests in one state; work 1.8 | none; 1.5 |
| | window 16, full | no sample in 25 s | 2.5 µs |
| An error cuts off only a start of the samples (3b2a3a9b) | the chain with a flush for each record, window 13, full | work 751; over budget | 79 |
| A read with a dead result touches no word (the same commit) | the chain with a read of the tail instead | work 2,007 after the row above; over budget | 79 |
| Subsumed steps follow no sibling that has accepted more (4493477c) | the second chain, window 13, full | 95 successors; work 140 | 67; 88 |
| They try the last distance first, look 128 back, and blank once (fb8fc358) | a shorter sample of it | 61 successors; work 76 | 46; 49 |
| | `duplex-credits`, window 8, full | 23; 31 | 19; 26 |

**`failback-arm` had two causes, and neither was the one we suspected.** Its producer is often one step from its `choose`, behind a late load. There nothing heeded the time-out, so 1.5% of the states had rests in the cube of the window.
And a fix of the fabric, which let a fresh connection pass the old one, had turned early writes off wherever the responder can reset. No benchmark of states noticed.

**Three costs were exponential in the window,** and none showed in a profile of any job that we had. Each came from one line in one variant: a `read` or a `flush` behind each write.
We found them only by adding one feature at a time to a plain chain and filling its windows. `bench/cliffs` had no such protocol, and its sampler kept windows half empty. It now has `relay.ring`, and a beam that fills them.

## Wrong guesses, and what lost

- **The n times m successors of a time-out did not make a whole job of ours dear.** They cost 120 to 400 µs in a state with full windows and a fault left. But those states are about 1% of a whole job of either chain, at windows of 2 to 4, since each leads to many after the fault. We could not count a wider one.
- **A rank that rises as the count of open requests falls** (ed1d711f, reverted in 5c21b57f) saves under 1% on seven protocols, and costs 12% on `rsocket-credits`. Watching had taken its cases.
- **Looking for an awaited event in every state** saves 5% of the work of `fetch-add-tail`, and changes five others by about 2% at most. It was not kept.
- Two planted bugs of the rule for samples survived: taking the earlier samples where they are not needed. That seems to lose nothing, since a request that is served can still fail. They are not in the table.
- So did writing early from a queue that holds words of an old connection. A source is noted as soon as it holds anything, so the `reset` had raised its alarm first. The condition stays, since nothing may rest on that note.

Two designs were thought through and not built.

| design | gain | why not |
|---|---|---|
| Leave a time-out's acknowledgements out of its histories, where the error's arm kills the counters and the send queue | `fetch-add-tail` spends half of its time on such successors, all of which are subsumed | It needs the dead values by the thread's variables, in the puller, and an argument about fetches and stale packets. |
| Let an end in error go on accepting until a thread can tell | The factor m | The peer's own time-out is free only once that end is deaf, so the n times m come back there. |

## Outrun values stay

| job | states with them | without |
|---|---|---|
| `shared-inbox`, 3 slots, 32 messages | 6,541,895 | 10,200,371 |
| 5 slots, 8 messages | 1,996,901 | 2,231,703 |
| `mpsc-tickets`, 2 slots, 6 messages | 9,169,607 | the same |

## The targets

These are of the code at 29bfc4b6 and later that hour, on one thread of a busy machine. Times are medians of three runs in turn, with the worst. The three protocols of the first two rows are held out.

| target | measured |
|---|---|
| A depth of 1,024 costs at most 1.3 times one of 16. | **Missed:** 1.38 for `replica-chain`, 1.40 for `gpu-inbox` and 1.58 for `locked-ring`. These jobs take 1.2 to 1.7 s, and the depth adds 0.5 to 0.9. One run of a job of 8 s, `mpsc-tickets`, gave 1.03. |
| A ring three times as wide costs at most twice as much, late in the job. | `replica-chain` from 8 slots: 2.5 µs (3.5) to 4.6 (5.9). **Missed** by `gpu-inbox` from 14 slots: 3.8 (3.9) to 8.4 (11.1). This sampler has never shown the chain's late cost, so the first figure says little. |
| `failover-ring` is proved within 30 s up to 512 slots. | 16.9 s (17.8) at 512, and 30 to 32 s while other programs overloaded the machine. Single runs at 63, 64, 300 and 448 slots took 1.2 to 12.8 s. |
| `bench/cliffs` flags no jump. | One run. None in states or time, in 74 sweeps with `--seconds 8`. **Missed** in the cost of a state: 23 sizes, and three that gave no sample. |

Thirteen of those 23 cost 3 to 23 times their curve, where 0.6.0 had up to 56, and an empty depth no longer jumps. Five are rings of 256 slots, whose states have 5 to 9 KB.
Fourteen pass a state's budget with full queues, which the benchmark did not look for before. Three are at a window of 16: `faa-revoke`, `srd-reorder` and `stripes-flush`. The others are at a window of 64, or at 256 slots.

## What is left

**The held-out chain's cause is still not found.** In one later run of the [whole night](the-real-night.md), its proof at 28 slots spent 275 µs of searching on a state, and was stopped. `failback-arm` at 54 slots spent 25, and 10% of the night in place of 28%.

| where | cost | why |
|---|---|---|
| Full windows both ways, with a fault left | 100 to 400 µs | The n times m successors |
| The same with `atomics = any` | 1,400 µs | Accepts, runs and acknowledgements each have their cut. |
| The same with `arrival = any` | 5,700 µs; over budget | Any subset of the words can have overtaken. Those states are real. |
| Open reads whose results are used, of a word with writes in flight | exponential | Each can give any of the values. |
| Wide rings with marks | a quarter to a third in copies | A mark takes 64 bits where about 33 would do, and has twice its room. They are half of `failback-arm`'s 1,864 bytes, and 8,240 of `failover-ring`'s 11,072 at 512 slots. Idle standby links are most of the rest. |
| Levels, with long queues | 130 µs | They keep every rest. |

# Crashes

**Problem.** A log in remote persistent memory was `safe` with either flush deleted, and a model of Derecho's multicast needed a fixed victim that died only between two triggers. The language had no crash, and its `flush` meant only visibility.

**Sources.** Nothing was tried on hardware, and the InfiniBand specification was not at hand.

| source | fact |
|---|---|
| `rpma_flush(3)` of librpma 1.3 | A flush has a range and one of two types: visibility or persistence. |
| `process_flush` in Linux's `rxe_resp.c`, as patches on linux-rdma quote it | It covers a range or a whole memory region, and only the persistent type writes cache lines back. |
| The cover letter of "RDMA/rxe: Add RDMA FLUSH operation", RFC v2 | Its guarantee is about the earlier writes and atomics to that region. |

rxe writes back every line of the range, whoever wrote it. An adapter need not, so here a flush covers only what its own end wrote. That costs a bit for each word and flushing end.

## Options

Only those in bold were built, so the others have no numbers.

| question | option | why |
|---|---|---|
| How threads die | The front end puts a test before each step. | Test and step are not atomic, and a thread that stops would count as a way out of a hang. |
| | **One step moves them to their ends.** A `recover` block rests at its end until then. | Each analysis of a thread's flow stays true, since a crash only cuts a run short. |
| What survives | The crash picks among each word's values since its last flush. | It needs a set for each word, and has a choice for each combination. |
| | **A durable copy, and a write-back that counts as a free fault.** | A trace shows which word reached the media early. The copies are blank once no crash is left. |
| How a peer learns | **Heartbeats behind `quiet()`.** | Derecho with 3 nodes and 2 messages passed 5.9 million states in 40 s on 4 threads, and its levels were still widening. |
| | **`suspects`, which can only be waited for.** | The same is `safe` in 1,355,241 states and 23 s, for any victim at any step. The fixed victim took 339,477. |

The persistent log takes 5,875 states at 8 entries of 2 words.

## Reductions

My first plan was to switch off dead values and pulled steps beside any crash. Without them even the fixed victim passed 25 million states, so both were argued instead: a crash is an adapter's death that also wipes out its host.
It pulls less than a death, because no placed word outlives it unless it is persistent, and events on those are observable.

| stays off | because |
|---|---|
| dead values, beside a `recover` block | A thread at its end would have to keep alive all that its next life can use. |
| pulled steps, on a queue pair with persistent flushes | A flush would be an event on many words. |
| outrun values | A counter can fall. |
| independent parts, and a length of `any` | A crash joins the parts. No form has a durable copy. |

## Mistakes

- The literal flush without a range went through all addresses, and the bits of ends are numbered by host. So it made another host's words durable. One random variant of 480 showed it, with the same number of states and of transitions in both engines, but other levels.
- The literal crash kept the bits of writers, which showed only with a second crash.
- The step that starts a `recover` block was emitted by the lowering, and a pass for Arm put code ahead of it.

## What is left

- A `recover` block may reset only under `reuse = fresh`. With the old numbers, the rules of a reset would answer a flush whose writes were lost.
- Regions keep their keys across a crash, and a flush shows none.
- `suspects` is never wrong, so it cannot show a split brain. A time-out beside `loss` can.
- Words of one cache line persist in any order, which can only add violations.

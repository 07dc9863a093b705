# An audit of the reductions

State: fixed

After the false `safe`s of this release, a developer (a model) read each rule beside its argument, and asked where the code tests each condition. This is a reading, and no proof: a tester
who read the same code found two more, which have their own entries.

| rule | it needs | tested in | found |
|---|---|---|---|
| an eager step of a thread | No other thread or fabric step can tell, the thread does not pause, and each loop keeps a step. | `eager.cc` | |
| a post as a fence | The stores before it are unseen, or the steps after it can be put off and end no old value. | `buffered_posts.cc` | |
| a guard on a counter | One inline write, in order, never reset, whose value rises within 32 bits; not `arm`. | `counters.cc` | |
| an eager direction | No error, reset, source, pool, `settle` or two-way test. | `plan.cc` | |
| lazy events | Each action is described; no fence, wrong key or short pool, in the state and in each start. | `pull_table.cc`, `backlog.cc`, `puller.cc` | starts |
| no rests beside a visible event | It can happen itself, and its queue pair cannot fail. | `pulls.cc` | its own happening |
| a step that follows | Nobody else can undo it, and it cannot fail for want of an event. | `following.cc` | `post_recv` on a full pool, which hid no verdict |
| a joined guard | One poster, room for the notice, and no old values. | `following.cc` | old values |
| deferred polls | The queue is the thread's own, the twins agree, and the whole guard stays open on one end. | `polling_arm.cc`, `deferred_polls.cc` | the guard behind its test |
| dead variables and words | No path of the flow reads them, and no peer, property or old value names them. | `prospects.cc`, `dead_values.cc` | |
| classes of values, dead ids | One reader, which treats them alike, and whose variables hold the stand-in. | `value_classes.cc`, `dead_values.cc` | the stand-in's range |
| delivered messages | Every load delivers at once, and the stream's count is exact. | `slots.cc` | far counts |
| outrun values | The counter never falls, by any verb, adapter or overflow. | `tickets.cc` | overflow |
| dead packets and faults | No two-way `drained`, no reset, and no request left to time out. | `dead_values.cc`, `forget/` | |
| forms | Plain numbers among counts are small, and no case puts a number below its type. | `mark_sequences.cc`, `gaps.cc` | both |
| turns | Each use of a residue agrees, and a turned state is in normal form. | `symmetry.cc`, `cases.cc`, `phases.cc` | dead lap bits, sorted queues |
| pruning | Footprints do not meet. | `footprint.cc` | |

Independent parts were not part of this reading. Three suspicions were tried:

- Three analyses ignore the index when they assign to an array of one element. That is no bug, since a separate instruction evaluates the index first: `tests/litmus/count-indexes-an-array-of-one.ring`.
- No variant had made the puller pass its budget. With the budget cut to about three events, 2,000 random variants agreed with small steps.
- A refused allocation could leave a wrong entry in the cache of outrun values, so that counts could depend on memory. The entry is now made once its value is known. It has no test.

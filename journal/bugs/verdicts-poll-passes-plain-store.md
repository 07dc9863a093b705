# A `poll` or `recv` could pass its thread's plain stores

State: fixed

Found while fixing [the same for late receives](verdicts-poll-passes-late-receive.md).

**How it showed.** A thread stored a word and then polled. Another waited for the room that this made, and loaded the old value. On x86 that cannot happen, so the violation was false.
The same went for a `recv` whose receive the peer waited for, and for the place of a buffered post, which another thread's `has_room` saw at once.

**A wrong guess.** This entry used to say that the bug only adds runs. It also lost those in which a later load passes the call, and another then finds that the call has not happened: no room, or no receive.
Those were false `safe`s.

**Fix.** Each buffered store counts the places and notices that its thread has taken right behind it. Other threads and the adapter add those counts to the queue, until the store commits.
Both waits that stood in for this are gone, and so is the assumption about a queue's lock. Where another thread can act on a false `has_room`, a `poll` begins with a store of its own, so it needs no earlier one to be passed.

| option | result |
|---|---|
| The call waits for the buffer. | An `mfence`, and so a false `safe`. |
| A hidden store for every call. | It takes a place of `stores`, so a loop of `recv` fills the buffer. Kept only for `has_room`, where nothing else gives the run. |
| The call waits, and later loads go early. | Not built. The thread's own later calls would have to go early too. |
| Counts, always. | `bench/wide-night/rsocket-credits.ring` went from 9,697 to 13,463 states, and at `BYTES=10 HALF=3 RQ=4 SQ=4` from 335,001 to 635,073. Its credits keep every count from mattering. |
| Counts, and for the adapter only [once a notice has lacked a receive](../../docs/design/methods.md#late-receives). | Chosen. That ring has its old states. |

**Cost.** Of 83 jobs from the examples and the two middling nights, each cut off at 200,000 states, 74 have the same count as before. The rest are `cursor-rewind` and one of `faa-revoke`; those that end differ by -7% to +2%.
A variant in which a notice does lack a receive, and whose `recv` can follow a store, starts again at that level. At first it finished its round, which searched `cursor-rewind` twice; the counts above are of last rounds, and hid that.

**What is left.** With no earlier store, a call shows at once, except for that room and [a receive that can be missed](verdicts-nothing-passed-a-recv.md). So no load passes a `recv` as another thread's `has_notice` sees it, or a `poll` under `arm`.

**Tests.** `takes-follow-stores.ring` and `returned-receive-follows-stores.ring` for false violations, `shared-take-is-no-fence.ring` and `returned-receive-can-be-missed.ring` for lost runs, and `scripts/compare --calls`.

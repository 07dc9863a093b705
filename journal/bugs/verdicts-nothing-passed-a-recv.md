# Nothing passed a `recv` that followed no store

State: fixed

Found by a tester (a model), in the [fix for calls behind stores](verdicts-poll-passes-plain-store.md). 0.4.0 has the same answers.

**How it showed.** A thread calls `recv`, and then loads that its peer has not started. The peer's next notice could never miss that receive, so with `rnr = fail` the variant was `safe`.
Under `arm` so was a `recv` and then a store, on which another thread sends the credit. With a pool and `post_recv`, a receive could be passed in both ways.

**Cause.** A receive is given back by a store. The model kept it only behind an earlier one.

**Fix.** Where a notice can be refused or dropped, and a step that passes stores may follow, the `recv` begins with a store of its own. Under `tso` it does so only once receives are late.

| option | result |
|---|---|
| A store only if the buffer is empty. | Not exact: the peer can see the earlier store, and still miss the receive. |
| One store for a run of `recv`s. | Not exact: their receives would show together. |
| A store for each. | Chosen. The receives bound how many can wait. |

**Cost.** None under `tso` while no notice lacks a receive: `duplex-credits` and `srd-reorder` keep their states. A ring that retries refused notices went from 13,089 states in 0.4.0 to 19,258.
The worst that we met is a listener on `ud` that loads a word after each `recv` and never posts, since all its receives can wait. With 20 datagrams it went from 5,613 to 116,884.

**Left out.** No load passes a call as another thread's `has_notice` or `has_completion` sees it, unless a store comes first. In the verbs those are polls under the queue's lock.

**Tests.** `returned-receive-can-be-missed.ring` with `STORES=false`, and `arm-store-passes-returned-receive.ring`.

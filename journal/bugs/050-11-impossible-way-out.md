# A run that no sequence numbers allow was a way out of a hang

State: fixed

Found by a tester of resets (a model). A lost message was `safe` beside a service whose assertion only such a run could break.

**Cause.** The search for a way out has no numbers, in either engine. A false delivery would have hidden the hang just as the false violation did, and then no search with numbers would even start.

**Fix.** Under `reuse = same`, no way out accepts or denies a stale packet. That was already so for copies, discards and old acknowledgements, which are the other steps that numbers can forbid.

**Cost.** A protocol that can go on only if a stale packet is accepted is now `stuck`, even where some numbers allow that. No litmus test changed its verdict.

**Test.** `tests/litmus/stale-packet-is-no-way-out.ring`, which fails on 0.5.0.

**Options.** Carrying numbers through the search for a way out is exact, but only the reference checker could do it, on one thread. Every large ring that reconnects would have become `incomplete`.

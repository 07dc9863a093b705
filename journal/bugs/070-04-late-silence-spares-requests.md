# An end that fell silent late still completed all that it had

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** After one late success, every request from before the death was sure to complete, so a second `poll` that can hang was `safe`. 0.6.0 has it too.

**Cause.** Falling silent spared only later posts a completion. Only the death itself could take requests away, and it stopped those that it kept.

**Fix.** Falling silent drops every request that has no completion. It needs no choice of how many, since to keep some is to fall silent after their completions. The step now pulls what a death pulls.

**Cost.** Fewer states: `cursor-rewind` has 37,864 for 39,035.

**Tests.** `dead-end-falls-silent-behind-a-late-success.ring`.

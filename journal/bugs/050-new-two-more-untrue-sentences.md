# Two more opening sentences of traces were untrue

State: fixed

Found by a tester of the commands and the operator's tools (a model). One blamed `placement = any`, which was not set, where a fresh connection had passed the old one. The other said that nothing had read a word that a `compare_swap` had.

**Cause.** That setting was the reason left over when no other applied. An atomic did not count as a reader.

**Fix.** The sentence names a reset between the two requests, and names the setting only if it is set. An atomic counts.

**Cost.** Not measured.

**Test.** `Summary.BlamesTheResetIfAFreshConnectionPassesTheOldOne` and `Summary.CountsAnAtomicAsAReader`.

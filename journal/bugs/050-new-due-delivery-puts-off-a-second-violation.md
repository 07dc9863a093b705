# A state with a due delivery can show fewer kinds of violation

State: open

**Found by** the comparison of random variants.

**How it showed.** In one state of random variant 5034722, the search finds `overflow`, and without [due deliveries](../../docs/design/reductions.md#further-rules) also `range`. The comparison demands the same findings of each state. The variant is `stuck` far earlier, so no verdict or depth was wrong.

**Cause.** Not traced. By reading, such a state takes its failing events in one order and with no error, where its quiet successors would branch.

**Fix.** None was tried. An event that is put off is still pending, so we expect no false `safe`. A trace could be called `minimal` though another is a step shorter; none is known.

**Cost.** None.

**Test.** None. `compare_variants 5034722 1` fails, and takes over two million literal states.

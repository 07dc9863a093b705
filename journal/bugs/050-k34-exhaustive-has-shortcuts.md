# `--help` said that `--exhaustive` takes no shortcut

State: fixed

Found by a reader of the lists (a model). It keeps pulled steps, merging and dead values. Only `--literal` has none.

**Cause.** The text was older than those reductions.

**Fix.** It names what the option switches off.

**Cost.** None.

**Test.** None: it is a sentence of the help.

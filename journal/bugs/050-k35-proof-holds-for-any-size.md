# The manual said that a proof holds for any size of the bounds that it does not name

State: fixed

Found by a reader of the lists (a model). A ring that is proved at `depth = 8` overflows at 3.

**Cause.** The arguments cover only more room. Less is another variant, which can truly break, so the stronger promise cannot be kept.

**Fix.** It says "any larger size".

**Cost.** None.

**Test.** None: it is a sentence of the manual.

# `check` wrote a trace that `replay` refused

State: partly fixed

Found by a review of the code (a model). A run of 28,000 wide writes gave a file of over 64 MiB.

**Cause.** The limit was checked only on reading.

**Fix.** The limit is 512 MiB, which the store, the links and the clients all carry, and it is checked where a result is made.
Past it the result is `incomplete`, says why, and has the path. A file with exactly the bytes that ringcheck writes is no longer
parsed a second time.

**Cost.** Showing a trace of that size still takes gigabytes, as `replay` narrates every step.

**Test.** `TraceFile.OneOfOver64MiBIsReadBack`.

**What is left.** A violation whose trace passes 512 MiB still has none. Some limit must remain: a trace lists every literal step, a variant can make as many as it likes, and
each coordinator must hold the trace whole. A denser format would only move the limit, and was not tried. The reason names the violation's kind and depth, and the result has its path. No test shows that, since writing such a trace takes gigabytes.

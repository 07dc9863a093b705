# An unstated `stores` or send queue is raised only to 255

State: open

**Found by** a reader (a model) who held the manual against the promises of 0.5.0. 0.5.0 has it too.

**How it showed.** A thread with 300 stores and no fence ends `incomplete`, though the manual says that a bound is raised as needed.

**Cause.** The language lets a store buffer have 255 places, and `default_bounds.cc` stops a send queue there too. [That was left](verdicts-default-bounds-decide.md) when bounds were first raised.

**Fix.** None was tried. Any state has some limit, so a fix would move this one to that of the other bounds.

**Test.** `test_an_unstated_store_buffer_is_raised_as_far_as_needed` is expected to fail.

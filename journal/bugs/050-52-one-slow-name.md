# One coordinator's slow name kept workers from the other two

State: fixed

Found by a tester who reviewed the code (a model).

**Cause.** Asio runs all look-ups of an `io_context` in turn on one thread, and closing a link cancels none. Commands had the same queue.

**Fix.** `net::look_up` gives each name a thread of its own, one look-up at a time, and uses the last answer if a new one takes over 300 ms. A link's deadline starts once it has an address.

**Cost.** A short-lived thread and a millisecond for each dial by name.

**Test.** `Names.OneThatGetsNoAnswerHoldsUpNoOtherAndKeepsItsLast`.

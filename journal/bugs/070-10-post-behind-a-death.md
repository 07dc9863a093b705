# `Assumes` did not say that a dead adapter sends no later post

State: partly fixed; the rest: open

**Found by** a reviewer (a model).

**How it showed.** A monitor saw `failed` and `drained`, and a post that came after that never went out. The result did not name that, though the rule's source does not stop such a post.

**Cause.** The requester's half of a dead adapter acts as after a `close`.

**Fix.** `Assumes` and the manual name it. The run itself is still not modelled. It would need a mark that earlier packets have vanished, or a later write would pass them, and it would break each rule that takes an end in error to send nothing new. That was not tried.

**Cost.** None.

**Tests.** `Grounds.ADeathIsAssumedToStopLaterPosts`.

**What is left** has `test_an_adapter_that_is_said_to_be_dead_may_still_send_a_later_post`, which is expected to fail.

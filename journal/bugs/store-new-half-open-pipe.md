# A connection that was reset at one end stopped the store for two hours

State: fixed

Found by the fault campaign, in the small run of CI. After "reset connections", two coordinators ran and never elected a leader, so the third stayed at the gate and every request was refused.

**Cause.** One etcd read its stream from a connection whose other end had been reset, and `ss` showed it on one side only. etcd gives up on a silent TCP stream after 5 s, but its transport for
Unix sockets, which is all that it has here, sets no time-outs (`pkg/transport/transport.go` in 3.4.23). A reader sends nothing, so only TCP's keep-alive could notice, and that waited for
its default of two hours. Every release so far has this.

**Fix.** A silent pipe is probed every second, and the first probe that arrives is answered with a reset.

**Cost.** One small packet a second on each idle pipe.

**Test.** `test_a_pipe_that_was_reset_at_one_end_is_made_again`.

# An end that need never come led to an `abort` that hid a hang

State: fixed

Found by the author of [stated intent](../stated-intent.md) (a model), by attacking its argument. 0.6.0 has it too.

**How it showed.** A fault kills a lane. An operator, which is a process, may idle for ever or end. Only once it has ended is a watchdog sure to give up. The variant was `safe`.

**Cause.** While an end or a message is owed, any one is a way out, and the rest is judged behind it. That assumes that a stuck state stays stuck. Behind the operator's end, every fair run is cut, so no state there is.

**Fix.** In a state whose faults allow an avoidable end, each goal, stream and process is asked for by itself. A proof that is hopeful, or over finite runs, counts on no cut and skips that. At first hopeful levels skipped it too, and we loosened the test that objected. A reader (a model) saw that a deeper violation could then be called minimal. `optional-end-leads-to-no-abort-that-rescues.ring` has nine such hangs.

**The wrong guess.** We first fixed only goals, and feared that a way to a process's end, which is the whole run, would cost a hundredfold. A reader (a model) asked us to try. The chain's memory of long ways bears it:
a failover of 200 messages with a spinning consumer has 144,194 states, and took 3.3 s in 0.6.0, 3.9 s if it may give up after two faults, and 6.1 s if after one. Those are single runs on a busy machine.

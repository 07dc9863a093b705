# Never dropping a find

## The problem

Three variants ended `incomplete` with no word of a violation that ringcheck had met.

| case | what happened |
|---|---|
| A hang among datagrams in any order | The replay listed every state of the hang, for over 40 s and past `--max-time`. It then asked for late receives, and the next search was stopped at once. |
| A violation that random runs met beside a proof | It was only an alarm. Levels had to find it again. |
| A 16-bit wrap | The proof raised its alarm, and levels ended at the default depth of 100,000. |

## The whole kind

A find can be lost wherever the plan goes on without a trace. So the note now keeps a *lead*: a proof's alarm, or a trace that more room may end. Every `incomplete` passes one function, which names it.
A replay gets the time that is left, and as much again as the limit, from 3 to 60 s. That is processor time, so a paused worker loses no trace by it.

Random runs beside a proof now shrink their find, and the plan replays and keeps it. Beside a proof in no order, timing decides whether they come before its own alarm. So there the find is only shown, and is kept once they have met it again beside the proof in order.

## A quick replay

| change | that hang, with a window of 6 |
|---|---|
| 0.6.0's replay | no verdict in 40 s |
| Loose runs confirm a hang once 5,000 of its states are listed | still none, since they let every `get_event` pass |
| They know that only an entry raises an event | 3.0 s |

Those are for a sender that is a `service`. As a `process` it hangs from the first state, which took 8.9 s, and 4.7 s once the replay no longer judged the hang a second time on the fast engine. About 2.7 s of that is the search's own look for a way out. All are single runs on a busy machine.

Loose runs are now part of the reference checker. They take a violation for the end of a run, so a trace of `stuck` can replay although another violation lies beyond its first 5,000 states. The variant is broken either way.
They are not used beside an `exempt` on words, nor for traces of earlier fabrics.

## The depth

The default depth only keeps an endless counter from running all night. A job that has had its opening now has 2,000,000, which is 30 steps for each value of a 16-bit counter. No limit at all would hold a worker for days on a 32-bit one.
The wrap then took 26 s. Half of that went to a forecast of the search's size, which was made after each of 200,000 levels. With that made less often, it takes 10 s.

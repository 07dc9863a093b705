# A trace names another datagram than the search did

State: fixed

Found by a tester (a model), before any release had it. A sender posts `send(q, 2); send(q, 1);` under `ud`, and the receiver asserts which comes first. The search found the violation, and the job ended `incomplete`, because its trace did not replay.

Native code sorts the datagrams in flight, and names one by its place. The reference checker had a function to number them in that order, but called it only for the pieces of `srd`. Counts agreed, since both engines reach the same states.
Now the steps of datagrams are numbered like those of pieces. It costs a search nothing.

**Test.** tests/litmus/ud-greater-value-is-sent-first.ring.

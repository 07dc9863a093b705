# Workers with one name and address put each other out

State: fixed

Found by a tester (a model), as a lead. Four machines that all listened on loopback appeared as one worker, and took each other's
place 250 times in 46 s.

**Cause.** A hello from the same address was taken for a restart, even while the first process was reporting.

**Fix.** It is refused, with the reason in the newcomer's log, unless the first has closed its link or been silent for 2.5 s.

**Cost.** A machine that reboots within 2.5 s of a power cut waits out the rest.

**Test.** `Blame.ALiveWorkerIsNotPutOutByAnotherOfItsNameAndAddress`.

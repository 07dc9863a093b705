# Tests changed with leftovers and pieces

A tester (a model) who did not write the change has read these. Only the last is looser than before.

| test | change | why |
|---|---|---|
| `COUNTS_BEATS` and `GROWS` in `test_first_wait.py`; `Tape.TellsApartTheLaterEventsOnAWord` | The reader now tells 0 from the other values. No assertion changed. | They need many states, and got those from a word's initial value being alone in its class. It no longer is. |
| `Reductions.AQueuePairThatIsNotPulledIsNamed`; `test_a_profile_and_a_search_at_its_limit_say_what_was_off` | They use a word that can be resent, and a completion queue that can overrun. | `srd` is now pulled. |
| `label` in `tests/differential/pulled.cc` | It also excuses a wait beside additions that are alike by their operands. | A thread can wait there because they ran out of order. Violations and hangs are still compared from every state. |

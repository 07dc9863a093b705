# Tests changed with leftovers and pieces

No second reader has seen these yet.

| test | change | why |
|---|---|---|
| `COUNTS_BEATS` and `GROWS` in `test_first_wait.py`; `Tape.TellsApartTheLaterEventsOnAWord` | The reader now tells 0 from the other values. No assertion changed. | They need many states, and got those from a word's initial value being alone in its class. It no longer is. |
| `Reductions.AQueuePairThatIsNotPulledIsNamed`; `test_a_profile_and_a_search_at_its_limit_say_what_was_off` | They use a word that can be resent, and a completion queue that can overrun. | `srd` is now pulled. |

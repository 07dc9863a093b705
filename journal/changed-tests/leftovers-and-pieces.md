# Tests changed with leftovers and pieces

A tester (a model) was the second reader, and ran each. None is weaker.

| test | change | why | second reader |
|---|---|---|---|
| `COUNTS_BEATS` and `GROWS` in `test_first_wait.py` | The reader now tells 0 from the other values. No assertion changed. | They need many states, and got those from a word's initial value being alone in its class. It no longer is. | As strict. They still demand the large count and the limit. The `assert(x < 4)` that went could not fail. |
| `Tape.TellsApartTheLaterEventsOnAWord` | The reader ends with `x[0] = x[1]`. No assertion changed. | Likewise. | As strict. By itself it still catches `tape-misses-later-users`. |
| `Reductions.AQueuePairThatIsNotPulledIsNamed`; `test_a_profile_and_a_search_at_its_limit_say_what_was_off` | They use a word that can be resent, and a completion queue that can overrun. | `srd` is now pulled. | Outdated by design, and as strict. Each still checks the row, the reason and the queue pairs. |

# `conform` failed on a large id, took an unknown word for a departure, and understated its best run

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** Status 4 for an id of 2^62, 1 for a misspelt word, and "no run has more than 0 of the 7 events" where one has 6.

**Cause.** The log had 63 bits. Words were not among the names that are checked. A wrong eager step stops all threads.

**Fix.** The log has 64 bits, and words are checked. A short search of literal steps takes the other threads further, and the text speaks of the best run that was found.

**Cost.** Up to 2,000 more states for each `differs`.

**Test.** `test_an_id_has_all_of_its_bits`, `test_an_unknown_word_is_an_error_and_a_wrong_index_a_departure`, `test_one_threads_departure_is_not_laid_on_another`.

# One thread's `revoke` waited for another's words

State: fixed

Found by a tester of the rules (a model). With two threads that revoke one region, the first call also waited for words with its own new key.

**Cause.** One flag on each word served all threads.

**Fix.** The flag is a set of threads.

**Cost.** One bit a word for each thread that revokes. At most 60 threads of one host can have a `revoke`.

**Test.** `tests/litmus/revoke-waits-only-for-its-own-words.ring`, which fails on 0.5.0.

# The new copies accused sound rings, and missed some counters

State: fixed

- **Found by** a tester of the fixes (a model).
- **How it showed.** Byte counters, phase bits, `<< 48`, a window of 60,000 and `c % size` were accused. A job of 256 slots took minutes. A counter that starts above 0, a signed one, and a sentinel beside a fixed length passed.
- **Cause.** Smaller sizes kept only the divisors that the text spells, and were held to the remainders of the length. A quotient was not moved with its counter, and the control was in another phase. A wide constant could stay wide. The start was moved by a fixed distance, and a type was judged by its top.
- **Fix.** Each of those. A wide constant that cannot shrink rules out the small modulus, and a sentinel is then undecided.
- **Cost.** A variant that tests a wide counter for a constant, and whose length cannot grow, is `incomplete`.
- **Test.** `tests/cli/test_wraps.py`: `test_no_artefact_of_a_copy_accuses_a_sound_ring`, `test_no_sentinel_sign_or_start_lets_a_wrap_pass`.

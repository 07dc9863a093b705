# A job or a copy that never met the wrap spoke for it

State: fixed

- **Found by** a tester of the fixes, and a reader of the code (models).
- **How it showed.** These were `safe`: `tail > taken` on a counter that is wrapped by hand, with 256 slots and 256 messages, though its copy had failed; a sentinel behind an `assume` on the length; `tail > 0` beside a fixed length; `tail < 60000`; and `% 0xFFFF` with two slots. A litmus test with no stream, which counts to 109,999, was `incomplete`.
- **Cause.** A job passed for long once its length times its largest constant reached the modulus, and that constant may be the number of slots. A copy whose runs were all cut was taken at its word. Only `==` and `!=` counted as tests for a constant. Wide moduli began at 65,536. A variant with no length was asked for a longer one.
- **Fix.** A job is long only if its length reaches the modulus. A copy in which no run ends cannot speak. An ordering against a constant needs the small modulus too, unless the counter is a level or numbers the messages. Wide moduli begin at 65,535. A variant with no stream is judged by its moved start.
- **Cost.** A sound ring that orders a rising counter against a constant is `incomplete` if its length cannot grow, or if the constant is wide and far from each quarter of the modulus.
- **Test.** `tests/cli/test_wraps.py`: `test_many_slots_do_not_make_a_short_job_pass_for_one_that_wraps`, `test_no_sentinel_sign_or_start_lets_a_wrap_pass`; `tests/litmus/long-loop-is-not-endless.ring`.

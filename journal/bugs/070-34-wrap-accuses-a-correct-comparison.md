# Correct handling of a wrap was accused

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** `end = seen < taken ? seen + M : seen` gave `incomplete`.
- **Cause.** Only some uses of a counter saw the wrap, so the copy mixed two numberings.
- **Fix.** Counters have their real values in both kinds of copy, and a violation counts only if a control has none. See `../wraps-without-guessing.md`.
- **Cost.** A new trace with `fabric.wrap` shows real values.
- **Test.** `tests/cli/test_wraps.py`: `test_code_that_survives_a_wrap_is_safe_wherever_it_comes`, the rows with `UNWRAPPED`.

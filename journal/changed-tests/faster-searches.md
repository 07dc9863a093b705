# Tests changed after the searches became faster

Not yet read by a second reader.

- `check_expected_results` in `test_searches.py` has six submissions under way at a time. It made over 700 one after another, and was the last test to end. Its cases and assertions are the same.

No fault test needed a larger job. Most use `--exhaustive`, or a variant that is still far too large to end.
The proof in `test_length_jobs.py` has 298,628 states, where it had 300,814. The one in `test_long_proofs.py` takes 17 s of one core.

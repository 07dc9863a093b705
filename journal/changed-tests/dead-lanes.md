# Tests changed with the rule for an `abort` beside a dead lane

The second reader was a tester (a model).

- `progress-is-given-up-only-by-an-attempt`: three cases with `LIMIT=2` were `safe` and now need `SAYS=true`. They were outdated by design: a thread may prefer its live arm for ever, so the retry need never run. The file is as strict, and has a new case for the plain `abort`, which is `stuck`. No `stuck` became `safe`.
- `progress-is-not-rescued-by-a-probe`: `ARM=RETRIES` now says `abort for second`, for the same reason. No expectation changed, and the plain form is tested by the case above.

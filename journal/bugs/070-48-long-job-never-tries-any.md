# A long job never tried `any` if its small copies were unsound

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** A ring of 1e9 messages with `require SLOTS >= 12` went straight to a hopeless proof.
- **Cause.** The try needed a clean survey, and each refused copy used up one of its eight.
- **Fix.** Refused copies do not count. Only an estimate that shows the job to be small keeps it from `any`.
- **Cost.** A long job with a bug at smaller sizes now pays for that try.
- **Test.** `Survey.ACopyThatFailsOrIsRefusedKeepsNoLongJobFromAnyLength`.

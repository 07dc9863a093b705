# `nightly` said that a saved night "is not all saved"

State: fixed

Found by a tester of the commands (a model).

**How it showed.** With the store past seven eighths of its quota, the rerun of a night that was all saved said that it was not. Any other refusal, or a lost answer, gave the same sentence.

**Cause.** It was printed for every failure, though a run that fails cannot know what earlier runs and unanswered requests have saved.

**Fix.** It now says that this run could not make sure, and names the command that shows what the cluster has.

**Not changed.** The exit status, 4, is true: [the rerun is refused](store-new-repeats-ignore-the-quota.md), so a late request could still replace a job that it would have kept.

**Cost.** None.

**Test.** `test_a_refused_rerun_does_not_call_a_saved_night_unsaved` in tests/cluster/test_nights.py, which fails on the build before.

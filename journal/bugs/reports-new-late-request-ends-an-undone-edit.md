# A late request completed a night that undid an edit

State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A run's last request was held up. A second run, of edited texts, ended. A third, of the first texts again, was cut short. Then the held request arrived, and `report` passed with the edit's verdicts.

**Cause.** A job with none to follow settles any that would end with the same night, and that was a hash of the texts alone. The first and the third run had the same.

**Fix.** The hash is of the keys that the night's jobs would have, and a key names the job that it replaces. So equal hashes mean the very same jobs.
Asking for the same `seen` was not chosen: two equal runs that overlap would then have left a night that looks cut short.

**Cost.** None.

**Test.** `test_a_late_request_of_the_same_texts_does_not_complete_a_night_that_undoes_an_edit`, which fails on the build before.

# An end in error read no source and landed no result
State: fixed

Found by a tester (a model), and written as a variant.

**How it showed.** A ring that refills a staging word after `close`, or reads the standby's ticket into the old one's word, was `safe`.

**Cause.** The error removed the requests, though the verbs give their words back only with the completion.

**Fix.** A failed request fetches and transmits until its completion. After a `close` or a denied key it lands its result too. The sources refute
that a result lands after a time-out, so that is left out. See [failed-requests.md](../failed-requests.md).

**Cost.** A few percent more states where a `write_from` can fail.

**Test.** `failed-request-reads-its-source`, `closed-end-lands-its-result` and `srd-closed-end-keeps-its-words` in tests/litmus.

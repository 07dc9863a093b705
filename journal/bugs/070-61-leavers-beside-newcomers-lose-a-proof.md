# Two quick changes of leader lost a proof

State: fixed

- **Found by** a tester of the limits (a model). All members got SIGTERM just as their replacements joined.
- **Cause.** A leader that was still taking stock did not linger when told to leave. Nobody let the next one in, which began an epoch of its own after a second.
- **Fix.** It lingers from then on. A named leader that has been greeted waits for up to 10 s, or until the leaver says that it has stopped leading.
- **Cost.** That wait, if the leaver hangs.
- **Test.** `CellFaults.NothingIsLostIfAllLeaveOneByOneAsOthersCome`.

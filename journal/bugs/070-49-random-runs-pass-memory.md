# Random runs passed a worker's `--memory`

State: fixed

- **Found by** a tester of old cases (a model).
- **How it showed.** A worker of 320 MiB reached 345.
- **Cause.** Nothing that runs allocate could be refused.
- **Fix.** All of it can. Refused runs give back what they hold, and begin anew once searches have made room, so they come to the same. A find that is being shrunk is kept as it is.
- **Cost.** If memory stays short the runs are given up, and a trace can be longer.
- **Test.** `Hunt.RunsThatAreRefusedMemoryWaitForIt`.

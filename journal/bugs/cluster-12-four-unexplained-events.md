# Four events were seen once and never explained

State: open

Found by a reading of the journal and the documents (a model).

- A worker passed `--memory` by 0.5%.
- A replay of 18 MiB found no room on an empty worker. A child that gets no processor time [no longer counts against its job](cluster-04-bad-machines-end-job.md), and a replay takes far less memory.
- Healthy workers seemed unreachable.
- A group stood still for 100 s after it grew, on 0.1.0.

None has been reproduced, so there is no test, and any fix so far is a guess.

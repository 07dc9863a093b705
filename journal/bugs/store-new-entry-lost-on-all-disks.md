# An entry of the job log that is damaged on all three disks blocks a start

State: open

Found by a developer (a model), while fixing [store-01](store-01-one-flipped-entry-kills-store.md).

Each start reads the whole log. A damaged entry is repaired from another coordinator, so one that is sound on none keeps them from becoming ready. Skipping it would drop jobs or a revocation in silence.

No test is expected to fail. With no copy left there is no right answer to demand, short of a new way for the operator to give that entry up.

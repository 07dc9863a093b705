# `restore` was dropped on three old images

State: fixed

Found by a tester of the operator's tools (a model). A revoked token worked again.

**Cause.** Three images look like a power cut, so an ordinary cold round started them, and the word was then dropped as needless.

**Fix.** That round passes the word's time to the disks that it starts, and the job log records a restore before anyone is answered. A restore round would have needed the word on the best disk, and thrown two sound copies away.

**Second fix.** Another tester (a model) started the other two coordinators first. Workers vouched for them, so the one with the word joined by a warm round, and dropped it. That one now has the restore recorded if its word is older than their start. Until it joins, the two serve with the old tokens, as the command says.
This compares two machines' clocks, so it can miss a word whose clock is ahead by more than the time until that start. Nor does it cover two that were started with `rejoin`. Test: `test_a_restore_on_a_stopped_cluster_takes_effect_though_the_other_two_start_first`.

**Cost.** A needless `restore` on a stopped cluster now voids the tokens.

**Test.** `test_a_restore_on_disks_that_look_sound_voids_the_tokens_once`.

A tester of that fix (a model) found that it holds, and that it has a cost. A `restore` on a stopped coordinator beside two that work now takes effect if those two restart before it returns, and voids the tokens. No job was seen lost.
It cannot be told from the case above. We kept the fix, since a dropped `restore` leaves tokens and results that should be void.

**Third fix, which replaces the second.** The gate tried to infer, from two machines' clocks, what the cluster was doing when the word was given. Nobody knows that later, so it is now settled at once.

| when `restore` is run | it |
|---|---|
| The folder's coordinator serves, or the command gets an answer from the cluster that `--cluster` or `RINGCHECK_CLUSTER` names. | says that it has no effect, and leaves no word. |
| Otherwise. | always takes effect: that coordinator answers nobody until the job log records a restore, whether a round, a proof or `rejoin` has started its etcd. |

That also mends a case that nobody had listed: a word to a coordinator whose etcd ran alone was dropped once another rejoined. A word from a clock that is ahead counts as given now.

**Options not taken.** To compare the word's age with the others' time in service needs no common clock, but still cannot tell the late case from the dropped one.
To keep a word that was given beside a working cluster, for the day on which two disks are lost, would give up jobs on an order that nobody remembers.

**Cost.** A command that names no cluster, or has no valid token, cannot ask. It says so, and its word then voids the tokens though the other two work.

**Tests.** `test_a_restore_beside_two_that_work_never_takes_effect` and the two after it.

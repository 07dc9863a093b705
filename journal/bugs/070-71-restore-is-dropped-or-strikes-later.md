# A `restore` was dropped, or struck later

State: partly fixed; the rest: open

**Found by** a tester of the operator's tools (a model), as K17. [Its own file](050-new-restore-on-three-images.md) has the first three fixes, after which all three cases were gone. Another tester of those tools (a model) then broke the third in two ways.

**It struck a cluster that served.** The command asked the cluster with the operator's token, and took a refused or missing token for "it does not serve". A coordinator's host has no token, by the manual, and 0.7.0's `restore` had no `--cluster`.
So a `restore` on one stopped coordinator voided every token, where 0.7.0 did nothing.

Each coordinator now notes in its folder, as `home`, which `cluster.json` it runs with. The command asks that cluster, with a read-only token that it signs with `coordinator.key`. If it is refused, it fails with status 2 and leaves no word.
The note counts only in the place where it was written, since a copy of the folder may be meant for a cluster of its own.
A tester of the store (a model) then showed that a `RINGCHECK_CLUSTER` of another cluster overrode the note. Now only a typed `--cluster` does.

**It was dropped for ever under `up`.** A damaged disk without its mark takes only a `restore` that comes after the refusal has warned of that. The gate took that to mean "after this process started", but `up` stops its nodes when they refuse, and then names the same `restore` again.
The gate now deletes the early word, notes that it has warned, and takes any later one.

**Left.** A folder that has moved, or that only an older release has run in, knows no cluster. Without `--cluster` the command then says that it asked nobody, and its word takes effect.
So it does if the other two happen not to serve while it asks, as when one is paused: it then strikes when its coordinator starts.

**Cost.** Two small files. A user who can neither read `coordinator.key` nor show a token cannot restore beside a known cluster.

**Tests.** `test_nor_does_one_that_is_given_no_cluster_or_no_good_token` and `test_the_restore_that_such_a_refusal_names_may_come_between_two_starts`.
`test_a_restore_that_waited_voids_what_was_made_meanwhile` needs a command that cannot ask, and now deletes the note for that.

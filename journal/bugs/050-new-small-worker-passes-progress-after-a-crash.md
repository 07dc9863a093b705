# On a small worker, progress that takes a crash passed

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A variant of 4,505 wide states makes progress only in its `recover` block. With 256 MiB it had status 0, and that result was reused.

**Cause.** The look for progress without a crash gave nothing if it lacked memory or was stopped, and nothing counted as progress.

**Fix.** The last fix of [bug 27](050-27-crash-counts-as-finished.md) had already ended the pass: the fast engine goes on from a look that gave nothing.
But if that search lacked memory or was stopped too, the job ended with `no_proof`, which a night accepts as a limit of the variant, and no larger worker was tried.
Now that search fails as the search for fair cycles does: a larger worker takes the job, and `check` says `no_room`, `max_time` or `stopped`. A stop of any search that confirms coverage gives no verdict either.

**The other errands,** by reading. All throw, but for four. The searches with larger bounds can only drop a caveat, and a profile or the list of reductions only explains.
Confirming coverage under `reuse = same` still confirms nothing if it lacks memory. That passes nothing, and is [a known issue](../../docs/known-issues.md).

**Cost.** Not measured.

**Test.** `LookForProgress.OneThatIsStoppedGivesNoVerdict`. It was not run without the fix. The tester's script now gives status 3 on both workers.
We made no variant whose own search fits while the fast look does not, so that path is untested. Two tries with wide levels on disk ended `maybe_stuck`.

# Living with the files of 0.1.0

The default fabric changed, so a stored `safe` and a stored trace no longer mean what a new one would.

## Traces

A trace lists literal steps. Under the new rules an old one may take a step that is not enabled, such as a fifth unsignaled post.
Adding the upgrade line to its text would not do: receives and posts changed too, and have no setting. So a variant has a fabric
version, which only a trace file can set, and the reference checker keeps the few old rules behind switches.

`replay --on` uses the newest fabric even for an old trace, because the question is whether the fix holds today. The answer can then
be "blocked" for the fabric's sake alone, so the output says that the versions differ.

## Jobs that 0.1.0 left unfinished

They are searched on the newest fabric. The user asked under the old one, but keeping it would keep a second set of rules in the fast
engine, to give a `safe` that we know can be wrong. The result names its fabric, and their search logs were useless to another build anyway.

## Reuse

The store already reused only within one build, and a build has one fabric. I first thought that this was all. It was not: `nightly` gives
the same key to an unchanged entry within a night, so running it again after an upgrade returned the old fabric's verdict. It now
replaces such a job. An explicit `--key` still names the same job for ever, and that job is marked as being of fabric 1.

The store is not migrated. Its entries are hash-linked and never rewritten, and coordinators of both versions read them during an
upgrade. The API adds `build` and `fabric_version` to an old result as it serves it.

## Tests

I began with one trace of each kind, but all that 0.1.0's litmus files and examples give, from `check` and from `simulate`, pack into
57 kB and replay in 5 s. They do not hold `lose_packet` or `lose_acknowledgement`. None of 348 traces did, 119 of them asked for with
`--retransmit`: those steps reach only states that a delay reaches sooner.

The rolling upgrade checks each answer against `check` of the binary that the result names. Its variants include some whose verdict
differs between the fabrics, so a result that names the wrong one shows.

Once, by hand, I also ran 1,500 of 0.1.0's random variants on both builds. All 2,156 traces that 0.1.0 wrote for them replay, at the
same depth and of the same kind. Five messages differ. I read two: the continuation of a `stuck` trace, which is not in the file, ran on
to another hang. With the upgrade line 1,498 verdicts stay. The other two had more notices under way than receives, which the changelog names.

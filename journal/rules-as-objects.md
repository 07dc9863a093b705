# One object for each rule of the fabric

## The problem

The [tables](tables-of-actions.md) described steps but did not hold them. The one step Expire stood in eight files, and its one bit in five lists that were kept by hand:
two tests for an idle end, the key of merged steps, a direction's activity, and `drained` in each engine. The compiler found a missing `case`, but not a missing field, and a
field that the key lacks merges states in silence. Three sets of new steps and fields were about to be written at once.

## What was chosen

A step is one row, one `Rule` and one `NativeRule`. The two rules stay apart, since the twin is the independent check.

**One enum.** Literal and merged steps had an enum and a table each, on the belief that they neither correspond nor share an order. They differ in six kinds, and the rest
were in the same order. So a column of the row now says which of the two a kind is. Two other ways were weighed on paper. A second enum with computed values keeps the types apart, but is
a second list. Numbering only new steps by formula leaves a seam that just history explains. The price is that `ActionKind` is an alias, and that step ids have other numbers.

**Merging is not in the rule.** A step is offered as it is, unless `merged.cc` has a case for it. So the literal fabric still knows nothing of the plan.

**Rules are found through a list of files.** A variable template with one specialisation for each kind would have made a missing rule a link error, with no list. But a specialisation
in another file needs a declaration before its use, and the sanitizer builds compile many files as one. So a missing rule now stops the first search, where it used not to compile.

**A field's role is the struct that declares it.**

| way | why not |
|---|---|
| a wrapper type that carries the role | It breaks `--`, `std::exchange` and `std::min` at their uses. |
| a macro that lists the fields | Comments and tools fare badly in it. |
| a table of member pointers, with a check of its length | Each field is still written twice. |
| **a base struct for each role** | Chosen. No use of a field changed, and "is anything set" is the struct's own `==`. |

The key no longer lists what it holds. It reduces five queues, blanks them, and encodes all that is left, as a direction's shape already did.

## Evidence

1,141 cases ran before and after: each litmus file with the settings of up to two of its `expect` lines, and 600 random variants from six generators. Each ran on the fast engine, the merged
reference and the literal one, up to 8,000 states. In all 3,423 runs the result, the trace file, the trace page and the replayed text were the same byte for byte, but for these:

- the build id, the trace's checksum, which covers it, and the seconds;
- the `digest` of `--reference` and `--literal`. It hashes those engines' own encoding of a state, whose fields are in another order now. The fast engine's digest is the same.

The traces took 42 of the 44 literal steps. The other two are the repaired losses, which `tests/reference` takes. Random runs hash step ids, so a seed now gives other runs.

The first new steps were those of [EFA's doorbell](bugs/verdicts-new-credit-outruns-efas-doorbell.md). Each took a row and two rules, and the key took their field unasked. That feature
still touched many files, for the reductions that it has to turn off and for the steps that reset its field.

## What went wrong

- It was meant to remove 300 lines, and added about 570. A rule names its members, where a `case` took one line.
- The first version made `compiler/actions` and `compiler/code` include each other. The list of actions moved up a folder.
- The time that a call through a pointer costs the reference checker was not measured. The fast engine calls rules only while it writes code.

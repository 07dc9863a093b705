# Natural code for any length

## The problem

Two ordinary things had no proof under `any`. A record with a count in it was refused. And a request and its answer, as two streams, ended `incomplete`.

## A count in a record

A record is one integer, so its count is multiplied by the other fields' sizes, or they by the length. Forms can only shift a count.

| option | why not |
|---|---|
| Split each record into its fields, as is done for variables under `cpu = arm`. | A word, an `id` and a notice are one value each, and those are where records go. |
| Scale every count of the class by the number of tags, so that a record is a count plus a small number. | The length would have to stay a multiple of that, and an open end is any number. Streams and atomics count by 1. |
| Let any wide value carry a tag, and raise an alarm where one meets arithmetic. | A tag of 0 looks like a bare count, but stands for a multiple of it. |
| Keep the tag in bits above the count, and refuse each use as a number. | Kept. |

None of the first three was built. The last changes native code in three operators and the census in one line, and the rest is a check in the front end. The argument is in `src/language/sequences.h`.

Its first version raised a false alarm on `word.is_set || word.number == 0`, since the threshold of the first gap did not see the count of a record compared with a constant.

`audit_forms` found no disagreement on 2,800 mutants, of which only some have records.

It decides no public benchmark that was refused. `nccl-port-failover` is now refused for its `quiet()`. `stripes-flush` packs by hand, as `era * N + sent`, and its error now names records. `mpsc-tickets` and `shared-inbox` count up to a multiple of the length.
To accept packing by hand, a type would have to keep its multiple of the length, which it now drops. A record with two counts is refused, and so is a proof by induction of one with any.

### Packing by hand stays refused

`era * N + sent` is a record only if `sent < N` wherever it is packed, and if the number is only ever copied, tested for equality, or taken apart by `/ N` and `% N`. A declared record gives all three by its syntax.
By hand, the first is a fact about runs, and with `sent: 0..N` it is false at the last message, where two pairs are one number. To take the pair for the number there could give a false `safe`, and a new check in each engine is no small use of what exists.
So the error now shows the declaration and the expression to write instead (99641225). It used to say "record", and I myself then typed that for the keyword `struct`.
Following that advice, `stripes-flush` takes two records and changes 13 lines. It is then safe for every length in 12,592 forms and 2 s, and `BUG=1` and `BUG=2` are found at lengths 1 and 3 (one run each).
I also made 629 small edits of that text, some with repeats, many of which compare whole records or go wrong only at one count. Of those, 176 were `safe` for every length, and each of them was safe too at the fixed lengths 3, 7 and 10. Another 402 had a violation, 39 were refused and 12 were `incomplete`.
It does not scale, though. With three rails, four slots and a window of four, the search stood at its fifth form for over 60 s, where a fixed length made 60,000 states a second. The time is in the search for a way out of one form. That is not mended.

### The bits that are left

A record is at most 62 bits, so it has no meaning at some lengths, while the verdict said "for every MESSAGES". It now adds "at which Tail.sent fits 61 bits", wherever the verdict is shown (cd2a7e9e).
I had meant to give the greatest length. But a field can end at a multiple of the length, which its type drops, so that number could have been wrong. The bits are right for any field.
No fixed job can reach the limit with a stream's count: those end at 1e9, and a count keeps at least 38 bits.

`Covered` left out the reuse of slots, as something that forms take for granted. That is true of wraps, but reuse comes from real runs of a few laps, so it is now listed.

## Streams that answer each other

Each class of counts has a length of its own, which only adds runs. Where no thread compares two streams' counts, one could end before the other, and the forms met a hang that no run has.

To join all classes from the start would cost independent streams every gap between their counts. So the classes are joined only after the last refinement has failed, and the refinements begin again. That is the program which a comparison of the two counts would have given, so it needs no new argument.
The request and answer then has 13 forms, and the job takes 0.03 s (one run).

## A bug at real sizes

Forms have no random runs, so a job of 128 slots climbed through the short lengths to a deep bug. It found 8 of the 20 bugs of `bench/outsider` in 12 s, where `MESSAGES=1000` found 19 in 2 s.

Such a job is now first hunted as one of four laps. The other option was to put random runs into the round of lengths, which would have lacked the smaller sizes and the lifting. Induction surveyed that same length already, so a correct ring pays only for the runs: 0.25 to 2 s of counted work.
It now finds 19 of those 20, each within 1.7 s of one core (one run each, not tuned on them). The correct `01-lazy-head` takes 3.5 s for 3.2.
The price is that its violation is no longer at the least length.

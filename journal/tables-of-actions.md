# One table for each kind of action

## The problem

A dozen fabric features and stubborn sets were about to be added. In 0.1.0 the facts about a step were spread over
switches and comparisons: `Verb::` stood in 19 files of the engine, and three enums were compared by order
(`kind >= kVanish`). An omission failed on the unsafe side. `add_memory` gave an unknown action an empty footprint, so it
commuted with everything. The kernel compiled an unknown action as a time-out, and range inference gave an unknown
instruction the range 0..1.

## What a row holds

The question was what "reads, writes, enables, disables" should range over, so that the analyses could really be derived
from it. A column that nothing reads would only rot.

- **Parts of the state** (the send queue, the placement queue) were rejected on paper. Nearly every step of a direction
  reads and writes the same queues, though a push and a pop commute, so the old merges could not have been derived.
- **Roles of words, and guards** were chosen. Memory is named by its role in a statement (source, target, result), and a
  step touches a word if its own row and the verb's row share the role. Everything else is a *guard*: a condition that a
  thread can wait for or test, or a kind of step being possible.

The test of the choice was the hand-written rule for eager posts, polls and receives, which had ten clauses and an
exception for `overflow`. It turned out to be one rule: two threads' steps clash if one disables what the other needs, or
enables what the other can do without. A post under `overflow` is simply a two-way test of room.

A table is a `constexpr` switch with no default, so `-Werror=switch` finds a missing row. An array with a size check would
have needed a last enumerator, which every other switch would then have had to name.

Literal and merged steps kept two enums. They do not correspond (Accept is two merged steps, Transmit is none), and the
order of each decides which shortest trace is found. A merged row points at its literal one.

The reference checker waits for exactly the conditions of a row, while the native code keeps its own waits. So that column
is true of one engine by construction, and the differential tests hold the other to it. `tables_test.cc` checks the other
columns by taking steps: it compares what is open before and after, and changes every word that a step claims not to read.

## Evidence

- 819 cases (litmus files, field bugs, examples with their bugs, 600 random variants) ran on the fast engine, the merged
  reference and the literal one. Results with their counts of transitions, trace files, replayed text and trace pages were
  the same byte for byte before and after.
- A throwaway atomic, `swap`, took three changed files and a litmus file. The compiler asked for the row, and then for the
  two rules. Its trace was told in full, with the sentence about a retry that ran twice.
- With the claim to commute struck from `poll`, `mfence`, `close` and Sample, 600 random variants still agreed on all
  engines. So the fallback works, and is not only declared.
- Instructions, by cachegrind: the fast engine took 6.518e9 before and 6.504e9 after on `fetch-add-tail` with two rings.
  The reference checker at first took 3% to 4.5% more, for looking rows up in its inner loops and for calls that were no
  longer inlined. It now takes 4% fewer on merged steps and 2% more on literal ones, on `failover-ring`.

## What went wrong

- I expected the tables to pay for themselves in lines. They are 614 lines and replaced far fewer, because
  `enables` and `disables` of the fabric's steps had never been written down. Moving the program listing to the tests and
  sharing the walks over expressions and threads won some back. The four folders still ended about 100 lines longer.
- g++ 12 cannot read a partly filled `std::array<std::string_view>` of a constant table in a `static_assert`. A verb's
  operands are one string for that reason.
- The trace reader's scan for nesting looked like a job for nlohmann's parser callback. That parser searches the parent
  after each object that it closes, so it is quadratic on a long list of objects. I took the change back.

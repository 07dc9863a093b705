// The second credit waits for the first to be placed, and so does its `poll`. A proof places the first at once, and never
// sees that wait.
// expect: safe
fabric { unplaced = 1; }
host tx { mem head: 0..2; }
host rx { mem go: bool; }
qp back: tx <-> rx;
qp side: tx <-> rx;

process sender on tx { write(side, rx.go, true); await (head > 1); }
process receiver on rx { for (n in 1..2) { await (go); write(back, tx.head, n); poll(back); } }

// Each request of a closed `srd` end can read its source or land its result, until its own completion.
// expect with POLLS=1: violation invariant
// expect with POLLS=1 READS=true: violation assertion
// expect with POLLS=2 READS=false: safe
// expect with POLLS=2 READS=true: safe
param POLLS = 1;
param READS = false;

fabric { cpu = sc; }
host tx { mem word: 0..2 = 1; }
host rx { mem first: bool; mem slot: 0..2; }
qp q: tx <-> rx { transport = srd; }

process user on tx {
  write(q, rx.first, true);
  if (READS) { read(q, rx.slot, word); } else { write_from(q, rx.slot, word); }
  close(q);
  for (n in 1..POLLS) { if (poll(q) == OK) { return; } }
  word = 2;
  assert(word == 2, "the old result has landed");
}

invariant rx.slot != 2;

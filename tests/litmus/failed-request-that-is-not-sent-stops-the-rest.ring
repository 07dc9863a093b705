// Behind a request that got its completion unsent, every packet would be out of sequence. Nor is a fence lifted in error.
// expect with FENCED=false: safe
// expect with FENCED=true: safe
param FENCED = false;

fabric { cpu = sc; }
host tx { mem stage: bool = true; mem got: bool; }
host rx { mem data: bool; mem flag: bool; }
qp q: tx <-> rx;

process writer on tx {
  if (FENCED) { read(q, rx.data, got); }
  write_from(q, rx.data, stage, fence = FENCED);
  write_from(q, rx.flag, stage);
  close(q);
  if (poll(q) != OK && FENCED) { got = false; }
}

invariant !rx.flag || rx.data;
invariant !tx.got;

// A `close` is a command to the adapter, so it comes after its thread's earlier stores. The producer times out
// against the closed end, and then reads the cursor that was saved before the `close`.
// expect with fabric.cpu=tso: safe
// expect with fabric.cpu=arm: safe
// expect with SAVES_FIRST=false: violation assertion
// expect with BY_POST=true: safe
param SAVES_FIRST = true;
param BY_POST = false;  // A post and a loop stand between the store and the `close`.

fabric { }

host tx { mem resume: bool; mem note: bool; }
host rx { mem slot: bool; mem cursor: bool; }

qp link: tx <-> rx;
qp standby: tx <-> rx { path = 1; }

process producer on tx {
  write(link, rx.slot, true);
  if (poll(link) != OK) {
    read(standby, rx.cursor, resume);
    poll(standby);
    assert(resume);
  }
}

process consumer on rx {
  for (round in 0..1) {
    if (round == 1) { close(link); }
    if ((round == 0) == SAVES_FIRST) { cursor = true; }
    if (BY_POST) { write(standby, tx.note, true); }
  }
}

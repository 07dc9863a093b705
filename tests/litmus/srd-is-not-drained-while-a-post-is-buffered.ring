// After a time-out an `srd` end goes on sending, so `drained` waits for a post that is still behind a store.
// expect: safe
// expect with WAITS=false: violation final
param WAITS = true;

fabric { loss = 1; }

host tx { mem note: bool; mem moved: bool; }
host rx { mem first: bool; mem second: 0..2; }

qp spray: tx <-> rx { transport = srd; }
qp standby: tx <-> rx { reliable = true; }

process sender on tx {
  write(spray, rx.first, true);
  note = true;
  write(spray, rx.second, 1);
  if (poll(spray) == OK) { return; }
  if (WAITS) { await (drained(spray)); }
  write(standby, rx.second, 2);
  moved = true;
}

final !tx.moved || rx.second == 2;

// After a `close`, the denial of a peer's key, a time-out or a death, a result can land until its completion.
// expect with ERROR=CLOSE: violation assertion
// expect with ERROR=DENIAL: violation assertion
// expect with WAITS=DRAINED: violation assertion
// expect with ERROR=CLOSE WAITS=POLL: safe
// expect with ERROR=CLOSE WAITS=RESET: safe
// expect with ERROR=DENIAL WAITS=POLL: safe
// expect with ERROR=DENIAL WAITS=RESET: safe
// expect with ERROR=TIME_OUT: violation assertion
// expect with ERROR=TIME_OUT WAITS=POLL,RESET: safe
// expect with ERROR=DEATH: violation assertion
// expect with ERROR=DEATH WAITS=POLL,RESET: safe
// expect with ORDERED=true: violation assertion
// expect with ORDERED=true WAITS=POLL: safe
// expect with ORDERED=true ERROR=TIME_OUT: safe
enum Error { CLOSE, DENIAL, TIME_OUT, DEATH }
enum Waits { NOT, POLL, DRAINED, RESET }
param ERROR: Error = CLOSE;
param WAITS: Waits = NOT;
param ORDERED = false;

fabric { cpu = sc; loss = ERROR == TIME_OUT ? 1 : 0; nic_failures = ERROR == DEATH ? 1 : 0; }
host tx { mem got: 0..2; mem guarded: bool; }
host rx { mem x: 0..1 = 1; }
region window on tx { guarded }
qp q: tx <-> rx { reuse = fresh; landing = ORDERED ? ordered : any; }

service reader on tx {
  read(q, rx.x, got);
  if (ERROR == CLOSE) { close(q); } else { await (failed(q)); }
  if (WAITS == POLL) { poll(q); }
  if (WAITS == DRAINED) { await (drained(q)); }
  if (WAITS == RESET) { reset(q); }
  got = 2;
  assert(got == 2, "the old result has landed");
}
process intruder on rx {
  if (ERROR == DENIAL) { write(q, tx.guarded, true, key = 1); }
}

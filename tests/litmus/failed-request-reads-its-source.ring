// A source is the adapter's until its own completion, even once an earlier request has had an error. `drained` and a
// reset end its sending too.
// expect with ERROR=CLOSE: violation invariant
// expect with ERROR=TIME_OUT: violation invariant
// expect with ERROR=CLOSE WAITS=POLL: safe
// expect with ERROR=CLOSE WAITS=DRAINED: safe
// expect with ERROR=CLOSE WAITS=RESET: safe
// expect with ERROR=TIME_OUT WAITS=POLL: safe
// expect with ERROR=TIME_OUT WAITS=DRAINED: safe
// expect with ERROR=TIME_OUT WAITS=RESET: safe
// expect with ERROR=DEATH: violation invariant
// expect with ERROR=DEATH WAITS=POLL,DRAINED,RESET: safe
enum Error { CLOSE, TIME_OUT, DEATH }
enum Waits { NOT, POLL, DRAINED, RESET }
param ERROR: Error = CLOSE;
param WAITS: Waits = NOT;

fabric { loss = ERROR == TIME_OUT ? 1 : 0; nic_failures = ERROR == DEATH ? 1 : 0; }
host tx { mem stage: 0..2 = 1; }
host rx { mem first: bool; mem slot: 0..2; }
qp q: tx <-> rx { reuse = fresh; }

service writer on tx {
  write(q, rx.first, true);
  write_from(q, rx.slot, stage);
  if (ERROR == CLOSE) { close(q); }
  if (poll(q) != (ERROR == TIME_OUT ? RETRY_EXC : FLUSHED)) { return; }
  if (WAITS == POLL) { poll(q); }
  if (WAITS == DRAINED) { await (drained(q)); }
  if (WAITS == RESET) { reset(q); }
  stage = 2;
}
process idle on rx { }

invariant rx.slot != 2;

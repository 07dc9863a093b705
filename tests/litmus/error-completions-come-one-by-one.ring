// One error completion, or the error itself, says nothing of when the others come. Only counting finds them all.
// expect with AFTER=CLOSE: violation assertion
// expect with AFTER=TIME_OUT: violation assertion
// expect with AFTER=DEATH: violation assertion
// expect with AFTER=POST: violation assertion
// expect with AFTER=CLOSE COUNTS=true: safe
// expect with AFTER=TIME_OUT COUNTS=true: safe
// expect with AFTER=DEATH COUNTS=true: safe
// expect with AFTER=POST COUNTS=true: safe
// expect with AFTER=CLOSE TRANSPORT=1: violation assertion
// expect with AFTER=CLOSE TRANSPORT=2: violation assertion
enum After { CLOSE, TIME_OUT, DEATH, POST }
param AFTER: After = CLOSE;
param COUNTS = false;
param TRANSPORT: 0..2 = 0;

fabric { loss = AFTER == TIME_OUT ? 1 : 0; nic_failures = AFTER == DEATH ? 1 : 0; dead_adapter = flushes; }
host tx { }
host rx { }
qp q: tx <-> rx { transport = TRANSPORT == 0 ? rc : TRANSPORT == 1 ? srd : ud; }

process sender on tx {
  if (AFTER == POST) { close(q); }
  send(q, 1);
  send(q, 2);
  if (AFTER == CLOSE) { close(q); }
  if (poll(q) == OK) { return; }
  if (COUNTS) { assert(poll(q) != OK); } else { assert(has_completion(q), "the second has yet to come"); }
}

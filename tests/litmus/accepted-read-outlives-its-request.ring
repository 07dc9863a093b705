// A responder knows nothing of its requester's error or reset. So a `revoke` can deny a read that it has accepted, until the requester is `drained`.
// expect with END=CLOSE,RESET,TIME_OUT,CRASH: violation assertion
// expect with END=CLOSE,TIME_OUT DRAINS=true: safe
// expect with END=CLOSE,RESET,TIME_OUT,CRASH FENCE=true: safe
enum End { CLOSE, RESET, TIME_OUT, CRASH }
param END = CLOSE;
param DRAINS = false;
param FENCE = false;

fabric { reuse = fresh; loss = END == TIME_OUT ? 1 : 0; crashes = END == CRASH ? 1 : 0; }
host tx crashes { mem got: bool; }
host rx { mem x: bool; mem flag: bool; }
region window on rx { x }
qp q: tx <-> rx;
qp side: tx <-> rx { reliable = true; }

service reader on tx {
  read(q, rx.x, got);
  write(q, rx.flag, true, fence = FENCE);
  if (END == CLOSE) { close(q); }
  if (END == RESET) { reset(q); }
  if (END == TIME_OUT) { await (failed(q)); }
  if (DRAINS) { await (drained(q)); }
  if (END != CRASH) { send(side, 0); }
}
service owner on rx {
  if (END == CRASH) { await (suspects(tx)); } else { recv(side); }
  await (flag);
  revoke(window);
  assert(!failed(q));
}
process idle on rx { }

// The flag shows that the read was accepted. The responder knows nothing of its requester's error, and can
// still deny that read.
// expect with ERROR=TIME_OUT,CLOSE,CRASH: violation assertion
// expect with ERROR=TIME_OUT,CLOSE,CRASH FENCE=true: safe
enum Error { TIME_OUT, CLOSE, CRASH }
param ERROR: Error = CLOSE;
param FENCE = false;

fabric { loss = ERROR == TIME_OUT ? 1 : 0; crashes = ERROR == CRASH ? 1 : 0; }
host tx crashes { mem got: 0..1; }
host rx { mem x: 0..1; mem flag: bool; }
region window on rx { x }
qp q: tx <-> rx;
qp control: tx <-> rx { reliable = true; }

process reader on tx {
  read(q, rx.x, got);
  write(q, rx.flag, true, fence = FENCE);
  if (ERROR == CLOSE) { close(q); }
  if (failed(q)) { send(control, 0); }
}
service owner on rx {
  if (ERROR == CRASH) { await (suspects(tx)); } else { recv(control); }
  await (flag);
  revoke(window);
  assert(!failed(q));
}

// A read that has completed may have been sent twice. The copy can meet a later `revoke`, and put the responder in error.
// expect with FAULT=LOSS,LINK: violation assertion
// expect with FAULT=LINK TWICE=true: violation assertion
// expect with FAULT=NONE: safe
// expect with FAULT=LOSS,LINK REGION_READ=false: safe
enum Fault { NONE, LOSS, LINK }
param FAULT = NONE;
param TWICE = false;  // The path must fail before the read, whose copy then costs nothing.
param REGION_READ = true;

fabric { loss = FAULT == LOSS ? 1 : 0; link_failures = FAULT == LINK ? 1 : 0; }
host tx { mem got: bool; }
host rx { mem x: bool; mem y: bool; }
region window on rx { x }
region other on rx { y }
qp q: tx <-> rx;
qp twin: tx <-> rx;
qp side: tx <-> rx { reliable = true; }

process reader on tx {
  if (TWICE) { send(twin, 0); if (poll(twin) == OK) { return; } }
  if (REGION_READ) { read(q, rx.x, got); } else { read(q, rx.y, got); }
  if (poll(q) == OK) { send(side, 0); }
}
service owner on rx {
  recv(side);
  revoke(window);
  assert(!failed(q));
}

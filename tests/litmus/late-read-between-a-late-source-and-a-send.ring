// A failed `write_from` can still fetch and send, and all behind it can still arrive. The late read between
// does nothing, so the trace has no step for it.
// expect: violation assertion
fabric { loss = 1; }
host tx { mem source: 0..1 = 1; mem result: 0..1; }
host rx { mem x: 0..1; mem y: 0..1; mem told: bool; }
qp q: tx <-> rx;
qp side: tx <-> rx { path = 1; reliable = true; }
process sender on tx {
  write_from(q, rx.x, source);
  read(q, rx.y, result);
  send(q, 0);
  choose { when (failed(q)) { source = 0; write(side, rx.told, true); } when (true) { } }
}
service receiver on rx {
  await (told);
  if (has_notice(q)) { assert(x == 1); }
}

// A send that finds no receive fails, and the queue pair goes on.
// expect: safe
// expect with SRD=0: violation assertion
param SRD = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; depth = 1; notices = 1; rnr = fail; }

process sender on tx {
  send(q, 1);
  assert(poll(q) == OK);
  send(q, 2);
  assert(poll(q) == RNR_EXC);
  write(q, rx.x, 1);
  assert(poll(q) == OK);
}

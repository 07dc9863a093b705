// The first completion need not be that of the first request.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;

fabric { }

host tx { mem w: 0..1; }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; }

process sender on tx {
  var id: 0..2;
  write_from(q, rx.x, w, id = 1);
  read(q, rx.y, w, id = 2);
  poll(q, id);
  assert(id == 1);
}

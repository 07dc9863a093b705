// New requests that fail for ever keep nothing of the old connection under way.
// expect with ATOMIC=0,1: safe
param ATOMIC = 0;

fabric { }
host tx { mem sink: mod 1; }
host rx { mem x: 0..1; }
qp q: tx <-> rx;

service prober on tx {
  if (ATOMIC) { fetch_add(q, rx.x, 1, sink); } else { write(q, rx.x, 1); }
  close(q);
  loop { poll(q); write(q, rx.x, 0); }
}
service waiter on tx { loop { await (drained(q)); fair progress; } }

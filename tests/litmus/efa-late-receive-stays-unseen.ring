// A load passes a receive. So the adapter can see its doorbells after that load, and yet before the receive rings.
// A credit by another adapter then outruns it, though it has left the store buffer.
// expect with fabric.late_receives.q=1 POOL=false,true BY_READ=false,true: violation assertion
// expect with fabric.late_receives.q=1 POOL=false,true BY_READ=false,true FENCE=true: safe
param POOL = false;
param BY_READ = false;
param FENCE = false;

fabric { }

host a { mem coming: bool; }
host b { mem credit: bool; mem seen: bool; }

receives pool on a: 1 = 1;

qp q: a <-> b { transport = srd; receives = pool; }
qp bare: a <-> b { transport = srd; depth = 1; }
qp same: a <-> b;
qp other: a <-> b { path = 1; }

process taker on a {
  if (POOL) { recv(q); post_recv(pool); } else { recv(bare); }
  if (FENCE) { mfence; }
  if (!coming) {
    mfence;
    write(other, b.credit, true);
  }
}

process neighbour on a {
  if (!BY_READ) { coming = true; write(same, b.seen, true); }
}

service peer on b {
  if (POOL) { send(q, 0); poll(q); } else { send(bare, 0); poll(bare); }
  if (BY_READ) { write(same, a.coming, true); read(same, a.coming, seen); }
  await (seen);
  await (credit);
  if (POOL) { send(q, 0); assert(poll(q) == OK); } else { send(bare, 0); assert(poll(bare) == OK); }
}

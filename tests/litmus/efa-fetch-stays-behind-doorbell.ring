// The write is posted before the receive, but its adapter's read of the source cannot pass the doorbell.
// expect: safe
// expect with fabric.transport=srd: safe
// expect with PATH=1: violation assertion
param PATH = 0;

fabric { }

host tx { mem credit: 0..2; }
host rx { mem ready: 0..2 = 1; }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { transport = srd; receives = pool; }
qp news: tx <-> rx { path = PATH; }
qp other: tx <-> rx { path = 1; }

process receiver on rx {
  write_from(news, tx.credit, ready);
  post_recv(pool);
  ready = 2;
}

process sender on tx {
  await (credit != 0);
  if (credit == 2) { send(link, 0); assert(poll(link) == OK); }
}

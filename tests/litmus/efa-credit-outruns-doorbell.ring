// On EFA a `post_recv` is a write to the adapter, and only that adapter's own work stays behind it. The sender
// hears of the receive by the means that NEWS picks, on the adapter that PATH picks.
// expect with PATH=0 NEWS=0: safe
// expect with PATH=0 NEWS=1: safe
// expect with PATH=0 NEWS=2: safe
// expect with PATH=0 NEWS=3: safe
// expect with PATH=0 fabric.loss=1: safe
// expect with PATH=1 NEWS=0: violation assertion
// expect with PATH=1 NEWS=1: violation assertion
// expect with PATH=1 NEWS=2: violation assertion
// expect with PATH=1 NEWS=3: violation assertion
// expect with PATH=1 fabric.cpu=sc: violation assertion
// expect with PATH=1 fabric.cpu=arm: violation assertion
// expect with PATH=1 fabric.transport=rc: safe
// expect with PATH=1 fabric.rnr=wait: safe
param PATH = 1;
param NEWS = 0;  // A credit; a flag that it reads; the same by an atomic; a time-out after a `close`.

fabric { transport = srd; rnr = fail; }

host tx { mem credit: 0..1; }
host rx { mem ready: 0..1; mem probe: bool; }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { receives = pool; reliable = true; }
qp news: tx <-> rx { path = PATH; transport = rc; }
qp spare: tx <-> rx { path = 1; transport = rc; }

process receiver on rx {
  post_recv(pool);
  mfence;
  if (NEWS == 0) { write(news, tx.credit, 1); } else if (NEWS == 3) { close(news); } else { ready = 1; }
}

service sender on tx {
  if (NEWS == 1) { read(news, rx.ready, credit); }
  if (NEWS == 2) { fetch_add(news, rx.ready, 0, credit); }
  if (NEWS == 3) {
    write(news, rx.probe, true);
    if (poll(news) != OK) { credit = 1; }
  }
  await (credit == 1);
  send(link, 0);
  assert(poll(link) == OK);
}

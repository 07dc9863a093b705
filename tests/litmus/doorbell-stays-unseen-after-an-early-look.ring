// A fetch or a `close` shows an adapter only the receives before it. So the fetch can come too soon, and the second
// `close` too late, and the send still outruns its receive.
// expect: violation assertion
// expect with FETCHES=false: violation assertion
// expect with FETCHES=false,true PATH=0: safe
param FETCHES = true;
param PATH = 1;

fabric { }
host tx { mem copy: bool; mem go: bool; }
host rx { mem source: bool = true; }
receives pool on rx: 1 = 0;
qp q: tx <-> rx { transport = srd; receives = pool; }
qp beside: tx <-> rx;
qp news: tx <-> rx { path = PATH; }

process sender on tx { await (go && (copy || !FETCHES)); send(q, 0); assert(poll(q) == OK); }

process receiver on rx {
  if (FETCHES) { write_from(beside, tx.copy, source); } else { close(beside); }
  post_recv(pool);
  write(news, tx.go, true);
  if (!FETCHES) { close(beside); }
}

// What was served before a `close` can still get its `OK`, so an empty queue does not prove that it will fail.
// One acknowledgement can cover several requests. Nothing posted behind the `close` succeeds.
// expect: violation assertion
// expect with POSTS=2: violation assertion
// expect with TRANSPORT=1: violation assertion
// expect with TRANSPORT=2: violation assertion
// expect with CLOSES_FIRST=1: safe
// expect with CLOSES_FIRST=1 TRANSPORT=2: safe
param POSTS = 1;
param TRANSPORT = 0;
param CLOSES_FIRST = 0;
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { transport = TRANSPORT == 0 ? rc : TRANSPORT == 1 ? ud : srd; }
process sender on tx {
  if (CLOSES_FIRST) { close(q); }
  for (n in 1..POSTS) { send(q, 1); }
  close(q);
  if (!has_completion(q)) {
    if (POSTS == 2) { poll(q); }
    assert(poll(q) != OK);
  }
}

// Any request can leave strays, so `drained` can be false once all has completed, whether or not the text has a `reset`.
// expect with SAME=false,true: violation assertion
// expect with SAME=false,true WAITS=true: safe
// expect with POSTS=false: safe
param SAME = true;
param WAITS = false;
param POSTS = true;

fabric { }
host tx { mem copy: bool; }
host rx { mem x: bool; }
qp q: tx <-> rx { reuse = SAME ? same : fresh; }

process client on tx {
  if (POSTS) { read(q, rx.x, copy); poll(q); }
  close(q);
  if (WAITS) { await (drained(q)); }
  assert(drained(q));
}

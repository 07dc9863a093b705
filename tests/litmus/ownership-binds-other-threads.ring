// Another thread's store can come between the post and the `poll`, though either thread could run to its end first.
// expect: violation ownership
// expect with WAITS=true: safe
param WAITS = false;

fabric { ownership = true; }
host tx { mem source: bool; mem done: bool; }
host rx { mem x: bool; }
qp q: tx <-> rx;

process storer on tx { if (WAITS) { await (done); } source = true; }
process sender on tx { write_from(q, rx.x, source); poll(q); done = true; }

// The other budgets outlast a crash, though nothing could spend them before it.
// expect: safe
// expect with fabric.link_failures=1: violation assertion
// expect with fabric.loss=1: violation assertion

fabric { crashes = 1; }

host tx crashes { }
host rx { }

qp q: tx <-> rx { reuse = fresh; }

process owner on rx { reset(q); }

recover on tx {
  reset(q);
  flush(q);
  if (poll(q) != OK) { return; }
  flush(q);
  assert(poll(q) == OK);
}

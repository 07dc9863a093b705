// What a fence still holds on a closed end can vanish, and the flush before it can succeed after that.
// expect: violation assertion
fabric { }
host tx { }
host rx { mem flag: bool; }
qp q: tx <-> rx;

process sender on tx {
  flush(q);
  write(q, rx.flag, true, fence = true);
  close(q);
  await (drained(q));
  var was_empty: bool = !has_completion(q);
  assert(poll(q) != OK || !was_empty);
}

// After a `close`, the flush can still succeed. The fenced write then reads its source, until its own completion.
// expect with BETWEEN=0,1: violation final
// expect with BETWEEN=0,1 WAITS=1: safe
param BETWEEN = 0;  // An inline write, which the flush's answer lets go.
param WAITS = 0;

fabric { }
host tx { mem source: bool; mem seen: bool; }
host rx { mem flag: bool; mem target: bool; }
qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  flush(q);
  if (BETWEEN) { write(q, rx.flag, true, fence = true); }
  write_from(q, rx.target, source, fence = true);
  if (BETWEEN) { read(side, rx.flag, seen); poll(side); }
  if (BETWEEN && !seen) { return; }
  close(q);
  if (WAITS) { source = poll(q) != OK; } else { source = !has_completion(q); }
}
final !rx.target;

// Looking for a notice is a load, which can run ahead of an earlier one. So a stream can end without its last message.
// expect: violation assertion
// expect with FENCE=1: safe
// expect with fabric.cpu=tso: safe
param FENCE = 0;
fabric { cpu = arm; }

host tx { }
host rx { mem over: bool; }

qp q: tx <-> rx { landing = ordered; }

process sender on tx {
  send(q, 0);
  write(q, rx.over, true);
}

process receiver on rx {
  var is_over: bool = over;
  if (FENCE) { load_fence; }
  var is_waiting: bool = has_notice(q);
  assert(!is_over || is_waiting);
}

// With relaxed ordering, an atomic can run before earlier writes on its queue pair are visible, unless it is
// strict.
// expect: violation assertion
// expect with fabric.arrival=ordered: violation assertion
// expect with STRICT=true: safe
// expect with fabric.atomics=ordered: safe
// expect with fabric.placement=message: safe
param STRICT = false;

fabric { }

host tx { mem old: 0..1; }
host rx { mem data: 0..1; mem flag: 0..1; }

qp q: tx <-> rx { placement = any; }

process sender on tx {
  write(q, rx.data, 1);
  fetch_add(q, rx.flag, 1, old, strict = STRICT);
}

process receiver on rx {
  var flag_seen: 0..1 = flag;
  var data_seen: 0..1 = data;
  assert(!(flag_seen == 1 && data_seen == 0));
}

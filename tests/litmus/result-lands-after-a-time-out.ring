// `failed` gives no buffer back after a time-out either. The first error completion does, even that of an earlier request.
// expect with VERB=READ,ADD fabric.placement=message,any: violation assertion
// expect with VERB=READ,ADD fabric.placement=message,any POLLS=true: safe
// expect with fabric.landing=ordered: safe
enum Verb { READ, ADD }
param VERB = READ;
param POLLS = false;

fabric { loss = 1; cpu = sc; }
host tx { mem buffer: 0..2; }
host rx { mem x: 0..2 = 1; mem y: bool; }
qp q: tx <-> rx;

process sender on tx {
  write(q, rx.y, true, signaled = false);
  if (VERB == READ) { read(q, rx.x, buffer); } else { fetch_add(q, rx.x, 1, buffer); }
  if (!failed(q)) { return; }
  if (POLLS) { poll(q); }
  buffer = 2;
  assert(buffer == 2);
}

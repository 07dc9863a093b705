// On `srd` and `ud` too, a dead adapter can read a source, land a result or make an `OK`, until the request's completion.
// expect with WORK=SOURCE: violation final
// expect with WORK=RESULT,SUCCESS,DATAGRAM: violation assertion
// expect with WORK=SOURCE,RESULT,SUCCESS,DATAGRAM POLLS=true: safe
enum Work { SOURCE, RESULT, SUCCESS, DATAGRAM }
param WORK = SOURCE;
param POLLS = false;

fabric { nic_failures = 1; dead_adapter = flushes; cpu = sc; }
host tx { mem buffer: 0..2; }
host rx { mem x: 0..2 = 1; }
qp q: tx <-> rx { transport = srd; }
qp u: tx <-> rx { transport = ud; }

process sender on tx {
  fn finish(end: qp) {
    if (!failed(end) || has_completion(end)) { return; }
    if (POLLS) { poll(end); } else if (WORK == SUCCESS || WORK == DATAGRAM) { assert(poll(end) != OK); }
    buffer = 2;
    assert(buffer == 2);
  }
  if (WORK == SOURCE) { write_from(q, rx.x, buffer); }
  if (WORK == RESULT) { read(q, rx.x, buffer); }
  if (WORK == SUCCESS) { send(q, 0); }
  if (WORK == DATAGRAM) { send(u, 0); finish(u); } else { finish(q); }
}
final rx.x != 2;

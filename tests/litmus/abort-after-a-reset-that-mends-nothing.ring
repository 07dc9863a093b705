// An adapter that has fallen silent stays dead through a reset, so the client may give up after that one fault.
// It must outlive a loss.
// expect: safe
// expect with fabric.nic_failures=0 fabric.loss=1 CLOSES=true: violation abort
param CLOSES = false;

fabric { nic_failures = 1; reuse = fresh; }
may_abort nic_failures > 0;
host tx { mem answer: bool; }
host rx { mem alive: bool = true; }
qp data: tx <-> rx;
qp control: tx <-> rx { path = 1; reliable = true; }

fn works() -> bool {
  read(data, rx.alive, answer);
  await (answer || failed(data));
  return answer;
}

process client on tx {
  var ok: bool = works();
  if (ok) { return; }
  reset(data);
  send(control, 0);
  recv(control);
  ok = works();
  if (!ok) { abort; }
}

service server on rx {
  recv(control);
  reset(data);
  if (CLOSES) { close(data); }
  send(control, 0);
}

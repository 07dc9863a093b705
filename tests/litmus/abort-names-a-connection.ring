// A fault excuses a named queue pair until its own end is reset. The peer's reset takes nothing away.
// expect: safe
// expect with RESETS=true: violation abort
// expect with RESETS=true TRIES_AGAIN=true: safe
param RESETS = false;
param TRIES_AGAIN = false;

fabric { loss = 2; reuse = fresh; }
host tx { }
host rx { }
qp data: tx <-> rx;
qp control: tx <-> rx { reliable = true; }

process sender on tx {
  send(data, 0);
  if (poll(data) == OK) { return; }
  send(control, 0);
  recv(control);
  if (RESETS) { reset(data); }
  if (TRIES_AGAIN) { send(data, 0); if (poll(data) == OK) { return; } }
  abort(data);
}

service receiver on rx { recv(control); reset(data); send(control, 0); }

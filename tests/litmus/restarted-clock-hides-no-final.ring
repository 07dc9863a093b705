// Once the heir has crashed, every process has ended, though the lease still holds its timer back.
// expect: violation final
// expect with fabric.crashes=0: safe
fabric { crashes = 1; cpu = sc; }
host old crashes { mem busy: bool; }
host new crashes { }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service holder on old {
  start(lease);
  send(q, 0);
  choose { when (has_notice(q)) { busy = true; busy = false; } when (expired(lease)) { } }
  stop(lease);
}
process heir on new {
  choose { when (has_notice(q)) { start(grace); send(q, 0); await (expired(grace)); } when (suspects(old)) { } }
}
recover service on new { }
final !old.busy;

// A sender picks a lane, and gives up when a completion or `failed` shows its time-out. A refusal behind that takes no
// excuse away. One on the other lane still does, if the `abort` is plain.
// expect: safe
// expect with TESTS=true: safe
// expect with NAMES=false: violation abort
param TESTS = false;
param NAMES = true;

fabric { loss = 1; transport = srd; }
host tx { }
host rx { }
receives pool on rx: 1 = 0;
qp lane[2]: tx <-> rx { receives = pool; }

process sender on tx {
  var i: 0..1 = any(0, 1);
  send(lane[1 - i], 0);
  send(lane[i], 0);
  send(lane[i], 0);
  var status: 0..4 = poll(lane[i]);
  if ((TESTS && failed(lane[i])) || (!TESTS && status == RETRY_EXC)) {
    if (NAMES) { abort(lane[i]); }
    abort;
  }
}

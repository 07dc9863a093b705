// A run in which the duty is exempt puts off no `abort`. But a shutdown that is still to come rescues nothing: an idle loop
// that could shun the `abort` until then is a hang.
// expect with fabric.cpu=tso,sc: safe
// expect with fabric.cpu=tso,sc IDLES=true: violation stuck
// expect with GIVES_UP=false: violation stuck
param IDLES = false;
param GIVES_UP = true;

fabric { loss = 1; }
may_abort loss > 0;
host tx { mem closing: bool; }
host rx { mem x: bool; }
qp q: tx <-> rx;
stream sent: 1;
exempt sent when tx.closing;

service operator on tx { closing = true; }
service writer on tx {
  write(q, rx.x, true);
  if (poll(q) == OK) { deliver(sent, 1); return; }
  while (!closing) {
    choose { when (IDLES) { } when (true) { if (GIVES_UP) { abort; } return; } }
  }
}

// The standby need not be like the primary: the peer can pull, or another host can stand in. A failover also fails if
// its handshake shares the primary's path.
// expect with BY=A_PULL,ANOTHER_HOST,A_HANDSHAKE: safe
// expect with BY=A_PULL,ANOTHER_HOST,A_HANDSHAKE PATH=0: violation abort
// expect with BY=A_PULL,ANOTHER_HOST WORKS=false: violation abort
// expect with BY=ANOTHER_HOST fabric.link_failures=0 fabric.crashes=1: safe
// expect with BY=ANOTHER_HOST fabric.link_failures=0 fabric.crashes=1 WORKS=false: violation abort
enum By { A_PULL, ANOTHER_HOST, A_HANDSHAKE }
param BY: By = A_PULL;
param PATH = 1;
param WORKS = true;

fabric { link_failures = 1; }
host tx { mem ready: bool = WORKS; mem answer: bool; }
host rx crashes { mem slot: bool; }
host spare { mem ready: bool = WORKS; }
qp primary: tx <-> rx;
qp alarm: tx <-> rx { reliable = true; }
qp back: tx <-> rx { path = PATH; }
qp other: tx <-> spare { path = BY == A_HANDSHAKE ? 2 : PATH; }

process sender on tx {
  write(primary, rx.slot, true);
  if (poll(primary) == OK) { return; }
  if (BY != ANOTHER_HOST) { send(alarm, 0); }
  if (BY == A_PULL) { return; }
  if (BY == A_HANDSHAKE) { recv(back); }
  read(other, spare.ready, answer);
  if (poll(other) != OK || !answer) { abort; }
}

service receiver on rx {
  recv(alarm);
  if (BY == A_PULL) {
    read(back, tx.ready, slot);
    if (poll(back) != OK || !slot) { abort; }
  } else if (BY == A_HANDSHAKE) {
    send(back, 0);
    if (poll(back) != OK) { abort; }
  }
}

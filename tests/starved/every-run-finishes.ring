// A sender retries until the receiver has room. It can always still finish, so nothing is `stuck`. But a receiver
// that may refuse each time need never let it, and `fair finish` forbids that.
//
// expect: safe
// expect with fabric.cpu=arm: safe
// expect with PATIENCE=0: violation starved
param PATIENCE = 2;  // How often the receiver may refuse one message. 0 stands for no limit.
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx;
stream messages: 2;

process sender on tx {
  for (message in 1..2) {
    loop {
      send(q, message); poll(q);
      if (recv(q) == 1) { break; }
    }
  }
}

service receiver on rx {
  var refusals: 0..PATIENCE;
  loop {
    var message: 1..2 = recv(q);
    var takes: bool = any(0, 1);
    if (PATIENCE != 0 && refusals == PATIENCE) { takes = true; }
    if (takes) { deliver(messages, message); refusals = 0; } else { refusals = min(refusals + 1, PATIENCE); }
    send(q, takes); poll(q);
  }
}

fair finish;

// A handshake runs outside the endpoint's lock, so a timer can rebuild the queue pair while the reply is under way. That
// reply then marks the endpoint as ready, though the server has connected to the queue pair that is gone.
// The fix numbers the rebuilds, and starts again on a reply to an earlier one.
// expect: violation assertion
// expect with FIXED=1: safe
// expect with FIXED=1 REBUILDS=2 MESSAGES=2: safe
param FIXED = 0;
param REBUILDS = 1;
param MESSAGES = 1;

fabric { }

host client { mem rebuilds: 0..REBUILDS; mem ready: bool; }
host server { }

qp data: client <-> server { reuse = fresh; }
qp control: client <-> server { path = 1; reliable = true; }

stream requests: MESSAGES;

process caller on client {
  atomic { reset(data, rebuilds); }
  while (!ready) {
    var offered: 0..REBUILDS;
    atomic { offered = rebuilds; }
    send(control, offered);
    poll(control);
    recv(control);
    atomic { ready = !FIXED || offered == rebuilds; }
  }
  for (n in 1..MESSAGES) {
    send(data, n);
    assert(poll(data) == OK, "the endpoint is ready, but its send fails");
  }
}

service timer on client {
  for (n in 1..REBUILDS) {
    atomic { if (!ready) { rebuilds = n; reset(data, n); } }
  }
}

service listener on server {
  loop {
    choose {
      when (has_notice(control)) { reset(data, recv(control)); send(control, 0); poll(control); }
      when (has_notice(data)) { deliver(requests, recv(data)); }
    }
  }
}

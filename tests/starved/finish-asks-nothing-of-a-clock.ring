// The lease is renewed for ever, but the one message is delivered. `fair finish` asks for no more.
// expect: safe
// expect with DAWDLES=true: violation starved
param DAWDLES = false;

fabric { }
host a { }
host b { }
qp q: a <-> b { depth = 1; notices = 1; unplaced = 1; }
timer lease on a;
timer patience on b outlasts lease;
stream news: 1;

service holder on a {
  var told: bool;
  loop {
    start(lease);
    choose { when (!told) { told = true; send(q, 1); } when (told || DAWDLES) { send(q, 0); } }
    poll(q);
    recv(q);
  }
}
service heir on b {
  loop {
    var message: 0..1 = recv(q);
    start(patience);
    if (message == 1) { deliver(news, 1); }
    send(q, 0);
    poll(q);
    choose { when (has_notice(q)) { } when (expired(patience)) { } }
  }
}
fair finish;

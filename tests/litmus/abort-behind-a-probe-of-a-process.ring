// A message is lost, and its sender waits for the answer. It may probe and give up, but it need not.
// expect: violation stuck
// expect with IDLES=false: safe
param IDLES = true;

fabric { loss = 1; }
may_abort loss > 0;
host a { }
host b { }
qp q: a <-> b;
qp side: a <-> b { path = 1; reliable = true; }
stream messages: 1;

process sender on a {
  send(q, 1);
  poll(q);
  while (!has_notice(side)) {
    choose {
      when (IDLES) { }
      when (true) { flush(q); if (poll(q) != OK) { abort; } }
    }
  }
}

service receiver on b { deliver(messages, recv(q)); send(side, 0); }
service clock on b { loop { mfence; progress; } }

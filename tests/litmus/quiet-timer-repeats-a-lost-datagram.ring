// expect: safe
// expect with TIMER=0: violation stuck
// expect with FILTER=0: violation duplicate
// expect with LINK=1: violation stuck
// expect with LINK=1 TRIES=2: safe
param TIMER = true;
param FILTER = true;
param LINK = 0;
param TRIES = 0;  // Unless it is 0, no run is taken to need more.

fabric { loss = 1; link_failures = LINK; }

host tx { }
host rx { }

qp q: tx <-> rx { transport = ud; depth = 2; notices = 2; unplaced = 1; }

stream messages: 1;

process sender on tx {
  var tries: 0..TRIES;
  loop {
    if (TRIES > 0) { assume(tries < TRIES); tries += 1; }
    send(q, 1);
    poll(q);
    choose {
      when (has_notice(q)) { return; }
      when (TIMER && quiet() && !has_notice(q)) { }
    }
  }
}

service receiver on rx {
  var seen: bool;
  loop {
    recv(q);
    if (!seen || !FILTER) { deliver(messages, 1); }
    seen = true;
    send(q, 1);
    poll(q);
  }
}

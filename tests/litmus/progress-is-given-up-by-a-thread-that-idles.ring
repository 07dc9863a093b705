// After a fault the producer can only idle or abort. Idling puts off no `abort` that names a goal, so its consumer is
// not stuck. But if another thread serves that goal, the producer need never give up.
// expect: safe
// expect with SAYS=false: violation stuck
// expect with fabric.cpu=arm: safe
// expect with LEARNS=BY_ASKING: safe
// expect with LEARNS=BY_ASKING fabric.cpu=arm: safe
// expect with LEARNS=BY_ASKING MESSAGES=2: safe
// expect with LEARNS=BY_ASKING DRAINS=true: safe
// expect with LEARNS=BY_ASKING RELIEVED=true: violation stuck
// expect with LEARNS=NEVER: violation stuck
enum Learns { BY_POLLING, BY_ASKING, NEVER }
param LEARNS: Learns = BY_POLLING;
param MESSAGES = 0;
param RELIEVED = false;
param DRAINS = false;
param SAYS = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem head: mod 2; }
host rx { mem tail: mod 2; }
qp data: tx <-> rx;
qp credit: rx <-> tx { reliable = true; }
stream out: MESSAGES;

fn give_up() { if (SAYS) { abort for sending; } abort; }

service producer on tx {
  var n: mod 2;
  var busy: bool;
  loop {
    choose {
      when (head == n && !busy) { busy = true; n += 1; write(data, rx.tail, n); }
      when (has_completion(data)) {
        if (poll(data) == OK) { busy = false; progress(sending); } else if (LEARNS == BY_POLLING) { give_up(); }
      }
      when (LEARNS == BY_ASKING && failed(data)) {
        if (DRAINS) { close(data); await (drained(data)); }
        give_up();
      }
      when (true) { }
    }
  }
}

service consumer on rx {
  var n: mod 2;
  var taken: 0..2;
  loop {
    await (tail != n);
    n += 1;
    if (taken < MESSAGES) { taken += 1; deliver(out, taken); }
    progress;
    write(credit, tx.head, n);
    poll(credit);
  }
}

service other on tx { loop { mfence; if (RELIEVED) { progress(sending); } else { progress; } } }

exempt other when RELIEVED;

// Lane 1 never returns its credit. Its consumer can end, but only if an operator unplugs it, which rescues nothing.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with DEAD=0: safe
// expect with SURE=1: violation stuck
// expect with SHARED=1: safe
// expect with OWN=1: violation stuck
param DEAD = true;
param SURE = false;    // The operator does unplug it.
param SHARED = false;  // The lanes have one goal.
param OWN = false;     // The consumer itself may end, or idle.

fabric { }
host tx { mem head: mod 2; mem halt: bool; }
host rx { mem tail: mod 2; mem unplug: bool; }
qp link: tx <-> rx;

service lane0 on tx { loop { await (!halt); progress(work[0]); } }
service producer on tx {
  var sent: mod 2;
  loop { await (head == sent); sent += 1; write(link, rx.tail, sent); poll(link); }
}
service lane1 on rx {
  var taken: mod 2;
  loop {
    choose {
      when (tail != taken) {
        taken += 1;
        progress(work[SHARED ? 0 : 1]);
        if (!DEAD) { write(link, tx.head, taken); poll(link); }
      }
      when (OWN || unplug) { return; }
      when (OWN) { }
    }
  }
}
service operator on rx { loop { choose { when (true) { unplug = true; return; } when (!SURE) { } } } }

exempt work[i in SHARED ? 1 : 2] when i == 1 && rx.unplug;

// A lane is dead at a lock, or in the `poll` of a notice that nobody takes. Only a shutdown would end it.
// expect with AT_LOCK=0,1: violation stuck
// expect with AT_LOCK=0,1 SURE=1: violation stuck
param AT_LOCK = false;
param SURE = false;

fabric { notices = 1; }
host tx { mem halt: bool; mem stop: bool; }
host rx { mem slot: bool; }
region ring on rx { slot }
qp link: tx <-> rx;
qp control: tx <-> rx;

service live on tx { loop { await (!halt); progress; } }
service lane on tx {
  loop {
    var stops: bool;
    if (AT_LOCK) { atomic { stops = stop; } } else { write(link, rx.slot, true, imm = 0); stops = poll(link) != OK; }
    if (stops) { return; }
    progress;
  }
}
service hog on tx { if (AT_LOCK) { atomic { await (stop); } } }
service operator on tx {
  loop { choose { when (true) { stop = true; send(control, 0, revoke = ring); return; } when (!SURE) { } } }
}

exempt lane when tx.stop;

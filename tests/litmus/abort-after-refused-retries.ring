// The standby is `srd`, and the sender tries a refused request again. A timer that gives up meanwhile is excused only
// if it names the primary alone.
// expect: violation abort
// expect with TRIES=THREE: violation abort
// expect with REFILLS=true: violation abort
// expect with REFILLS=true NAMES=true: safe
// expect with REFILLS=true TRIES=THREE: violation abort
// expect with REFILLS=true TRIES=COUNTED: violation abort
// expect with REFILLS=true TRIES=TWO: violation abort
// expect with REFILLS=true TRIES=ONE_FOR_EACH: violation abort
// expect with REFILLS=true TRIES=WHILE_ONE_IS_OWED NAMES=true: safe
// expect with POSTED=1 TRIES=THREE: safe
enum Tries { ENDLESS, THREE, COUNTED, TWO, ONE_FOR_EACH, WHILE_ONE_IS_OWED }
param TRIES: Tries = ENDLESS;
param REFILLS = false;
param POSTED = 0;
param NAMES = false;

fabric { link_failures = 1; transport = srd; failover = false; }
host tx { mem moved: bool; mem done: bool; }
host rx { }
receives spare on rx: 1 = POSTED;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(primary); } abort; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  moved = true;
  var left: 0..2 = 2;
  while (TRIES == ENDLESS || (TRIES == COUNTED && left > 0)) {
    send(standby, 0);
    if (poll(standby) == OK) { done = true; return; }
    if (TRIES == COUNTED) { left -= 1; }
  }
  if (TRIES == THREE || TRIES == ONE_FOR_EACH) {
    for (n in 1..3) {
      send(standby, 0);
      if (poll(standby) == OK) { done = true; if (TRIES == THREE) { return; } }
    }
  }
  if (TRIES == TWO) {
    send(standby, 0);
    if (poll(standby) != OK) { send(standby, 0); if (poll(standby) != OK) { return; } }
    done = true;
  }
  while (TRIES == WHILE_ONE_IS_OWED && left > 1) {
    left -= 1;
    send(standby, 0);
    if (poll(standby) == OK) { done = true; } else { left += 1; }
  }
}

service timer on tx {
  choose {
    when (done) { }
    when (quiet() && moved && !done) { give_up(); }
  }
}
service poster on rx { if (REFILLS) { post_recv(spare); } }

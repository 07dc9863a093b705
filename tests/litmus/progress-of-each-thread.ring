// Each thread that marks progress must stay able to, and its end is no excuse. Threads that name a goal share it.
// expect: safe
// expect with SECOND=STARVES: violation stuck
// expect with SECOND=SPINS: violation stuck
// expect with SECOND=WAITS_FOR_NOTHING: violation stuck
// expect with SECOND=ENDS: violation stuck
// expect with SECOND=HAS_NO_WORK: safe
// expect with SECOND=STARVES SHARED=true: safe
// expect with SECOND=STARVES fabric.cpu=arm: violation stuck
enum Second { WORKS, STARVES, SPINS, WAITS_FOR_NOTHING, ENDS, HAS_NO_WORK }
param SECOND: Second = WORKS;
param SHARED = false;

fabric { }
host tx { }
host rx { }
qp q[2]: tx <-> rx { depth = 1; }

service producer[i in 2] on tx {
  loop {
    if (i == 1 && SECOND == WAITS_FOR_NOTHING) { await (false); }
    send(q[i], 0);
    poll(q[i]);
    if (i == 1 && SECOND == SPINS) { await (quiet()); while (!has_notice(q[i])) { } }
    recv(q[i]);
    if (SHARED) { progress(rings); } else if (i == 0 || SECOND != HAS_NO_WORK) { progress; }
    if (i == 1 && SECOND == ENDS) { return; }
  }
}

service consumer[i in 2] on rx {
  loop {
    recv(q[i]);
    send(q[i], 0);
    poll(q[i]);
    if (i == 1 && (SECOND == STARVES || SECOND == SPINS)) { return; }
  }
}

exempt producer[i in 2] when SHARED || (i == 1 && SECOND == HAS_NO_WORK);
exempt rings when !SHARED;

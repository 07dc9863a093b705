// A fault leaves one ring dead. An `abort` rescues it only if every fair run comes to that, or if it is fair.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with LIVE=MUST_ABORT: safe
// expect with LIVE=MUST_ABORT fabric.cpu=arm: safe
// expect with LIVE=MAY_MISS_THE_NEWS: violation stuck
// expect with DEAD=SHARES_THE_GOAL: safe
// expect with DEAD=MAY_GIVE_UP: safe
enum Dead { WAITS, SHARES_THE_GOAL, MAY_GIVE_UP }
enum Live { MAY_ABORT, MUST_ABORT, MAY_MISS_THE_NEWS }
param DEAD: Dead = WAITS;
param LIVE: Live = MAY_ABORT;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem never: bool; mem news: bool; }
host rx { }
qp link: tx <-> rx { depth = 1; }

service dead on tx {
  loop {
    flush(link);
    if (poll(link) != OK) {
      while (!never) {
        if (LIVE == MAY_MISS_THE_NEWS) { news = true; mfence; news = false; mfence; }
        choose { when (true) { } when (DEAD == MAY_GIVE_UP) { fair abort; } }
      }
    }
    if (DEAD == SHARES_THE_GOAL) { progress(rings); } else { progress; }
  }
}

service live on tx {
  loop {
    if (LIVE == MAY_ABORT) { choose { when (true) { } when (failed(link)) { abort; } } }
    if (LIVE == MUST_ABORT && failed(link)) { abort; }
    if (LIVE == MAY_MISS_THE_NEWS && news) { abort; }
    if (DEAD == SHARES_THE_GOAL) { progress(rings); } else { progress; }
  }
}

service bystander on rx { loop { mfence; progress; } }

exempt rings when DEAD != SHARES_THE_GOAL;
exempt dead when DEAD == SHARES_THE_GOAL;
exempt live when DEAD == SHARES_THE_GOAL;

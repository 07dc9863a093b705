// One thread feeds two lanes, and has one goal for both. The good lane can keep it from the other's bounded retries for
// ever, unless their `abort` is fair. Endless retries never come to it.
// expect: safe
// expect with TRIES=1: safe
// expect with TRIES=1 SIBLING=true: safe
// expect with TRIES=1 WORK=IS_THE_POST SIBLING=true: safe
// expect with WORK=IS_THE_POST: safe
// expect with WORK=IS_A_BATCH AT_ONCE=true: safe
// expect with WORK=IS_A_BATCH TRIES=1: safe
// expect with CLEARS=ITS_OWN: safe
// expect with FAIR=false CLEARS=NONE,ANY: violation stuck
// expect with ASKS=true: safe
// expect with ASKS=true WORK=IS_THE_POST: safe
// expect with TRIES=0: violation stuck
// expect with TRIES=0 AT_ONCE=true: violation stuck
enum Work { IS_THE_ANSWER, IS_THE_POST, IS_A_BATCH }
enum Clears { NONE, ITS_OWN, ANY }
param CLEARS: Clears = NONE;
param ASKS = false;  // For the limit, so that only the runs show that it is reached.
param WORK: Work = IS_THE_ANSWER;
param TRIES = 2;
param AT_ONCE = false;
param SIBLING = false;  // The path can fail while the lane has no request on it.
param FAIR = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem limit: 0..TRIES = TRIES; }
host rx { mem tail[2]: bool; }
qp q[i in 2]: tx <-> rx { depth = 1; unplaced = 1; path = i; reliable = i == 0; }
qp other: tx <-> rx { path = 1; }

service sibling on tx { if (SIBLING) { flush(other); } }

service feeder on tx {
  var n[2]: bool;
  var busy[2]: bool;
  var errors[2]: 0..TRIES;
  loop {
    choose {
      when (i in 0..1: !busy[i]) {
        write(q[i], rx.tail[i], n[i]);
        busy[i] = true;
        if (WORK == IS_THE_POST) { progress; }
      }
      when (i in 0..1: has_completion(q[i])) {
        if (poll(q[i]) == OK) {
          n[i] = i == 1 && !n[i];
          if (CLEARS == ANY || CLEARS == ITS_OWN && i == 1) { errors[1] = 0; }
          if (WORK == IS_THE_ANSWER || WORK == IS_A_BATCH && !n[i]) { progress; }
        } else {
          if (TRIES == 1) { if (FAIR) { fair abort; } abort; }
          if (TRIES > 1) {
            errors[i] += 1;
            if (ASKS) { if (errors[i] == limit) { if (FAIR) { fair abort; } abort; } } else if (errors[i] == TRIES) { if (FAIR) { fair abort; } abort; }
          }
          if (AT_ONCE) { write(q[i], rx.tail[i], n[i]); continue; }
        }
        busy[i] = false;
      }
    }
  }
}

service consumer on rx { loop { await (tail[1]); progress; await (!tail[1]); } }

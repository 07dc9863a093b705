// Two blocks keep each other out only if they take the same lock. The host's own lock is one more.
// expect: violation final
// expect with SECOND=SAME: safe
// expect with SECOND=SAME fabric.cpu=arm: safe
// expect with SECOND=UNNAMED: violation final
// expect with SECOND=BOTH: safe
// expect with SECOND=BOTH fabric.cpu=arm: safe
// expect with SECOND=INNER_ONLY: violation final
enum Second { OTHER, SAME, UNNAMED, BOTH, INNER_ONLY }
param SECOND: Second = OTHER;

fabric { }

host tx { mem tail: 0..2; }
lock lanes[2] on tx;

fn add(under: lock) { atomic (under) { tail += 1; } }

process first on tx { add(lanes[0]); }
process second on tx {
  if (SECOND == OTHER) { add(lanes[1]); }
  if (SECOND == SAME) { add(lanes[0]); }
  if (SECOND == UNNAMED) { atomic { tail += 1; } }
  if (SECOND == BOTH) { atomic (lanes[1]) { add(lanes[0]); } }
  if (SECOND == INNER_ONLY) { atomic (lanes[1]) { atomic (lanes[0]) { } tail += 1; } }
}

final tx.tail == 2;

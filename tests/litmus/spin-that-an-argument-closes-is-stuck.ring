// A wait that can never pass is a hang, though it is spelt as a loop with a body, and an argument closes it.
// expect with GOAL=0,1: safe
// expect with GOAL=0,1 WANTED=2: violation stuck
param WANTED = 1;
param GOAL = 0;

fabric { }
host node { mem open: bool = true; }

fn claim(slots: 1..2) {
  while (!open || slots > 1) { mfence; }
}

process once on node { if (!GOAL) { claim(WANTED); } }
service lane on node { if (GOAL) { loop { claim(WANTED); progress; } } }
service heart on node { loop { mfence; progress; } }

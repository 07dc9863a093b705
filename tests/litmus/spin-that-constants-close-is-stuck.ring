// A wait that can never pass is a hang, however it is spelt, and by whatever way its constant comes. It keeps a
// process from its end, and with GOAL, a lane from its `progress`.
// expect with GOAL=0,1 AS=A_PARAMETER,AN_ARGUMENT,A_VARIABLE,A_BREAK,A_RETURN,AN_ARM,A_RESULT: safe
// expect with GOAL=0,1 AS=A_PARAMETER,AN_ARGUMENT,A_VARIABLE,A_BREAK,A_RETURN,AN_ARM,A_RESULT WANTED=2: violation stuck
enum As { A_PARAMETER, AN_ARGUMENT, A_VARIABLE, A_BREAK, A_RETURN, AN_ARM, A_RESULT }
param AS = A_PARAMETER;
param WANTED = 1;
param GOAL = 0;

fabric { }
host node { mem open: bool = true; }

fn try_for(slots: 1..2) -> bool {
  loop {
    if (!open) { return false; }
    if (slots == 1) { return true; }
  }
}

fn claim(slots: 1..2) -> bool {
  var credits: 0..1 = 2 - WANTED;
  if (AS == A_PARAMETER) { while (WANTED > 1 || !open) { mfence; } }
  if (AS == AN_ARGUMENT) { while (!open || slots > 1) { mfence; } }
  if (AS == A_VARIABLE) { while (credits == 0) { mfence; } }
  if (AS == A_BREAK) { loop { if (open && credits > 0) { break; } } }
  if (AS == A_RETURN) { loop { for (i in 0..1) { if (open && credits > 0) { return true; } } } }
  if (AS == AN_ARM) { choose { when (credits > 0) { } when (!open) { abort; } } }
  if (AS == A_RESULT) { return try_for(slots); }
  return true;
}

process once on node { if (!GOAL) { claim(WANTED); } }
service lane on node { if (GOAL) { loop { var got: bool = claim(WANTED); mfence; if (got) { progress; } } } }
service heart on node { loop { mfence; progress; } }

exempt lane when !GOAL;

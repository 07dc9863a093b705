// The service could fail its assumption in any round, but it need not, and then the process waits for ever.
// With SHAPE=3 it must fail in the end, so no run is left to hang.
// expect: violation stuck
// expect with SHAPE=1: violation stuck
// expect with SHAPE=2: violation stuck
// expect with SHAPE=3: safe
// expect with SHAPE=4: violation stuck
// expect with SHAPE=5: violation stuck
// expect with SHAPE=6: violation stuck
// expect with SHAPE=7: violation stuck
param SHAPE = 0;

fabric { }

host a { mem never: bool; mem beat: mod 2; }

qp q: a <-> a;

process waiter on a { var waits: bool = any(0, 1); await (never || !waits); }

service heart on a { while (SHAPE == 1) { beat += 1; } }

service chooser on a {
  var rounds: 0..3;
  loop {
    if (SHAPE == 0) { var x: 0..1 = any(0, 1); mfence; assume(x == 0); }
    if (SHAPE == 1) { assume(beat == 0); }
    if (SHAPE == 2) { write(q, a.beat, 0); assume(!has_completion(q)); poll(q); }
    if (SHAPE == 3) { mfence; assume(rounds < 3); rounds += 1; }
    if (SHAPE == 4) { choose { when (true) { } when (true) { assume(false); } } }
    if (SHAPE == 5) { choose { when (true) { } when (true) { rounds += 1; assume(rounds < 3); } } }
    if (SHAPE == 6) { choose { when (true) { } when (true) { break; } } }
    if (SHAPE == 7) { choose { when (true) { } when (true) { beat = 1; } } }
  }
  assume(false);
}

service follower on a { if (SHAPE == 7) { await (beat == 1); assume(false); } }

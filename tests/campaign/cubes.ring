// Before each message, three counters climb towards the corner of a cube in every order. So a long proof has as much
// work at each message as the campaign wants.
param MESSAGES = 64;
param SIDE = 30;
param BULGE = 0;      // The ninth message has the square of this in further states, to be too much for one worker.
param BUG = false;    // One way through the last cube ends in a violation. No random run takes it.

const PRIME = 10007;  // The assertions on it hold, and keep their variables from being forgotten.

fabric { }

host machine { }

stream messages: MESSAGES;

process climber on machine {
  for (m in 1..MESSAGES) {
    var x: 0..SIDE = 0;
    var y: 0..SIDE = 0;
    var z: 0..SIDE = 0;
    var in_turns: bool = BUG && m == MESSAGES;
    while (x + y + z < 3 * SIDE) {
      choose {
        when (x < SIDE) { x += 1; }
        when (y < SIDE) { y += 1; }
        when (z < SIDE) { z += 1; }
        when (true) { in_turns = false; break; }  // A short way out keeps the search for hangs cheap.
      }
      in_turns = in_turns && x >= y && y >= z && x <= z + 1;
    }
    assert(!in_turns, "the counters took strict turns");
    var a: 0..BULGE = 0;
    var b: 0..BULGE = 0;
    a = any(0, m == 9 ? BULGE : 0);
    b = any(0, m == 9 ? BULGE : 0);
    choose {
      when (true) { assert(a * b != PRIME); }
      when (true) { assert(a + b != PRIME); }
    }
    deliver(messages, m);
  }
}

// LANES processes that share nothing, each with STATES states. So there are exactly STATES ^ LANES states, and
// the last level is LANES * (STATES - 1). It is no protocol: it tests a cluster at any size, with a known answer.
// -D LANES=5 -D STATES=100 gives 1e10 states.
//
// expect: safe
// expect with LANES=5 STATES=4: safe
// expect with REPEAT=1: violation duplicate
param LANES = 3;
param STATES = 10;
param REPEAT = false;      // Lane 0 delivers its first message again, in place of its last.

require LANES >= 1 && STATES >= 3, "there must be a lane, with at least 3 states";
const MESSAGES = STATES - 1;

fabric { }

host machine { }

stream messages[LANES]: MESSAGES;

process lane[i in LANES] on machine {
  for (m in 1..MESSAGES) {
    deliver(messages[i], REPEAT && i == 0 && m == MESSAGES ? 1 : m);
  }
}

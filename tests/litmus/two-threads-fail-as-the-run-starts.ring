// One thread's first steps fail, and so does a later thread before it has taken any. Every engine meets the latter.
// expect: violation assertion
// expect with SOUND=true: violation overflow
param SOUND = false;

fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { depth = 1; }

process sender on tx { send(q, 1); send(q, 2); }
process receiver on rx { assert(SOUND); recv(q); }

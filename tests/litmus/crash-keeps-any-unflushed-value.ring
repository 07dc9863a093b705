// Until it is flushed, a persistent word can come back with any value that it has had, whatever the others do.
// No value from before the last flush comes back, and no word that is not persistent.
// expect with X=1,2,3 Y=0,1: violation assertion
// expect with X=0 Y=1: safe
param X = 0;
param Y = 1;

fabric { crashes = 1; }

host node crashes { mem x: 0..3 persistent; mem y: 0..1 persistent; mem plain: 0..2 = 1; }

process writer on node { plain = 2; x = 1; persist(x); x = 2; x = 3; y = 1; }

recover on node { assert(plain == 1 && !(x == X && y == Y)); }

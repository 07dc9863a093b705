// A `start` decides which leases its timer waits for, so it stays behind earlier stores. A `start` of the lease that
// constants switch off makes it no fence.
// expect: safe
// expect with LEASED=0: violation final
param LEASED = 1;

fabric { }
host node { mem x: bool; mem y: bool; mem saw_x: bool; mem saw_y: bool; }
timer lease on node;
timer grace on node outlasts lease;

process holder on node { y = true; mfence; saw_x = x; if (LEASED) { start(lease); stop(lease); } }
process heir on node { x = true; start(grace); saw_y = y; }
final node.saw_x || node.saw_y;

// A holder that starts at a crash must not stop time either. A wait that constants switch off asks nothing.
// expect with fabric.crashes=1,2: violation stuck
// expect with LETS_GO=true fabric.crashes=1,2: safe
// expect with WAITS=false fabric.crashes=1: safe
param LETS_GO = false;
param WAITS = true;

fabric { stores = 8; }
host a crashes { mem holds: bool; mem asked: bool; }
timer lease on a;
timer grace on a outlasts lease;

process idle on a { }
recover service holder on a { start(lease); holds = true; asked = true; await (LETS_GO || !asked); holds = false; stop(lease); }
recover service heir on a { await (asked); start(grace); if (WAITS) { await (expired(grace)); assert(!holds); } }

// Lanes that are not in use, a stream that is optional and a process that stays. Each needs its line.
// expect: safe
// expect with LANES=1,2,3: safe
// expect with OMITS=THE_LANES,THE_STREAM,THE_PROCESS: violation stuck
// expect with DEAD=1: violation stuck
// expect with DEAD=2: safe
enum Omits { NOTHING, THE_LANES, THE_STREAM, THE_PROCESS }
param OMITS: Omits = NOTHING;
param LANES = 2;
param DEAD = -1;

fabric { }

host h { mem never: bool; }

stream extra: 1;

service worker[i in 3] on h { if (i < LANES) { loop { await (never || i != DEAD); progress(lane[i]); } } }
process sleeper on h { await (never); deliver(extra, 1); }

exempt lane[i in 3] when i >= LANES && OMITS != THE_LANES;
exempt stream extra when OMITS != THE_STREAM;
exempt process sleeper when OMITS != THE_PROCESS;

// The leader steps down on request. An assumption that no pick passes does not end the runs in which none comes.
// expect with FITS=0: violation starved
// expect with FITS=0 HEEDS=true: safe
// expect with FITS=1 CUTTER_ASKS=true: safe
// expect with FITS=0 OWN=true: safe
param FITS = 0;
param HEEDS = false;
param CUTTER_ASKS = false;
param OWN = false;  // It is the holder that ends the run.

fabric { cpu = sc; }
host old { mem retire: bool; mem room: 0..1 = FITS; }
host new { }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

fn pick() { var a: 0..1 = any(0, 1); var b: 0..1 = any(0, 1); assume(a == 1 && b == 1 && room > 0); }

service leader on old { start(lease); send(q, 0); if (OWN && !retire) { pick(); } await (retire || (HEEDS && expired(lease))); stop(lease); }
service operator on old { loop { choose { when (true) { retire = true; } when (true) { } } } }
service cutter on old { if (!OWN) { pick(); } if (CUTTER_ASKS) { retire = true; } }
process heir on new { recv(q); start(grace); await (expired(grace)); }

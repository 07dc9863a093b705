// A goal is owed only while it is not exempt.
//
// expect: safe
// expect with HEIR=true: violation starved
param HEIR = false;
fabric { cpu = sc; }
host h { mem x: bool; }
process first on h { x = true; fair progress(work); }
service second on h { loop { var luck: 0..1 = any(0, 1); if (luck == 1) { if (HEIR) { fair progress(work); } } progress; } }

exempt work when h.x && !HEIR;

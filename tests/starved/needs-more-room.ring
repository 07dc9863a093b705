// The cycle needs three stores in a buffer at once, which is more than the default.
//
// expect: violation starved
// expect with fabric.stores=2: safe
fabric { }
host h { mem x[3]: bool; mem y: bool; mem missed: 0..2; }
process other on h { y = true; mfence; missed = x[0] ? 1 : 2; }
service one on h {
  x[0] = true; x[1] = true; x[2] = true;
  var early: bool = !y;
  await (missed != 0);
  loop { var luck: 0..1 = any(0, 1); if (!early || missed == 1 || luck == 1) { fair progress; } }
}

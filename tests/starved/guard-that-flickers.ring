// A thread may look only while its guard is false. One that stays true is seen, also under `arm`.
//
// expect: violation starved
// expect with WAITS=true: safe
// expect with WAITS=true fabric.cpu=arm: safe
// expect with WAITS=true fabric.cpu=sc: safe
param WAITS = false;
fabric { stores = 2; }
host h { mem open: bool; }
service door on h {
  loop {
    open = true;
    if (WAITS) { await (!open); } else { open = false; }
  }
}
service guest on h { loop { await (open); fair progress; if (WAITS) { open = false; } } }

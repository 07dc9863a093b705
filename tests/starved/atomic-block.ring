// The lock of an `atomic` block is a spin lock: somebody gets it, but not everybody.
//
// expect: violation starved
// expect with EACH=false: safe
param EACH = true;
fabric { }
host h { mem count: mod 2; }
service worker[i in 2] on h { loop { atomic { count += 1; } fair progress(turn[EACH ? i : 0]); } }

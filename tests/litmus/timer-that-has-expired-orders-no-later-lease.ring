// A second wait for a timer that has expired is no barrier for the stores around a lease that began after it.
// expect with AGAIN=false,true: violation final
// expect with FENCES=true: safe
param AGAIN = true;
param FENCES = false;

fabric { }
host h { mem flag[2]: bool; mem saw[2]: bool; }
timer lease on h;
timer grace on h outlasts lease;

process owner on h {
  flag[0] = true;
  if (FENCES) { mfence; }
  start(lease);
  saw[0] = flag[1];
  stop(lease);
}
process heir on h {
  start(grace);
  await (expired(grace));
  flag[1] = true;
  mfence;
  if (AGAIN) { await (expired(grace)); }
  saw[1] = flag[0];
}
final h.saw[0] || h.saw[1];

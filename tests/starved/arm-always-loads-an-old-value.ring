// The writer changes the data in each round, so under `arm` the reader can find it old in each.
//
// expect: violation starved
// expect with FENCE=true: safe
// expect with fabric.cpu=tso: safe
param FENCE = false;
fabric { cpu = arm; }
host h { mem data: mod 2; mem flag: mod 2; mem taken: mod 2; }

service writer on h {
  var round: mod 2;
  loop { round += 1; data = round; mfence; flag = round; await (taken == round); }
}

service reader on h {
  var round: mod 2;
  loop {
    round += 1;
    await (flag == round);
    if (FENCE) { load_fence; }
    if (data == round) { fair progress; }
    mfence;
    taken = round;
  }
}

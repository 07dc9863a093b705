// The spinner can pulse the alarm, which lets the monitor end the run. But it can also rest for ever, and the
// monitor then has nothing to do. Only the unread word tells the two cycles apart.
// expect: violation stuck
// expect with COUNTS=0: violation stuck
param COUNTS = true;

fabric { cpu = sc; }

host h { mem alarm: bool; mem was_raised: bool; }

process spinner on h {
  var spins: bool = any(0, 1);
  while (spins) {
    var pulses: bool = any(0, 1);
    if (pulses) {
      if (COUNTS) { was_raised = true; }
      alarm = true;
      alarm = false;
    }
  }
}

service monitor on h { await (alarm); assume(false); }

// A goal outlives the host that served it. A busy third host does not hide a standby that never takes over.
// expect: safe
// expect with TAKES_OVER=0: violation stuck
param TAKES_OVER = 1;

fabric { crashes = 1; cpu = sc; }

host first crashes { mem beat: bool; }
host second { mem ready: bool; }
host third { mem beat: bool; }

service primary on first { loop { beat = !beat; progress(work); } }

service standby on second {
  await (suspects(first));
  loop { ready = TAKES_OVER; await (ready); progress(work); }
}

service other on third { loop { beat = !beat; progress; } }

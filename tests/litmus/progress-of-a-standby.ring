// A standby idles until the primary has failed, so the two share a goal. Another ring cannot stand in for it.
// expect: safe
// expect with SHARED=false: violation stuck
// expect with WOKEN=false: violation stuck
param SHARED = true;
param WOKEN = true;

fabric { link_failures = 1; }
host tx { mem failed_over: bool; }
host rx { mem slot: bool; }
qp first: tx <-> rx { depth = 1; }
qp second: tx <-> rx { depth = 1; path = 1; }

service primary on tx {
  loop {
    write(first, rx.slot, true);
    if (poll(first) != OK) { failed_over = WOKEN; return; }
    if (SHARED) { progress(ring); } else { progress; }
  }
}

service standby on tx {
  await (failed_over);
  loop {
    write(second, rx.slot, true);
    poll(second);
    if (SHARED) { progress(ring); } else { progress; }
  }
}

service other on tx { loop { mfence; progress; } }

exempt primary when SHARED;
exempt standby when SHARED;
exempt ring when !SHARED;

// An adapter's atomic does not exclude a CPU's, so one addition can be lost.
// expect: violation final

fabric { }

host tx { mem old: 0..2; }
host rx { mem count: 0..2; }

qp q: tx <-> rx;

process remote on tx { fetch_add(q, rx.count, 1, old); }

process local on rx { cpu_fetch_add(count, 1); }

final rx.count == 2;

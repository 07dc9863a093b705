// Safe at once. On a fabric in which its queue pair can fail, its search takes far longer than any test.
param N = 1;

fabric { }

host a { mem n[3]: 0..9999; }
host b { }
qp q: a <-> b;

process p on a { flush(q); }
service busy[i in 3] on a { await (failed(q)); while (n[i] < 9999) { n[i] += 1; } }

invariant a.n[0] + a.n[1] + a.n[2] < 30000 + N;

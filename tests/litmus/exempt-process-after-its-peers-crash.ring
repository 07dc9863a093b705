// A client may wait for ever once its server has crashed, and not before. A `final` is then judged wherever it stands.
// expect: safe
// expect with SAYS=false: violation stuck
// expect with ANSWERS=false: violation stuck
// expect with TIDY=false: violation final
param SAYS = true;
param ANSWERS = true;
param TIDY = true;

fabric { crashes = 1; }

host a { mem busy: bool; }
host b crashes { }

qp q: a <-> b;

process client on a { if (!TIDY) { busy = true; mfence; busy = false; } send(q, 0); recv(q); }
process server on b { recv(q); if (ANSWERS) { send(q, 0); } }

exempt client when SAYS && crashed(b);

final !a.busy;

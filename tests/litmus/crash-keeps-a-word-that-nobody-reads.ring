// A crash resets a plain word. Nothing reads the persistent one but a write-back, and the engines must agree on that too.
// expect: safe

fabric { crashes = 1; }

host node crashes { mem kept: 0..2 persistent = 1; mem plain: 0..2 = 1; }

process writer on node { kept = 2; plain = 2; }

final node.plain == (crashed(node) ? 1 : 2);

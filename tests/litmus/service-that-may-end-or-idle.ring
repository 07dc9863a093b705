// The arm that returns is always open, but so is the one that idles. A proof must not follow the first and forget the hang.
// expect: violation stuck
fabric { }
host h { mem work: bool; }

service live on h { loop { await (!work); progress; } }
service dead on h { loop { choose { when (work) { progress; } when (true) { return; } when (true) { } } } }

// An arm with an empty range owes no goal of its own, where plain `progress` statements serve some of that name.
// expect with HELPED=0,1: safe
param HELPED = 0;

fabric { }
host a { mem halted: bool; }

service worker[2] on a { loop { await (!halted); progress; } }
service helper on a {
  loop { choose { when (halted) { } when (n in 0..HELPED - 1: !halted) { progress(worker[n]); } } }
}

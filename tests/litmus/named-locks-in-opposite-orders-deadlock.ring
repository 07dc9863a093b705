// Each host has two locks. Threads that take them in one order get on, however they leave their blocks.
// expect: safe
// expect with fabric.cpu=arm: safe
// expect with OPPOSITE=true: violation stuck
// expect with OPPOSITE=true fabric.cpu=arm: violation stuck
param OPPOSITE = false;

fabric { }

host node[2] { mem count: 0..2; }
lock outer[i in 2] on node[i];
lock inner[i in 2] on node[i];

fn add(first: lock, second: lock) {
  atomic (first) {
    loop { atomic (second) { atomic (first) { count += 1; } if (OPPOSITE) { break; } return; } }
  }
}

process left[me in 2] on node[me] { add(outer[me], inner[me]); }
process right on node[1] { if (OPPOSITE) { add(inner[1], outer[1]); } else { add(outer[1], inner[1]); } }

final node[0].count == 1 && node[1].count == 2;

// A `recover` block never runs beside the other threads of its host, so it cannot tell when they start a timer.
// expect with fabric.crashes=0,1: violation final
fabric { }
host node crashes { mem x: bool; mem y: bool; mem missed[2]: bool; }
timer t on node;

process starter on node { x = true; start(t); missed[0] = !y; }
process rival on node { y = true; mfence; missed[1] = !x; }
recover on node { stop(t); }
final !node.missed[0] || !node.missed[1];

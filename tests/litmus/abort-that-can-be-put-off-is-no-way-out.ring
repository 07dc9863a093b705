// After a lost notice the receiver waits for ever. A watchdog that must give up then ends the run. One that need
// never do so hides no hang, nor does one that waits for the word of such a service.
// expect: safe
// expect with DOG=TIMES_OUT: safe
// expect with DOG=COUNTS_DOWN: safe
// expect with DOG=IDLES: violation stuck
// expect with DOG=DRAWS: violation stuck
// expect with DOG=LEAVES_ITS_LOOP: violation stuck
// expect with DOG=TELLS_ANOTHER: violation stuck
// expect with DOG=HEARS_A_BEAT: violation stuck
enum Dog { GIVES_UP, TIMES_OUT, COUNTS_DOWN, IDLES, DRAWS, LEAVES_ITS_LOOP, TELLS_ANOTHER, HEARS_A_BEAT }
param DOG: Dog = GIVES_UP;

fabric { loss = 1; }
may_abort loss > 0;

host tx { mem never: bool; mem told: bool; }
host rx { }

qp q: tx <-> rx;
qp beats: tx <-> rx { reliable = true; depth = 1; notices = 1; }

process sender on tx { send(q, 0); }
process receiver on rx { recv(q); }

service dog on tx {
  var patience: 0..2 = 2;
  await (failed(q));
  while (DOG != GIVES_UP) {
    if (DOG == TIMES_OUT) { choose { when (never) { } when (quiet()) { abort; } } }
    if (DOG == COUNTS_DOWN) { choose { when (patience > 0) { patience -= 1; } when (true) { abort; } } }
    if (DOG == IDLES) { choose { when (!never) { } when (true) { abort; } } }
    if (DOG == DRAWS) { var quits: bool = any(0, 1); if (quits) { abort; } }
    if (DOG == LEAVES_ITS_LOOP) { choose { when (true) { } when (true) { break; } } }
    if (DOG == TELLS_ANOTHER) { choose { when (true) { } when (true) { told = true; } } }
    if (DOG == HEARS_A_BEAT) { recv(beats); choose { when (true) { } when (true) { abort; } } }
  }
  abort;
}

service heart on rx { while (DOG == HEARS_A_BEAT) { send(beats, 0); poll(beats); } }
service other on tx { await (told); abort; }

// An accepted read is denied only by a `revoke` of its own region, however many there are.
// expect: safe
// expect with SAME=true: violation assertion
param SAME = false;

fabric { }
host tx { mem got: bool; }
host rx {
  mem w0: bool; mem w1: bool; mem w2: bool; mem w3: bool; mem w4: bool; mem w5: bool; mem w6: bool; mem w7: bool;
  mem w8: bool; mem w9: bool; mem w10: bool; mem w11: bool; mem w12: bool; mem w13: bool; mem w14: bool; mem w15: bool;
  mem w16: bool; mem w17: bool; mem w18: bool; mem w19: bool; mem w20: bool; mem w21: bool; mem w22: bool; mem w23: bool;
  mem w24: bool; mem w25: bool; mem w26: bool; mem w27: bool; mem w28: bool; mem w29: bool; mem w30: bool; mem w31: bool;
  mem w32: bool; mem w33: bool; mem w34: bool; mem w35: bool; mem w36: bool; mem w37: bool; mem w38: bool; mem w39: bool;
  mem w40: bool; mem w41: bool; mem w42: bool; mem w43: bool; mem w44: bool; mem w45: bool; mem w46: bool; mem w47: bool;
  mem w48: bool; mem w49: bool; mem w50: bool; mem w51: bool; mem w52: bool; mem w53: bool; mem w54: bool; mem w55: bool;
  mem w56: bool; mem w57: bool; mem w58: bool; mem w59: bool; mem w60: bool; mem w61: bool; mem w62: bool; mem w63: bool;
}
region r0 on rx { w0 } region r1 on rx { w1 } region r2 on rx { w2 } region r3 on rx { w3 }
region r4 on rx { w4 } region r5 on rx { w5 } region r6 on rx { w6 } region r7 on rx { w7 }
region r8 on rx { w8 } region r9 on rx { w9 } region r10 on rx { w10 } region r11 on rx { w11 }
region r12 on rx { w12 } region r13 on rx { w13 } region r14 on rx { w14 } region r15 on rx { w15 }
region r16 on rx { w16 } region r17 on rx { w17 } region r18 on rx { w18 } region r19 on rx { w19 }
region r20 on rx { w20 } region r21 on rx { w21 } region r22 on rx { w22 } region r23 on rx { w23 }
region r24 on rx { w24 } region r25 on rx { w25 } region r26 on rx { w26 } region r27 on rx { w27 }
region r28 on rx { w28 } region r29 on rx { w29 } region r30 on rx { w30 } region r31 on rx { w31 }
region r32 on rx { w32 } region r33 on rx { w33 } region r34 on rx { w34 } region r35 on rx { w35 }
region r36 on rx { w36 } region r37 on rx { w37 } region r38 on rx { w38 } region r39 on rx { w39 }
region r40 on rx { w40 } region r41 on rx { w41 } region r42 on rx { w42 } region r43 on rx { w43 }
region r44 on rx { w44 } region r45 on rx { w45 } region r46 on rx { w46 } region r47 on rx { w47 }
region r48 on rx { w48 } region r49 on rx { w49 } region r50 on rx { w50 } region r51 on rx { w51 }
region r52 on rx { w52 } region r53 on rx { w53 } region r54 on rx { w54 } region r55 on rx { w55 }
region r56 on rx { w56 } region r57 on rx { w57 } region r58 on rx { w58 } region r59 on rx { w59 }
region r60 on rx { w60 } region r61 on rx { w61 } region r62 on rx { w62 } region r63 on rx { w63 }
qp q: tx <-> rx;
qp side: tx <-> rx { reliable = true; }

process reader on tx { read(q, rx.w63, got); close(q); send(side, 0); }
process owner on rx {
  recv(side);
  if (SAME) { revoke(r63); } else { revoke(r62); }
  assert(!failed(q));
}

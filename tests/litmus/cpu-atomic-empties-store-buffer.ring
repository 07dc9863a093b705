// A CPU's atomic waits for earlier stores, so at least one thread sees the other's.
// expect: safe

fabric { }

host h { mem wants[2]: 0..1; mem saw[2]: 0..1; mem scratch[2]: 0..1; }

process side[i in 2] on h {
  wants[i] = 1;
  cpu_fetch_add(scratch[i], 1);
  saw[i] = wants[1 - i];
}

final h.saw[0] == 1 || h.saw[1] == 1;

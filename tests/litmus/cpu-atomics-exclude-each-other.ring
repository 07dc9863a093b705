// A CPU's atomic is one step, so no addition is lost and only one thread wins the lock.
// expect: safe

fabric { }

host h { mem count: 0..2; mem lock: 0..2; mem winners: 0..2; }

process adder[i in 2] on h {
  cpu_fetch_add(count, 1);
  if (cpu_compare_swap(lock, 0, i + 1) == 0) { winners += 1; }
}

final h.count == 2 && h.winners == 1;

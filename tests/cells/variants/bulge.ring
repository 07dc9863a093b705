// The ninth message has a hundred times the states of any other.
fabric { cpu = sc; }

host machine { mem pick[2]: 0..100; }

stream messages: 64;

process picker on machine {
  for (m in 1..64) {
    pick[0] = any(1, 50);
    pick[1] = any(1, m == 9 ? 100 : 1);
    pick[0] = 0;
    pick[1] = 0;
    deliver(messages, m);
  }
}

invariant machine.pick[0] + machine.pick[1] <= 150;

# The tapes of several threads outgrew the memory

State: fixed

A tester of large variants (a model) ran a ring with a window of 24 in 256 MiB. It was `safe` on one thread, and out of memory on four.

Each thread's tape was emptied at 24 MiB by a count that left out spare capacity and most of its tables, and no shortage could empty it. It now counts what it holds. All tapes of a process, of any job,
share an eighth of its limit, and none keeps over 64 MiB. I did not empty tapes on a shortage instead: a thread that is refused memory cannot touch another's.

With little memory, more is recorded again. That ring took 2.2 s of processor time in place of 1.4 s on one thread, with the checks of stored values, and peaked at 139 MiB in place of 193. On four it peaks at 161 MiB.
Test: `test_the_tapes_of_all_threads_leave_room_for_the_states`.

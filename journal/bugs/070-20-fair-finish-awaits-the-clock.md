# `fair finish` waited for a lease's hidden clock

State: fixed

**Found by** a tester of the newest rules (a model).

**How it showed.** A correct variant was `starved`, with all delivered.

**Cause.** The clock is a process, and `fair finish` asked whether all processes had ended.

**Fix.** Both searches leave clocks out there.

**Cost.** None.

**Tests.** `tests/starved/finish-asks-nothing-of-a-clock.ring`.

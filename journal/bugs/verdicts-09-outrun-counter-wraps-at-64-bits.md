# A 64-bit counter was taken never to fall

State: fixed

A tester of the reductions (a model) let `fetch_add` pass the top of a word that can hold every value. `check` said `safe`, and literal steps `assertion`.

Outrun values need a counter that only rises, and asked only that its type is no `mod`. The greatest value plus the greatest addend must now fit 64 bits. I looked for other sums of bounds, and made two in
`following.cc` and `loop_heads.cc` safe from overflow; they could only have switched a rule off.

It costs nothing for smaller types. Test: `tests/litmus/ticket-wraps-at-64-bits.ring`, and the planted bug `outrun-counter-overflows`.

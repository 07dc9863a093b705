# A range of values wrapped at the top of 64 bits

State: fixed

A tester of large variants (a model) wrote values next to 2^63 - 1 over `srd`. Every word arrived as the lowest value, and `check` said `safe`.

A queue keeps a source's address where it later keeps the value, and widened that range upwards past the top. A later union then took the wrapped bound for a negative one. The range now grows downwards
there, and a union with a wrapped range ends the process.

It costs nothing. Test: `tests/litmus/srd-values-at-the-top-of-64-bits.ring`, and the planted bug `source-addresses-wrap`.

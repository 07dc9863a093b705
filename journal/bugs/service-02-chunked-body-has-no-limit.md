# A chunked request passed the limits on body and headers

State: fixed

Found by a tester of access and packaging (a model).

A read-only token sent a chunk extension, or a trailer, that never ended. The coordinator kept all of it, 510 MiB for 400 MiB sent.

Beast counts neither against its limits on headers and bodies, and buffers both to their end. Our buffer had no greatest size.

The buffer now holds 64 KiB, and a request that overflows it gets 413. The HTTP client had the same buffer, and has the same cap. A chunked body
now counts as it arrives. It used to reserve 32 MiB, so a user's fifth one got 429. No cost was measured.

Tests: `test_the_framing_of_a_chunked_body_has_a_limit` and `test_a_chunked_body_counts_for_its_size` in tests/cluster/test_api_limits.py.

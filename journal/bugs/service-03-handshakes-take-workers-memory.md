# Connections with no credentials took a worker past its memory

State: fixed

Found by a tester of access and packaging (a model).

2,000 connections each sent the first 9 bytes of a long ClientHello. A worker of 256 MiB grew to over 370 MiB, and a small job ended `incomplete` for
lack of memory to compile in.

OpenSSL sets aside the announced length of a handshake message, up to 128 KiB, besides its own buffers. Only the number of strangers had a limit.

A link now has no OpenSSL state until its first byte. It is closed if its ClientHello does not come in one record, or its handshake passes 8 KiB.
That alone would leave up to 96 KiB for each, so handshakes that have begun may fill only one margin of the memory limit: 170 on the smallest worker.
The oldest makes room. If more real peers than that dial one small worker at the same moment, some must dial again. That cost was not measured.

The API's port takes browsers' handshakes, which may be long. Its 1,024 strangers can hold about 260 MiB of a coordinator's 4 GiB, by calculation.

Tests: `AStrangerWhoAnnouncesALongHandshakeIsDroppedAtOnce` in tests/net/endpoint_test.cc, and `test_strangers_take_little_of_a_workers_memory` in
tests/cluster/test_api_limits.py.

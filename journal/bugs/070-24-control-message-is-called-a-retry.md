# A control message was called the retry of a failed send

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** It only had the same value. 0.6.0 has it too.

**Cause.** Any later post of the host with the same payload counted.

**Fix.** A `send` must also go to the same host, and share with the failed one its statement, the declaration of its queue pair, or a `recv`.

**Cost.** A retry that shares none of those is no longer named.

**Tests.** `Summary.CallsNoMessageOfAnotherKindARetry`.

# Very long lists of ids in many requests at once shut out other users

State: open

Found by a tester of the service's fixes (a model).

**How it shows.** A token that may only read sends many `/wait` bodies of 495,000 values. The coordinator takes 2.4 GiB, the cluster has 5 to 7 elections in 40 s, and other users' `submit` and `status` exit with 4.

**Cause.** Such bodies are parsed whole, on 32 threads at once. No fix was attempted.

No test is expected to fail, since what others see depends on the load of the machine.

# A joined `recv` moved a load fence later

State: fixed

A tester of the reductions (a model) found a false `safe` under `cpu = arm`, with `has_notice`, `recv`, `post_recv` and then a load.

The three were one step, on the ground that the `recv` could as well be taken later. But it orders loads, so a later one leaves fewer old values. The rule now needs a thread that keeps none. The other
rules that move a step later already ask that, or move no step that orders loads.

It costs a state between the two steps, under `arm` with `rnr = fail` only. Test: `tests/litmus/arm-recv-orders-no-write-before-its-post-recv.ring`, and the planted bug `joined-recv-orders-loads-late`.

# The advice at an `abort` can hide a bug, or do nothing

State: fixed

**Found by** a tester of [the rules for `abort`](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) (a model).

**How it showed.**

- A correct failover of two lanes is offered `failover = false` or one name. Each also passes a broken one. The right step, one name for each path, is not shown.
- `failover = false` is advised where it is set already, and does nothing for two names.
- Where one routine has the `abort` of a sure arm and of an optional probe, the advised `fair abort` also passes a ring that has lost the sure one.

**Cause.** `explain_abort` goes by the count of queue pairs, and not by their paths or settings. `fair` belongs to a statement, and not to its call.

**Fix.** The message first asks for one name for each path. It offers `failover = false` last, only where the `abort` has rails that it does not name, and says that this ends the check.

**Cost.** None.

**Test.** `test_a_report_advises_no_setting_that_would_do_nothing` and `test_a_report_names_the_rails_and_how_to_say_that_they_are_none`.

A tester of that fix (a model) found three correct rings that no name mends: credits on the data's path, a reconnect that is refused, and an alarm to a third host.
Where the `abort` has rails, names are now advised only if its host has an end that is still struck, and that has no twin or is not the only path lost. `test_the_first_advice_mends_a_correct_ring` follows the advice.

**Left.** `fair abort` in a routine still holds for all of its calls.
`test_a_fair_abort_in_a_routine_does_not_make_an_optional_probe_sure` is expected to fail. It shows the harm, though the word does what the manual says.

**Also left.** A correct failover that resets its first rail is advised to name one queue pair for each path, but only `abort(q[1])` or `failover = false` mends it. A tester of the last fix (a model) found that.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: every `abort` is a violation unless a `may_abort` permits it. `fair abort` in a routine is refused (`tests/language/errors_test.cc`).

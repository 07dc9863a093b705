# The proxy of one stopped coordinator failed most commands

State: fixed

Found by a tester of the commands and the operator's tools (a model). It answered 404, 302 or 200, while the other two served. By reading, a 200 with any JSON also made `drain` and `token --revoke` report success.

**Cause.** The client went by the status of an answer that was not the API's. The fixes of [88](050-88-proxys-503.md) and [89](050-89-gateways-json-error.md) had changed only what it said.

**Fix.** A success must have a key that its route always gives. Whatever is neither that nor the API's refusal leads to the next coordinator. A header would have been simpler, but older coordinators send none, and a proxy may drop it.

**Cost.** Each answer is scanned once more. Not measured. A wrong address now takes 4 s to fail, or 15 s for a write.

**Test.** `test_a_proxys_own_answer_leads_to_the_next_coordinator_and_is_no_success`.

# The last mix of sizes crashed its job

State: fixed

If one queue filled only while another was full, the last mix found just that other one full. An earlier mix had already given it more room, so no successor was listed, and the job took the next mix from an empty list. No release had this.

Such queues are now dropped before the job asks whether anything is left open. That costs nothing.

Test: `tests/cli/test_visible_bounds.py`.

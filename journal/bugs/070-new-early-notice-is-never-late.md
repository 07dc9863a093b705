# With `landing = ordered`, `notice = early` lacks runs of `notice = ordered`

State: open

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** A receiver that takes a peer's completion for a visible notice has a violation, but is `safe` with the weaker setting.

**Cause.** Such a notice is raised as its request is accepted, so it always comes before the acknowledgement.

**Fix.** Not tried. An accept should have both choices.

**Test.** In `tests/known_issues`, where it is expected to fail.

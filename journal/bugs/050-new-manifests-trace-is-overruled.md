# `check --trace first` overruled a manifest's `"trace": "shortest"`

State: fixed

Found by a tester of the clients (a model), from reading. A manifest's other limits override the options.

**Cause.** An entry did not record whether `shortest` was stated or the default.

**Fix.** It does now.

**Cost.** Not measured.

**Test.** `test_a_manifests_trace_overrides_the_option`.

# An output could overwrite another, or an input

State: fixed

Found by a tester of `--junit` (a model), and by a search for its kind.

**How it showed.** `check a.ring --trace-out bug.json --junit bug.a.json` wrote the trace and then the report to one file. `check m.json --junit=m.json` destroyed the manifest, and `--junit` could do the same to a
cluster file, a trace, or a manifest with a syntax error. `--html=./out` beside `--trace-out=out` lost the trace.

**Cause.** Only two pairs of options were compared, and only as text.

**Fix.** Before any command runs, each output is compared with all its other files, by what the paths lead to. A variant's own trace takes another name if its name is among them.
`--junit` and `--html` also refuse a following word that names a file of JSON. `replay` may still write its trace anew.

**Cost.** None.

**Tests.** `test_no_output_takes_the_place_of_another_file_of_the_command` and `test_a_report_overwrites_no_trace_and_no_broken_manifest`, which fail on the build before.

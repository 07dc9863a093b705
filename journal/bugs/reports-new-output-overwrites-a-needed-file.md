# An output could overwrite the token, a key or an import

State: fixed

Found by two testers of the commands (models), and by a search for its kind.

**How it showed.** `report --junit=credentials/token` replaced the token by a report. `--html` and `--trace-out` could do the same to the keys, to `ca.crt`, and to a manifest's variants and their imports if these
were not named `.ring`. A further trace of `--all-kinds` could replace the variant, and `check ring.ring b.ring --trace-out bug` replaced `bug.ring`. `credentials --dir D --api-ca D/ca.crt` replaced the operator's file by the cluster's certificate.

**Cause.** [Outputs were compared](reports-new-output-overwrites-another-file.md) only with the files that the command line names, and not with those that these lead to.

**Fix.** They are now compared with those too, by inode. No output replaces a file that reads as a variant or a manifest, since a slip in the file that names it may hide that it is needed.
Every name that a command makes up gets `~2` if it is among its files, or is a variant's. `credentials` refuses that `--api-ca`.

**Cost.** A command with an output reads its manifest and variants once more.

**Tests.** `test_no_output_takes_the_place_of_a_file_that_an_input_leads_to` and the three after it in tests/cli/test_outputs.py, which fail on the build before.

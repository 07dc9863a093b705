# Six small slips of the commands and the operator's tools

State: partly fixed; the rest: open

**Found by** a tester of the commands and the operator's tools (a model). None changes a verdict.

| slip | cause | now | test |
|---|---|---|---|
| `nightly` refused the output of `test --manifest` if two lines overlapped. | Each line gave its whole sweep, and a manifest may list a variant only once. | Such a line gives its other variants singly. Two different expectations of one variant are an error. | `test_the_manifest_of_expect_lines_that_overlap_lists_each_variant_once` |
| `status` showed a compiler's error with a capital in the file's name, and escaped line ends. | It was taken for a sentence. | Its first line is shown as it is. | `Result.ShowsTheCompilersErrorAsItIsAndWithoutItsExcerpt` |
| systemd would kill a worker after 90 s, within a longer `--notice`. | The unit set no limit of its own. | It allows 10 minutes. | None. It is known only from reading. |
| In an upgrade, `wait` of 0.5.0 exits with 2 in place of 1 for each new violation. | It cannot read a trace of fabric 6. | Open, since that program is released. The changelog warns of it. | None. CI lacks that program. |
| An upgraded worker that is revoked is listed twice for some seconds. | It is listed both as of another build and as revoked. | Open. | None. It needs two builds, and passes by itself. |
| A search for fair cycles that lacks memory has the cause `stopped`, and not `no_room`. | `check` took every failed child for stopped. | One that was too large gives `no_room`. Another tester (a model) found that such a result had 0 states if the search before was short, which is mended too. | `test_a_limit_on_the_cycles_withholds_safe` |

**Cost.** None.

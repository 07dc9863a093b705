# An import of `../x.ring` from a linked folder read another file

State: fixed

Found by a tester of the commands and the API (a model). With `lib` a link, `lib/../limits.ring` was read as `limits.ring`, so
another variant than the user's was checked, and was `safe`.

`folder/..` was removed from the path as text. Now it stays wherever the folder is a link, so the system resolves it, and the file keeps
that name in the variant. A coordinator or a replay has no disk to ask, and takes a folder for a link if some file's name passes through
`folder/..`. No stored variant has such a name, so those read as before, and no format changed.

Cost: one `lstat` for each `..`. Test: `Files.AboveALinkedFolderAreThoseThatTheSystemFinds`.

A tester of the fixes (a model) found that files which import each other through a linked folder were then refused, as their names grew without end. A file's second name now
adds no further name for a file that the variant holds. The test is `Files.MayImportEachOtherThroughLinkedFolders`.

Another tester (a model) found that such files could be declared out of order, and so refused with "unknown name", where 0.3.0 took them. `visit` followed the imports of a second name
while the first was still being read. The second now waits for the first. The test is `Files.KeepTheirOrderIfOneIsImportedAgainThroughALink`; the same files were refused before the fix.

# Fitting all of CI on two cores

CI has 90 minutes, and may get only 2 cores. It compiles about 300 C++ files three times, and clang-tidy reads them
a fourth time. These are CPU seconds from a busy 32-core machine, so they are rough.

| stage | CPU seconds |
|---|---|
| optimised build and its tests | 1,330 |
| tests on real processes | 140, in 260 s of wall time |
| AddressSanitizer build, file by file, stopped by an error near its end | 1,370 |
| the same with each folder as one unit, stopped by two errors | 630 |
| AddressSanitizer build with 16 files to a unit, and its tests | 1,630, of which the tests are about 700 |
| ThreadSanitizer build with 16 files to a unit, its tests, and the program | 570 |
| clang-tidy, file by file | 2,730 |

Most of a file's cost is its headers: clang-tidy takes 3 s on a small file of the front end, and 22 to 26 s on a
command that includes CLI11. So the sanitizer builds use unity files. Clashes between anonymous namespaces were the
expected obstacle, and there were none. The real cost is the longest unit: the coordinator's take about two minutes
each, however many cores there are.

The optimised build stays file by file, because developers rebuild it all day, and because it is the one that ships.
clang-tidy stays so too, though it is the largest item. Checks such as `misc-unused-using-decls` look only at the main
file, so with unity files they would silently check nothing.

That adds up to about 6,400 s, or an hour on two cores. It has not been run on two. If it nears the limit, the next
step is a unity pass of clang-tidy, with a second pass for only the checks of the main file.

# Nested choices of moduli doubled the code with each

State: fixed

A tester (a model) noted that `count % (c ? 2 : 3)`, nested 22 deep under `any`, took gigabytes to compile. At 16 deep it had not compiled after a minute.

A choice of moduli is rewritten as a choice of remainders, each of which repeats the operand. An operand of over 256 parts is now refused there, with the advice to keep a part of it in a variable.
Test: `AnyLength.RefusesChoicesOfModuliWhoseCodeWouldDoubleWithEach`.

# Code and tables that were loaded far apart

State: fixed

A review of the code against LLVM (a model) found that a worker which had held 5 GiB of states called a broken variant `safe`.

The code used the small code model, whose references to tables are 32-bit offsets. LLVM 14's loader maps each section by itself and cuts such an offset short in silence. The code now uses the large
model without position independence, so every reference between sections is a 64-bit address, whichever loader fills it in. The other cure, one mapping for all sections, needs a memory manager of our
own, which LLVM 14's C interface does not offer.

The cost is in `verdicts-13-proof-crashes-below-a-lower-bound.md`, measured together with the checks of stored values. Test: `GeneratedCode.ReachesItsTablesAtAnyDistance` reads the relocations of the object file,
and the planted bug is `tables-within-32-bits`.

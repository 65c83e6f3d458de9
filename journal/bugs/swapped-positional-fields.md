# Two positional fields of one type can be swapped unseen

**Found by** a model that read the journal, and reproduced on real processes. **Not fixed: no check can see it.**

**Symptom.** `struct Order(u64, u64)` holds a price and a quantity. The next version reads them in the other order. The upgrade is accepted, and a price of 250 reads as 4.

**Why no fix is possible.** Both versions declare `struct Order(u64, u64)`, token for token, and both decode every record to the same pair. Only the methods differ: one
returns `.0` where the other returns `.1`. A correct upgrade that fixes a method which used the wrong element has exactly the same two modules and records. A check sees
only those, so it would have to give both upgrades one verdict. The same holds for a named field whose unit changes without a step.

**Considered.** Refusing every change of code while such a tuple is stored refuses all safe upgrades of the component, with no way forward but a migration step in each.
Refusing to compile such types breaks programs that follow the manual, and leaves arrays and named fields open to the same mistake.

**Avoid it** with named fields, or a newtype for each element. A swap of either is visible: the first changes nothing, and the second is refused.

A second model checked the argument, and saw a real node refuse swapped newtypes. The argument does not cover two type aliases, whose names the macro could compare.

**Test.** `known/unchecked_upgrade --swap` remains an expected failure.

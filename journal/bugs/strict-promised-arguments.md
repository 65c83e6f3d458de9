# A safe change to a strict promised struct was refused

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A promised struct with `deny_unknown_fields` dropped an alias. `--allow-removed-methods` did not permit it, although a value with the old name is rejected.
It was permitted before e3df40ac.

**Cause.** `compare_input_aliases` and `are_disjoint` assume that [every outcome ignores unknown fields](promised-arguments.md).

**Fix.** Both, and the rule for a replaced field, treat a struct that denies unknown fields like an argument.

**Test.** The reproduction `state/strict_promise_argument_refused`.

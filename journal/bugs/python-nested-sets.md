# Python encoded nested sets in exponential time

**Found by** a model acting as tester, on real processes.

**Symptom.** One string in 26 nested frozensets took a second to encode, and each level doubled the time and memory.

**Cause.** A set's sort key formatted a list of strings, so each level escaped the quotes and backslashes of the level below.

**Fix.** The keys are joined without quoting.

**Test.** `connectors/python_nested_sets_encode_exponentially`.

**Cost.** None.

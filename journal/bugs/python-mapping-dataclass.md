# Python refused or changed dataclasses that release 0.2 sent

**Found by** a model acting as tester, on real processes.

**Symptom.** A `dict` dataclass that filled its entries from `asdict` was refused if a field was a dataclass. One that implemented `Mapping` around a field was refused, or arrived as its fields if it was empty.

**Cause.** A regression of the fix for [dropped fields](python-dataclass-fields.md). It compared entries with unconverted fields, and treated every mapping like a `dict`.

**Fix.** The comparison expands nested dataclasses. A mapping that derives from neither `dict` nor `UserDict` is sent as its entries, as in release 0.2.

**Test.** `connectors/python_dataclass_of_release_0_2_refused`, also with `--mapping`.

**Cost.** None. A `dict` dataclass with other entries is still refused, which the changelog now lists.

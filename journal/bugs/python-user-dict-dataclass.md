# Python changes an empty `UserDict` dataclass

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A dataclass that derived from `UserDict`, with `data` as its only field, arrived as `{"data": {}}` if it was empty, and was refused otherwise.

**Cause.** A regression of the fix for [dropped fields](python-dataclass-fields.md), before which both arrived as their entries. The [later fix](python-mapping-dataclass.md) still treats `UserDict` like `dict` in `encode_dataclass`, and empty entries are a subset of any fields.

**Fix.** A `UserDict` whose only field is `data` is sent as its entries.

**Test.** `connectors/python_user_dict_dataclass_changes`.

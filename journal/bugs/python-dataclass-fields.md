# Python dropped the fields of a dataclass

**Found by** a model acting as tester, on real processes.

**Symptom.** An instance of a dataclass that derives from `dict` arrived as `{}`, and a dataclass itself as its defaults. A key with a lone surrogate raised `UnicodeEncodeError`.

**Cause.** cbor2 encodes a subclass of a built-in type as that type, without asking the client. `is_dataclass` also accepts classes.

**Fix.** The table of encoders handles subclasses. A dataclass that is a `dict` is sent as its fields. It is refused if it has other entries or another built-in base, and so is a class.
Subclasses of `set` and `float` had also bypassed their encoders, and no longer do. An invalid identifier raises `EncodeError`.

**Test.** `connectors/python_dataclass_loses_fields`, also with `--class`, and `clients/python/tests/test_codec.py`.

**Cost.** One Python call for each encoded item other than a plain number, string or set. An `IntEnum` is 10 to 20 times slower. On a loaded machine, 10,000 integers took 5 ms instead of 3, and 10,000 lists 78 ms instead of 20.

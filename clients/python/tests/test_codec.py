"""Arguments and identifiers that must not be changed silently."""

from dataclasses import dataclass

import pytest

from vatwork import _codec, errors
from vatwork.v1.value_pb2 import Rejection, Value


@dataclass
class DictionaryOrder(dict):
    limit: int


@dataclass
class ListOrder(list):
    limit: int


class Price(float):
    pass


class Tags(set):
    pass


def encode_body(value):
    output = Value()
    _codec.encode_value(None, value, output)
    return output.body


def test_dataclass_that_is_a_mapping_keeps_its_fields_or_is_refused():
    order = DictionaryOrder(limit=5)
    assert encode_body([order]) == encode_body([{"limit": 5}])
    order["limit"] = 5
    assert encode_body(order) == encode_body({"limit": 5})
    order["quantity"] = 1
    for value in (order, ListOrder(limit=5), DictionaryOrder):
        with pytest.raises(errors.EncodeError):
            encode_body(value)


def test_subclass_is_encoded_like_its_base_type():
    assert encode_body(Price("inf")) == encode_body(float("inf"))
    assert encode_body(Tags("abc")) == encode_body(["a", "b", "c"])


def test_identifier_with_a_lone_surrogate_is_refused():
    with pytest.raises(errors.EncodeError, match="idempotency_key"):
        _codec.check_identifier("idempotency_key", "invoice-\ud800")


def test_upgraded_error_is_its_own_upgrade_without_a_reference_cycle():
    error = _codec.decode_rejection(None, Rejection(reason={"upgraded": {"incarnation": 1}}))
    assert error.upgrade is error
    assert all(value is not error for value in vars(error).values())

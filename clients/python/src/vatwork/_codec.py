"""Converts between Python objects and the protocol's values and rejections."""

from __future__ import annotations

import dataclasses
import struct
from collections import UserDict
from collections.abc import Mapping, Sequence, Set
from datetime import date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from typing import TYPE_CHECKING, Any, NoReturn
from uuid import UUID

import cbor2

from vatwork import errors
from vatwork.reference import Reference
from vatwork.v1.gateway_pb2 import Response
from vatwork.v1.value_pb2 import LocalName, Reason, Rejection, Value

if TYPE_CHECKING:
    from vatwork.session import Session

MAX_BODY_BYTES = 1 << 20
# Nobody repeats a key with this prefix, so closing a session frees the outcomes under it.
SINGLE_USE_KEY_PREFIX = "\0"
MAX_SLOT_COUNT = 4096
MAX_IDENTIFIER_BYTES = 128
REFERENCE_PREFIX = b"\xa1\xf6"


def refuse_type(_encoder: cbor2.CBOREncoder, item: object) -> NoReturn:
    raise errors.EncodeError(f"cannot encode type={type(item).__name__}")


def encode_duration(encoder: cbor2.CBOREncoder, duration: timedelta) -> None:
    if duration < timedelta(0):
        raise errors.EncodeError(f"cannot encode negative duration={duration!r}")
    seconds = duration // timedelta(seconds=1)
    encoder.encode({"secs": seconds, "nanos": duration.microseconds * 1000})


def format_sort_key(element: object) -> str:
    """Like `repr`, but independent of the order in which nested sets iterate."""
    if isinstance(element, frozenset):
        return f"frozenset({', '.join(sorted(map(format_sort_key, element)))})"
    if isinstance(element, tuple):
        return f"({', '.join(map(format_sort_key, element))})"
    if dataclasses.is_dataclass(element):
        values = tuple(getattr(element, field.name) for field in dataclasses.fields(element))
        return type(element).__qualname__ + format_sort_key(values)
    return repr(element)


def encode_set(encoder: cbor2.CBOREncoder, elements: Set[object]) -> None:
    """A set's order differs between processes, and a repeated keyed call must have equal arrays."""
    encoder.encode(sorted(elements, key=format_sort_key))


def get_fields(item: Any) -> dict[str, Any]:
    return {field.name: getattr(item, field.name) for field in dataclasses.fields(item)}


def expand_dataclasses(item: Any) -> Any:
    """Like `dataclasses.asdict`, but for any value, and without copying references."""
    if dataclasses.is_dataclass(type(item)):
        item = get_fields(item)
    if isinstance(item, dict):
        return {key: expand_dataclasses(value) for key, value in item.items()}
    if isinstance(item, list | tuple):
        return [expand_dataclasses(element) for element in item]
    return item


def encode_dataclass(encoder: cbor2.CBOREncoder, item: Any) -> None:
    """Refuses an `item` that also has a built-in type's content, unless that repeats its fields."""
    fields = get_fields(item)
    is_user_dict = isinstance(item, UserDict) and fields.keys() != {"data"}
    if isinstance(item, dict) or is_user_dict:
        has_other_content = not (
            item.items() <= fields.items()
            or expand_dataclasses(dict(item)).items() <= expand_dataclasses(fields).items()
        )
    elif isinstance(item, Mapping):
        # Its class defines the entries, and its fields are their implementation.
        encoder.encode(dict(item))
        return
    else:
        has_other_content = isinstance(item, BUILT_IN_TYPES)
    if has_other_content:
        raise errors.EncodeError(
            f"cannot encode type={type(item).__name__}: it has both dataclass fields and the "
            "content of its base type; pass one of the two"
        )
    encoder.encode(fields)


# cbor2 encodes a subclass of one of these as that type, without calling `default`.
BUILT_IN_TYPES = (Mapping, Sequence, Set, int, float)


class EncoderTable(dict[type, Any]):
    """cbor2 looks up exact types, so this adds the subclasses that it would encode wrongly."""

    def __missing__(self, item_type: type) -> Any:
        if item_type not in PLAIN_TYPES:
            if dataclasses.is_dataclass(item_type) and issubclass(item_type, BUILT_IN_TYPES):
                return encode_dataclass
            for base_type in (float, set, frozenset):
                if issubclass(item_type, base_type):
                    return self[base_type]
        raise KeyError(item_type)


PLAIN_TYPES = frozenset([dict, list, bool, bytes, tuple, type(None)])
# By default cbor2 tags most of these types and writes non-finite floats in 16 bits, which
# components refuse.
ENCODERS = EncoderTable(
    {
        **dict.fromkeys([Decimal, Fraction, UUID, complex, date, datetime], refuse_type),
        timedelta: encode_duration,
        float: lambda encoder, number: encoder.write(b"\xfb" + struct.pack(">d", number)),
        set: encode_set,
        frozenset: encode_set,
        # cbor2's own, which spare the most frequent items a call of `__missing__`.
        int: cbor2.CBOREncoder.encode_int,
        str: cbor2.CBOREncoder.encode_string,
    }
)


def check_limit(parameter: str, value: int, limit: int) -> None:
    if value > limit:
        raise errors.EncodeError(f"{parameter}={value} exceeds limit={limit}")


def check_identifier(parameter: str, text: object) -> None:
    if not isinstance(text, str):
        raise errors.EncodeError(f"{parameter}={text!r} is not a string")
    try:
        byte_count = len(text.encode())
    except UnicodeError as error:
        raise errors.EncodeError(f"{parameter}={text!r} is not valid Unicode") from error
    check_limit(f"{parameter}_bytes", byte_count, MAX_IDENTIFIER_BYTES)


def check_key(parameter: str, key: str) -> None:
    check_identifier(parameter, key)
    if not key:
        raise errors.EncodeError(f"{parameter}='' is empty")
    if key.startswith(SINGLE_USE_KEY_PREFIX):
        raise errors.EncodeError(
            f"{parameter}={key!r} starts with U+0000, which is reserved; add a prefix to it"
        )


def find_slot_index(entries: Mapping[Any, Any], slot_count: int) -> int | None:
    index = entries.get(None)
    return index if len(entries) == 1 and type(index) is int and 0 <= index < slot_count else None


def check_reference_count(body: bytes, slot_count: int) -> None:
    """Refuses a `body` in which a dictionary has the encoding of one of its references."""
    if body.count(REFERENCE_PREFIX) <= slot_count:
        return
    reference_count = 0

    def count_reference(entries: Mapping[Any, Any], _is_immutable: bool) -> object:
        nonlocal reference_count
        reference_count += find_slot_index(entries, slot_count) is not None
        return entries

    try:
        cbor2.loads(body, object_hook=count_reference)
    except cbor2.CBORError as error:
        raise errors.EncodeError(f"cannot encode the arguments: {error}") from error
    if reference_count > slot_count:
        raise errors.EncodeError(
            f"a dictionary {{None: index}} with an index below {slot_count=} would be read as a "
            "reference"
        )


def encode_value(session: Session, value: object, output: Value) -> int:
    """Fills in the empty `output`, and returns the size of its body."""
    slots: list[LocalName] = []

    def encode_object(encoder: cbor2.CBOREncoder, item: object) -> None:
        if isinstance(item, Reference):
            encoder.encode({None: len(slots)})
            slots.append(item._to_name(session))
        elif dataclasses.is_dataclass(type(item)):
            encode_dataclass(encoder, item)
        else:
            refuse_type(encoder, item)

    try:
        body = cbor2.dumps(value, default=encode_object, encoders=ENCODERS)
    except (cbor2.CBORError, RecursionError, UnicodeError) as error:
        raise errors.EncodeError(f"cannot encode the arguments: {error}") from error
    check_limit("body_bytes", len(body), MAX_BODY_BYTES)
    check_limit("slot_count", len(slots), MAX_SLOT_COUNT)
    output.body = body
    if slots:
        check_reference_count(body, len(slots))
        output.slots.extend(slots)
    return len(body)


def decode_value(session: Session, value: Value) -> Any:
    def decode_map(entries: Mapping[Any, Any], _is_immutable: bool) -> object:
        index = find_slot_index(entries, len(value.slots))
        return entries if index is None else Reference._from_name(session, value.slots[index])

    try:
        return cbor2.loads(value.body, object_hook=decode_map)
    except cbor2.CBORError as error:
        raise errors.DecodeError(f"cannot decode the result: {error}") from error


def decode_outcome(session: Session, response: Response) -> Any:
    """Returns the result of a command, or raises its rejection."""
    if response.HasField("rejected"):
        raise decode_rejection(session, response.rejected)
    return decode_value(session, response.fulfilled) if response.HasField("fulfilled") else None


def decode_rejection(session: Session, rejection: Rejection) -> errors.RejectionError:
    error = decode_reason(session, rejection.reason)
    error.causes = tuple(decode_reason(session, cause) for cause in rejection.causes)
    error.is_outcome_unknown = rejection.outcome_unknown
    if not isinstance(error, errors.UpgradedError):
        error.upgrade = next((cause.upgrade for cause in error.causes if cause.upgrade), None)
    return error


def decode_reason(session: Session, reason: Reason) -> errors.RejectionError:
    match reason.WhichOneof("kind"):
        case "failed":
            return errors.FailedError(decode_value(session, reason.failed))
        case "trapped":
            return errors.TrappedError(reason.trapped)
        case "upgraded":
            component = Reference._from_name(session, reason.upgraded.component)
            return errors.UpgradedError(component, reason.upgraded.incarnation)
        case "abandoned":
            component = Reference._from_name(session, reason.abandoned.component)
            return errors.AbandonedError(component, reason.abandoned.incarnation)
        case "revoked":
            return errors.RevokedError("the object has been revoked")
        case "resolver_dropped":
            return errors.ResolverDroppedError("the resolver was dropped; the outcome is unknown")
        case "no_such_method":
            details = reason.no_such_method
            return errors.NoSuchMethodError(details.object_kind, details.method)
        case "invalid_arguments":
            return errors.InvalidArgumentsError(reason.invalid_arguments)
        case "terminated":
            return errors.TerminatedError(Reference._from_name(session, reason.terminated))
        case _:
            return errors.RejectionError("this client does not know the rejection's kind")

"""The bodies of PATH datagrams, with which endpoints find and test each other's addresses."""

from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct

from loom_mesh.chain.reachability import Reachability
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.crypto.signatures import SIGNATURE_BYTES
from loom_mesh.network.cipher import KEY_BYTES
from loom_mesh.network.wire import MalformedDatagramError

TOKEN_BYTES = 4

Number: TypeAlias = Annotated[int, Meta(ge=0, lt=2**32)]
KeyPrefix: TypeAlias = Annotated[bytes, Meta(max_length=KEY_PREFIX_BYTES)]
PackedAddress: TypeAlias = Annotated[bytes, Meta(max_length=18)]  # Empty for none.


class PathStruct(Struct, frozen=True, array_like=True, omit_defaults=True):
    pass


class NodeAddresses(PathStruct, frozen=True):
    primary: PackedAddress = b""  # As peers see it, in the run's primary address family.
    local: PackedAddress = b""  # For peers behind the same router.
    secondary: PackedAddress = b""

    def has_same_router(self, other: "NodeAddresses") -> bool:
        return self.primary[:-2] == other.primary[:-2]


class AddressRecord(PathStruct, frozen=True, tag=0):
    """As a message, it asks a directory node to store the sender's record.

    Only a record with a public address is signed. No peer stores any other, or sends more than an opener because of it.
    """

    prefix: KeyPrefix
    number: Number  # A higher one replaces a lower one.
    reachability: Reachability
    addresses: NodeAddresses
    signature: Annotated[bytes, Meta(max_length=SIGNATURE_BYTES)] = b""


class RecordStored(PathStruct, frozen=True, tag=1):
    number: Number  # Zero if the sender has no record of the receiver.
    record: AddressRecord | None = None  # The stored one, if it outranks the published one.


class Challenge(PathStruct, frozen=True, tag=2):
    token: Number
    destination: PackedAddress
    probed_bytes: Number = 0  # Several datagrams of at least this size preceded this one.


class Response(PathStruct, frozen=True, tag=3):
    token: Number
    destination: PackedAddress
    largest_received_bytes: Number = 0
    max_datagram_bytes: Number = 0  # Set if larger datagrams do not reach the sender.


class Lookup(PathStruct, frozen=True, tag=4):
    """Asks for the target's record. With `addresses`, the directory node also sends the target a Connect."""

    prefix: KeyPrefix
    number: Number | None  # Of the record that the sender has, or None if it needs none.
    addresses: NodeAddresses = NodeAddresses()  # The sender's.


class LookupReply(PathStruct, frozen=True, tag=5):
    prefix: KeyPrefix
    record: AddressRecord  # Of the target, or of a public node that is nearer to it.


class Connect(PathStruct, frozen=True, tag=6):
    """Asks for a Challenge to a third node."""

    key: Annotated[bytes, Meta(max_length=KEY_BYTES)]  # Only the prefix, if that node is registered.
    addresses: NodeAddresses


class DialRequest(PathStruct, frozen=True, tag=7):
    """Asks for a Response, and for a datagram from another port to each address at which the sender may be public."""

    token: Number
    addresses: Annotated[tuple[PackedAddress, ...], Meta(max_length=5)]
    local_port: Annotated[int, Meta(ge=0, lt=2**16)] | None = None  # A forwarded request has None and gets no Response.
    relay_prefix: KeyPrefix = b""  # The public node that should send those datagrams, if not the receiver.


class Grant(PathStruct, frozen=True, tag=8):
    """Carries only the credit that every short datagram has."""


class Confirmation(PathStruct, frozen=True, tag=12):
    """Completes a handshake that no other message follows."""


class ProbeReply(PathStruct, frozen=True, tag=13):
    """Answers a message that has tested the path in place of a Challenge."""


PathMessage: TypeAlias = (
    AddressRecord
    | RecordStored
    | Challenge
    | Response
    | Lookup
    | LookupReply
    | Connect
    | DialRequest
    | Grant
    | Confirmation
    | ProbeReply
)

_DECODER: msgspec.msgpack.Decoder[PathMessage] = msgspec.msgpack.Decoder(PathMessage)


def decode_path_message(body: bytes) -> PathMessage:
    try:
        return _DECODER.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise MalformedDatagramError(f"invalid path message: {error}") from None

"""Aggregatable BLS12-381 signatures: 96-byte public keys and 48-byte signatures.

Aggregation is safe only over keys whose owners have signed a message that contains the key (proof of possession).
"""

import functools
import operator
from collections.abc import Iterable, Sequence
from typing import Any, Protocol

from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
GENERATOR = BlstP2Element.uncompress(
    bytes.fromhex(
        "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
    )
)
PUBLIC_KEY_BYTES = 96
SIGNATURE_BYTES = 48
MIN_CACHED_KEY_COUNT = 128
MAX_ABSENT_KEY_RATIO = 0.6  # That of a bare quorum is 0.5. The excess are keys that have left the registry.


class SignatureScheme(Protocol):
    def derive_public_key(self, secret_key: bytes) -> bytes: ...

    def sign_message(self, secret_key: bytes, message: bytes) -> bytes: ...

    def combine_signatures(self, signatures: Sequence[bytes]) -> bytes:
        """Aggregate verified signatures: of one message by disjoint sets of signers, or for `verify_aggregate`."""

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        """Return whether exactly the owners of `public_keys` signed. Malformed input gives False."""

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        """Return whether each key signed its message. Those must differ, so that no key can cancel another."""


@functools.lru_cache(maxsize=32768)
def decode_public_key(public_key: bytes) -> Any:
    point = BlstP2Element.uncompress(public_key)
    if point == BlstP2Element():
        raise ValueError("public_key is the identity element")
    return point


@functools.lru_cache(maxsize=256)
def _decode_signature(signature: bytes) -> Any:
    """An aggregator decodes a signature when it verifies it, and again for each report that includes it."""
    return BlstP1Element.uncompress(signature)


def _add_keys(public_keys: Iterable[bytes]) -> Any:
    return sum(map(decode_public_key, public_keys), BlstP2Element())


class KeyAdder:
    """Keeps the sum of all keys that recently signed in a large set, and subtracts those that a further set lacks.

    A quorum of a registry then takes half the additions, and the heartbeats of nearly all nodes take very few.
    """

    def __init__(self) -> None:
        self._known: tuple[frozenset[bytes], Any] = frozenset(), BlstP2Element()

    def sum_keys(self, public_keys: Sequence[bytes]) -> Any:
        """Raise ValueError if a key is malformed."""
        known_keys, known_sum = self._known  # Another thread may replace the pair.
        if len(public_keys) < max(MIN_CACHED_KEY_COUNT, len(known_keys) / 2):
            return _add_keys(public_keys)
        if len(keys := frozenset(public_keys)) < len(public_keys):
            return _add_keys(public_keys)
        absent_keys = known_keys - keys
        if len(keys) + len(absent_keys) > len(known_keys):
            new_keys = keys - known_keys
            known_keys, known_sum = known_keys | new_keys, known_sum + _add_keys(new_keys)
        key_sum = known_sum + -_add_keys(absent_keys)
        has_stale_keys = len(absent_keys) > MAX_ABSENT_KEY_RATIO * len(keys)
        self._known = (keys, key_sum) if has_stale_keys else (known_keys, known_sum)
        return key_sum


_KEY_ADDER = KeyAdder()


@functools.lru_cache(maxsize=64)
def _hash_to_curve(message: bytes) -> Any:
    return BlstP1Element.hash_to_group(message, CIPHERSUITE)


def _derive_scalar(secret_key: bytes) -> int:
    return int.from_bytes(secret_key) % (GROUP_ORDER - 1) + 1


@functools.lru_cache(maxsize=256)
def _verify_signature(public_keys: tuple[bytes, ...], message: bytes, signature: bytes) -> bool:
    """A node checks an operation when it forwards it, when a body names it, and when it applies the block."""
    try:
        point, key_sum = _decode_signature(signature), _KEY_ADDER.sum_keys(public_keys)
    except ValueError:
        return False
    if key_sum == BlstP2Element():  # Colluders can choose such keys, and an honest node then aggregates them.
        return bool(public_keys) and bool(point == BlstP1Element())
    return bool(final_verify(miller_loop(point, GENERATOR), miller_loop(_hash_to_curve(message), key_sum)))


@functools.lru_cache(maxsize=256)
def _verify_aggregate(public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
    try:
        point, keys = _decode_signature(signature), list(map(decode_public_key, public_keys))
    except ValueError:
        return False
    if not 0 < len(keys) == len(set(messages)) == len(messages):
        return False
    product = functools.reduce(operator.mul, map(miller_loop, map(_hash_to_curve, messages), keys))
    return bool(final_verify(miller_loop(point, GENERATOR), product))


class BlsScheme:
    def derive_public_key(self, secret_key: bytes) -> bytes:
        return bytes(GENERATOR.scalar_mul(_derive_scalar(secret_key)).compress())

    def sign_message(self, secret_key: bytes, message: bytes) -> bytes:
        return bytes(_hash_to_curve(message).scalar_mul(_derive_scalar(secret_key)).compress())

    def combine_signatures(self, signatures: Sequence[bytes]) -> bytes:
        return bytes(functools.reduce(operator.add, map(_decode_signature, signatures)).compress())

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        return _verify_signature(tuple(public_keys), message, signature)

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        return _verify_aggregate(public_keys, messages, signature)


BLS = BlsScheme()


class FailureCounter:
    """A signature scheme that tells an invalid operation from one that merely no longer applies."""

    def __init__(self, scheme: SignatureScheme) -> None:
        self._scheme, self.failure_count = scheme, 0
        self.derive_public_key, self.sign_message = scheme.derive_public_key, scheme.sign_message
        self.combine_signatures = scheme.combine_signatures

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        return self._record_result(self._scheme.verify_signature(public_keys, message, signature))

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        return self._record_result(self._scheme.verify_aggregate(public_keys, messages, signature))

    def _record_result(self, is_valid: bool) -> bool:
        self.failure_count += not is_valid
        return is_valid

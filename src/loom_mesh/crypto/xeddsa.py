"""Signatures under an X25519 key, as in XEdDSA (Perrin, 2016), with a deterministic nonce.

They are Ed25519 signatures under the Edwards form of the key whose sign bit is zero.
"""

import functools
import hashlib

from nacl import bindings as sodium

from loom_mesh.crypto.keys import derive_transport_key, verify_update_signature

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
SCALAR_BYTES = 32
_SIGN_BIT = 0x80  # In the last byte of a point.
_NONCE_PREFIX = b"\xfe" + b"\xff" * 31  # That of `hash_1` in the specification.


def sign_with_transport_key(secret_key: bytes, message: bytes) -> bytes:
    scalar = sodium.crypto_core_ed25519_scalar_reduce(_clamp_scalar(secret_key).to_bytes(2 * SCALAR_BYTES, "little"))
    if sodium.crypto_scalarmult_ed25519_base_noclamp(scalar)[-1] & _SIGN_BIT:
        scalar = sodium.crypto_core_ed25519_scalar_negate(scalar)
    nonce = _hash_to_scalar(_NONCE_PREFIX + scalar + message)
    commitment = sodium.crypto_scalarmult_ed25519_base_noclamp(nonce)
    challenge = _hash_to_scalar(commitment + _convert_to_edwards(derive_transport_key(secret_key)) + message)
    product = sodium.crypto_core_ed25519_scalar_mul(challenge, scalar)
    return commitment + sodium.crypto_core_ed25519_scalar_add(nonce, product)


def verify_transport_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    is_convertible = int.from_bytes(public_key, "little") < FIELD_PRIME - 1
    return is_convertible and verify_update_signature(_convert_to_edwards(public_key), message, signature)


@functools.lru_cache(maxsize=64)
def _convert_to_edwards(public_key: bytes) -> bytes:
    coordinate = int.from_bytes(public_key, "little")
    return ((coordinate - 1) * pow(coordinate + 1, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(SCALAR_BYTES, "little")


def _clamp_scalar(data: bytes) -> int:
    return int.from_bytes(data[:SCALAR_BYTES], "little") & (2**254 - 8) | 2**254


def _hash_to_scalar(data: bytes) -> bytes:
    """Reduce 512 bits modulo `GROUP_ORDER`, which leaves no measurable bias."""
    return sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(data).digest())

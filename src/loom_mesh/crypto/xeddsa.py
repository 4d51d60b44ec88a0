"""Signatures under an X25519 key, as in XEdDSA (Perrin, 2016), with a deterministic nonce.

They are Ed25519 signatures under the Edwards form of the key whose sign bit is zero.
"""

import functools
import hashlib

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_transport_key, derive_update_key, verify_update_signature

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
SCALAR_BYTES = 32


def sign_with_transport_key(secret_key: bytes, message: bytes) -> bytes:
    public_key = derive_transport_key(secret_key)
    # The library multiplies the base point only by the hash of an Ed25519 seed, so that hash is the nonce.
    seed = hash_values("transport signature", secret_key, message)
    nonce, commitment = _clamp_scalar(hashlib.sha512(seed).digest()), derive_update_key(seed)
    challenge = hashlib.sha512(commitment + _convert_to_edwards(public_key) + message).digest()
    product = int.from_bytes(challenge, "little") * _clamp_scalar(secret_key)
    signatures = (
        commitment + ((nonce + sign * product) % GROUP_ORDER).to_bytes(SCALAR_BYTES, "little") for sign in (1, -1)
    )
    return next(signature for signature in signatures if verify_transport_signature(public_key, message, signature))


def verify_transport_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    is_convertible = int.from_bytes(public_key, "little") < FIELD_PRIME - 1
    return is_convertible and verify_update_signature(_convert_to_edwards(public_key), message, signature)


@functools.lru_cache(maxsize=64)
def _convert_to_edwards(public_key: bytes) -> bytes:
    coordinate = int.from_bytes(public_key, "little")
    return ((coordinate - 1) * pow(coordinate + 1, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(SCALAR_BYTES, "little")


def _clamp_scalar(data: bytes) -> int:
    return int.from_bytes(data[:SCALAR_BYTES], "little") & (2**254 - 8) | 2**254

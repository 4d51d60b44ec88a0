"""Verifies signatures under an X25519 key, as in XEdDSA (Perrin, 2016). The joins of genesis 4 and 5 have them.

They are Ed25519 signatures under the Edwards form of the key whose sign bit is zero.
"""

import functools

from loom_mesh.crypto.keys import verify_update_signature

FIELD_PRIME = 2**255 - 19
SCALAR_BYTES = 32


def verify_transport_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    is_convertible = int.from_bytes(public_key, "little") < FIELD_PRIME - 1
    return is_convertible and verify_update_signature(_convert_to_edwards(public_key), message, signature)


@functools.lru_cache(maxsize=64)
def _convert_to_edwards(public_key: bytes) -> bytes:
    coordinate = int.from_bytes(public_key, "little")
    return ((coordinate - 1) * pow(coordinate + 1, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(SCALAR_BYTES, "little")

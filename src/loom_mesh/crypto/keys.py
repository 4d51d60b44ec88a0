"""Keys derived from a node's secret, and from the hash of a weight change."""

import functools

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import BLS, SignatureScheme

SECRET_BYTES = 32
KEY_PREFIX_BYTES = 4  # A datagram names its sender by this prefix of the transport key.


def derive_transport_key(secret_key: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret_key).public_key().public_bytes_raw()


class NodeKey:
    """The signing and transport keys of one identity. The admission key has the same form."""

    def __init__(self, secret: bytes, scheme: SignatureScheme = BLS) -> None:
        if len(secret) != SECRET_BYTES:
            raise ValueError(f"secret has {len(secret)} bytes, expected {SECRET_BYTES}")
        self.scheme = scheme
        self._signing_secret = hash_values("signing key", secret)
        self.public_key = scheme.derive_public_key(self._signing_secret)
        self.transport_secret = hash_values("transport key", secret)
        self.transport_key = derive_transport_key(self.transport_secret)

    def sign_message(self, message: bytes) -> bytes:
        return self.scheme.sign_message(self._signing_secret, message)


def derive_update_key(change_hash: bytes) -> bytes:
    """Return the public commitment to a weight change. Only nodes that computed the change can sign under it."""
    return Ed25519PrivateKey.from_private_bytes(change_hash).public_key().public_bytes_raw()


def sign_with_update(change_hash: bytes, message: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(change_hash).sign(message)


@functools.lru_cache(maxsize=64)
def verify_update_signature(update_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(update_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True

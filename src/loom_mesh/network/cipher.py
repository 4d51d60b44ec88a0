"""Pairwise keys without a handshake: static-static X25519, HKDF-SHA256 and AES-128-CCM-8 (RFC 6655).

There is no forward secrecy, and whoever holds a node's secret key can also impersonate any peer to that node.
"""

import hmac
from collections.abc import Callable
from typing import Protocol, TypeAlias

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

TAG_BYTES = 8  # A forged datagram passes with probability 2**-64. Votes and blocks have their own signatures.
NONCE_BYTES = 11
_KEY_CONTEXT = b"loom-mesh transport 3"
_GENERATION_BYTES = 2  # These leading bytes of a nonce select the AES key.


class Cipher(Protocol):
    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return a ciphertext that is `TAG_BYTES` longer than `data`."""

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return the plaintext, or raise `cryptography.exceptions.InvalidTag`."""


CipherFactory: TypeAlias = Callable[[bytes, bytes, bytes], tuple[Cipher, Cipher]]  # See `derive_ciphers`.


class RotatingCipher:
    """One direction of one pair of nodes. Each generation of sequence numbers has its own AES key."""

    __slots__ = ("_cipher", "_generation", "_secret")

    def __init__(self, secret: bytes) -> None:
        self._secret, self._generation = secret, b""
        self._cipher: AESCCM

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        return self._select_cipher(nonce).encrypt(nonce, data, associated_data)

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        return self._select_cipher(nonce).decrypt(nonce, data, associated_data)

    def _select_cipher(self, nonce: bytes) -> AESCCM:
        if (generation := nonce[:_GENERATION_BYTES]) != self._generation:
            self._generation = generation
            self._cipher = AESCCM(hmac.digest(self._secret, generation, "sha256")[:16], TAG_BYTES)
        return self._cipher


def derive_ciphers(secret_key: bytes, peer_key: bytes, run_id: bytes) -> tuple[Cipher, Cipher]:
    """Return the ciphers for sending and for receiving. Raise ValueError if `peer_key` is malformed or of low order."""
    private_key = X25519PrivateKey.from_private_bytes(secret_key)
    own_key = private_key.public_key().public_bytes_raw()
    shared_secret = private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))

    def derive_cipher(sender_key: bytes, receiver_key: bytes) -> Cipher:
        context = _KEY_CONTEXT + sender_key + receiver_key
        return RotatingCipher(HKDF(SHA256(), 32, run_id, context).derive(shared_secret))

    return derive_cipher(own_key, peer_key), derive_cipher(peer_key, own_key)

"""The cryptographic primitives of the transport: X25519 and AES-256-CCM-8 (RFC 6655). The simulator replaces them."""

import secrets
from typing import Protocol

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

TAG_BYTES = 8  # A forged datagram passes with probability 2**-64. Votes and blocks have their own signatures.
NONCE_BYTES = 12
KEY_BYTES = 32


class Cipher(Protocol):
    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return a ciphertext that is `TAG_BYTES` longer than `data`."""

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return the plaintext, or raise `cryptography.exceptions.InvalidTag`."""


class KeyPair(Protocol):
    public_key: bytes

    def compute_shared_secret(self, peer_key: bytes) -> bytes:
        """Raise ValueError if `peer_key` is malformed or of low order."""


class X25519KeyPair:
    def __init__(self, secret_key: bytes) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(secret_key)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def compute_shared_secret(self, peer_key: bytes) -> bytes:
        return self._private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))


class CipherSuite:
    noise_name = b"Noise_KK_25519_AESCCM8_SHA256"

    def generate_bytes(self, byte_count: int) -> bytes:
        return secrets.token_bytes(byte_count)

    def load_key_pair(self, secret_key: bytes) -> KeyPair:
        return X25519KeyPair(secret_key)

    def generate_key_pair(self) -> KeyPair:
        return self.load_key_pair(self.generate_bytes(KEY_BYTES))

    def create_cipher(self, key: bytes) -> Cipher:
        return AESCCM(key, TAG_BYTES)

"""The cryptographic primitives of the transport: X25519 and a cipher with short tags. The simulator replaces them."""

import hashlib
import hmac
import secrets
from typing import Protocol

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

TAG_BYTES = 8  # A forged datagram passes with probability 2**-64. Votes and blocks have their own signatures.
NONCE_BYTES = 12
KEY_BYTES = 32


class Cipher(Protocol):
    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return a ciphertext that is `TAG_BYTES` longer than `data`."""

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        """Return the plaintext, or raise `cryptography.exceptions.InvalidTag`."""


class SyntheticIvCipher:
    """The SIV construction (Rogaway and Shrimpton, 2006) with keyed BLAKE2b and AES-256 in counter mode.

    A process that is restored from a snapshot of its memory repeats nonces. The key stream depends on the tag, so that
    reveals only whether two datagrams are equal. The standard modes of this kind have tags of 16 bytes.
    """

    def __init__(self, key: bytes) -> None:
        keys = hashlib.blake2b(key=key, person=b"synthetic iv").digest()
        self._mac, self._aes = hashlib.blake2b(key=keys[:KEY_BYTES], digest_size=TAG_BYTES), AESGCM(keys[KEY_BYTES:])

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        tag = self._compute_tag(nonce, data, associated_data)
        return self._apply_key_stream(nonce, tag, data) + tag

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        tag = data[-TAG_BYTES:]
        plaintext = self._apply_key_stream(nonce, tag, data[:-TAG_BYTES])
        if not hmac.compare_digest(tag, self._compute_tag(nonce, plaintext, associated_data)):
            raise InvalidTag
        return plaintext

    def _compute_tag(self, nonce: bytes, plaintext: bytes, associated_data: bytes) -> bytes:
        mac = self._mac.copy()
        mac.update(nonce + len(associated_data).to_bytes(4) + associated_data + plaintext)
        return mac.digest()

    def _apply_key_stream(self, nonce: bytes, tag: bytes, data: bytes) -> bytes:
        """GCM without its tag is counter mode, and needs no key schedule per call."""
        initial_value = (int.from_bytes(nonce) ^ int.from_bytes(tag)).to_bytes(NONCE_BYTES)
        return self._aes.encrypt(initial_value, data, None)[: len(data)]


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
    noise_name = b"Noise_KK_25519_AESSIV8_SHA256"

    def generate_bytes(self, byte_count: int) -> bytes:
        return secrets.token_bytes(byte_count)

    def load_key_pair(self, secret_key: bytes) -> KeyPair:
        return X25519KeyPair(secret_key)

    def generate_key_pair(self) -> KeyPair:
        return self.load_key_pair(self.generate_bytes(KEY_BYTES))

    def create_cipher(self, key: bytes) -> Cipher:
        return SyntheticIvCipher(key)

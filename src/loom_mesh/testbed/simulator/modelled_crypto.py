"""Cheap substitutes for BLS signatures and datagram encryption, with the same sizes and no security."""

import functools
from collections.abc import Sequence

from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.crypto.signatures import PUBLIC_KEY_BYTES, SIGNATURE_BYTES, SignatureScheme
from loom_mesh.network.cipher import TAG_BYTES, Cipher
from loom_mesh.testbed.simulator.scheduler import Scheduler

MODULUS = 2**61 - 1
# Measured for BLS on one server core.
SIGNING_SECONDS = 160e-6
COMBINATION_SECONDS_PER_SIGNATURE = 100e-6
VERIFICATION_SECONDS = 1650e-6
VERIFICATION_SECONDS_PER_KEY = 4e-6


@functools.lru_cache(maxsize=2**16)
def _hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hash_bytes(data)) % (MODULUS - 1) + 1


class LinearScheme:
    """A signature is the product of the hashes of the public key and the message, so signatures add like BLS ones."""

    def derive_public_key(self, secret_key: bytes) -> bytes:
        return hash_bytes(secret_key).ljust(PUBLIC_KEY_BYTES, b"\0")

    def sign_message(self, secret_key: bytes, message: bytes) -> bytes:
        return self._compute_signature([self.derive_public_key(secret_key)], message)

    def combine_signatures(self, signatures: Sequence[bytes]) -> bytes:
        return (sum(map(int.from_bytes, signatures)) % MODULUS).to_bytes(SIGNATURE_BYTES)

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        return bool(public_keys) and signature == self._compute_signature(public_keys, message)

    def _compute_signature(self, public_keys: Sequence[bytes], message: bytes) -> bytes:
        return (sum(map(_hash_to_scalar, public_keys)) * _hash_to_scalar(message) % MODULUS).to_bytes(SIGNATURE_BYTES)


class TimedScheme:
    """Charges the CPU time of BLS to the process that calls it."""

    def __init__(self, scheme: SignatureScheme, scheduler: Scheduler) -> None:
        self._scheme, self._scheduler = scheme, scheduler

    def derive_public_key(self, secret_key: bytes) -> bytes:
        return self._scheme.derive_public_key(secret_key)

    def sign_message(self, secret_key: bytes, message: bytes) -> bytes:
        self._scheduler.work_seconds += SIGNING_SECONDS
        return self._scheme.sign_message(secret_key, message)

    def combine_signatures(self, signatures: Sequence[bytes]) -> bytes:
        self._scheduler.work_seconds += COMBINATION_SECONDS_PER_SIGNATURE * len(signatures)
        return self._scheme.combine_signatures(signatures)

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        self._scheduler.work_seconds += VERIFICATION_SECONDS + VERIFICATION_SECONDS_PER_KEY * len(public_keys)
        return self._scheme.verify_signature(public_keys, message, signature)


class NullCipher:
    """Its tag names the sender and the receiver, so that a misdelivered datagram still fails authentication."""

    __slots__ = ("_tag",)

    def __init__(self, sender_key: bytes, receiver_key: bytes) -> None:
        self._tag = sender_key[: TAG_BYTES // 2] + receiver_key[: TAG_BYTES // 2]

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        return self._tag + data

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        if not data.startswith(self._tag):
            raise InvalidTag
        return data[TAG_BYTES:]


_derive_cached_transport_key = functools.lru_cache(maxsize=2**15)(derive_transport_key)


def create_null_ciphers(secret_key: bytes, peer_key: bytes, run_id: bytes) -> tuple[Cipher, Cipher]:
    own_key = _derive_cached_transport_key(secret_key)
    return NullCipher(own_key, peer_key), NullCipher(peer_key, own_key)

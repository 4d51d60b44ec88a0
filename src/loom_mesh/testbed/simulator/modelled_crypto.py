"""Cheap substitutes for BLS signatures and datagram encryption, with the same sizes and no security."""

import functools
import random
import weakref
from collections import deque
from collections.abc import Sequence

from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.crypto.signatures import PUBLIC_KEY_BYTES, SIGNATURE_BYTES, SignatureScheme
from loom_mesh.network.cipher import KEY_BYTES, TAG_BYTES, Cipher, CipherSuite, KeyPair
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

MODULUS = 2**61 - 1
# Measured for BLS on one server core.
SIGNING_SECONDS = 160e-6
COMBINATION_SECONDS_PER_SIGNATURE = 100e-6
VERIFICATION_SECONDS = 1650e-6
VERIFICATION_SECONDS_PER_KEY = 2e-6
VERIFICATION_SECONDS_PER_MESSAGE = 550e-6  # Each one after the first.
CACHED_CHECK_COUNT = 64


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

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        terms = [self._compute_signature([key], message) for key, message in zip(public_keys, messages, strict=True)]
        return 0 < len(set(messages)) == len(messages) and signature == self.combine_signatures(terms)

    def _compute_signature(self, public_keys: Sequence[bytes], message: bytes) -> bytes:
        return (sum(map(_hash_to_scalar, public_keys)) * _hash_to_scalar(message) % MODULUS).to_bytes(SIGNATURE_BYTES)


class TimedScheme:
    """Charges the CPU time of BLS to the process that calls it."""

    def __init__(self, scheme: SignatureScheme, scheduler: Scheduler) -> None:
        self._scheme, self._scheduler = scheme, scheduler
        self._verify_signature = functools.lru_cache(maxsize=1024)(scheme.verify_signature)
        self._checked_signatures = weakref.WeakKeyDictionary[ProcessClock, deque[bytes]]()

    def derive_public_key(self, secret_key: bytes) -> bytes:
        return self._scheme.derive_public_key(secret_key)

    def sign_message(self, secret_key: bytes, message: bytes) -> bytes:
        self._scheduler.work_seconds += SIGNING_SECONDS
        return self._scheme.sign_message(secret_key, message)

    def combine_signatures(self, signatures: Sequence[bytes]) -> bytes:
        self._scheduler.work_seconds += COMBINATION_SECONDS_PER_SIGNATURE * len(signatures)
        return self._scheme.combine_signatures(signatures)

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        self._charge_verification(signature, VERIFICATION_SECONDS_PER_KEY * len(public_keys))
        return self._verify_signature(tuple(public_keys), message, signature)

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        self._charge_verification(signature, VERIFICATION_SECONDS_PER_MESSAGE * (len(messages) - 1))
        return self._scheme.verify_aggregate(public_keys, messages, signature)

    def _charge_verification(self, signature: bytes, extra_seconds: float) -> None:
        """A process does not pay again for one of its latest checks, because BLS caches their results."""
        clock = self._scheduler.running_clock
        checked = self._checked_signatures.setdefault(clock, deque(maxlen=CACHED_CHECK_COUNT)) if clock else deque()
        if signature not in checked:
            checked.append(signature)
            self._scheduler.work_seconds += VERIFICATION_SECONDS + extra_seconds


class NullCipher:
    """Its tag is a part of its key, so that a datagram of another session still fails authentication."""

    __slots__ = ("_tag",)

    def __init__(self, key: bytes) -> None:
        self._tag = key[:TAG_BYTES]

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        return self._tag + data

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes:
        if not data.startswith(self._tag):
            raise InvalidTag
        return data[TAG_BYTES:]


class ModelledKeyPair:
    """The shared secret is a symmetric function of the two public keys."""

    def __init__(self, public_key: bytes) -> None:
        self.public_key = public_key

    def compute_shared_secret(self, peer_key: bytes) -> bytes:
        if len(peer_key) != KEY_BYTES:
            raise ValueError(f"peer_key has {len(peer_key)} bytes, expected {KEY_BYTES}")
        return (int.from_bytes(self.public_key) ^ int.from_bytes(peer_key)).to_bytes(KEY_BYTES)


class ModelledCipherSuite(CipherSuite):
    """The Noise handshake itself runs unchanged."""

    def __init__(self, seed: str) -> None:
        self._random = random.Random(f"cipher suite {seed}")

    def generate_bytes(self, byte_count: int) -> bytes:
        return self._random.randbytes(byte_count)

    def load_key_pair(self, secret_key: bytes) -> KeyPair:
        return ModelledKeyPair(derive_transport_key(secret_key))

    def generate_key_pair(self) -> KeyPair:
        return ModelledKeyPair(self.generate_bytes(KEY_BYTES))

    def create_cipher(self, key: bytes) -> Cipher:
        return NullCipher(key)

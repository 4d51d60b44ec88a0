"""The KK pattern of the Noise Protocol Framework (revision 34), with SHA-256.

    -> s
    <- s
    ...
    -> e, es, ss
    <- e, ee, se

The first message can be replayed, and the responder's secret key forges and decrypts it. So the responder relies on a
handshake only once a transport message has arrived under its keys. A failed step raises `InvalidTag` or ValueError.
"""

import hashlib
import hmac
from typing import NamedTuple, Self

from loom_mesh.network.cipher import KEY_BYTES, NONCE_BYTES, Cipher, CipherSuite, KeyPair

_FIRST_NONCE = bytes(NONCE_BYTES)  # Each handshake key encrypts one payload.


class _SymmetricState(NamedTuple):
    suite: CipherSuite
    chaining_key: bytes
    handshake_hash: bytes
    key: bytes = b""

    def mix_hash(self, data: bytes) -> Self:
        return self._replace(handshake_hash=hashlib.sha256(self.handshake_hash + data).digest())

    def mix_keys(self, *shared_secrets: bytes) -> Self:
        chaining_key, key = self.chaining_key, self.key
        for shared_secret in shared_secrets:
            chaining_key, key = _derive_keys(chaining_key, shared_secret)
        return self._replace(chaining_key=chaining_key, key=key)

    def encrypt_payload(self, payload: bytes) -> bytes:
        return self.suite.create_cipher(self.key).encrypt(_FIRST_NONCE, payload, self.handshake_hash)

    def decrypt_payload(self, ciphertext: bytes) -> bytes:
        return self.suite.create_cipher(self.key).decrypt(_FIRST_NONCE, ciphertext, self.handshake_hash)

    def split_ciphers(self) -> tuple[Cipher, Cipher]:
        """Return the ciphers of the initiator's and of the responder's transport messages."""
        first_key, second_key = _derive_keys(self.chaining_key, b"")
        return self.suite.create_cipher(first_key), self.suite.create_cipher(second_key)


def _derive_keys(chaining_key: bytes, key_material: bytes) -> tuple[bytes, bytes]:
    """HKDF with two outputs."""
    temporary_key = hmac.digest(chaining_key, key_material, "sha256")
    first_key = hmac.digest(temporary_key, b"\1", "sha256")
    return first_key, hmac.digest(temporary_key, first_key + b"\2", "sha256")


def _start_state(suite: CipherSuite, *hashed_values: bytes) -> _SymmetricState:
    name = suite.noise_name.ljust(KEY_BYTES, b"\0")
    state = _SymmetricState(suite, name, name)
    for value in hashed_values:
        state = state.mix_hash(value)
    return state


class Pair(NamedTuple):
    """What both sides of a handshake know beforehand."""

    suite: CipherSuite
    prologue: bytes
    own_static: KeyPair
    peer_key: bytes
    static_secret: bytes  # The result of `ss`.


class Initiator:
    def __init__(self, pair: Pair, payload: bytes) -> None:
        self._pair, self._ephemeral = pair, pair.suite.generate_key_pair()
        ephemeral_key = self._ephemeral.public_key
        state = _start_state(pair.suite, pair.prologue, pair.own_static.public_key, pair.peer_key, ephemeral_key)
        state = state.mix_keys(self._ephemeral.compute_shared_secret(pair.peer_key), pair.static_secret)
        ciphertext = state.encrypt_payload(payload)
        self._state, self.message = state.mix_hash(ciphertext), ephemeral_key + ciphertext

    def read_response(self, message: bytes) -> tuple[bytes, Cipher, Cipher]:
        """Return the payload, and the ciphers for sending and for receiving. A failure changes nothing."""
        peer_ephemeral_key, key_pairs = message[:KEY_BYTES], (self._ephemeral, self._pair.own_static)
        state = self._state.mix_hash(peer_ephemeral_key)
        state = state.mix_keys(*(key_pair.compute_shared_secret(peer_ephemeral_key) for key_pair in key_pairs))
        return state.decrypt_payload(message[KEY_BYTES:]), *state.split_ciphers()


class Responder:
    def __init__(self, pair: Pair, message: bytes) -> None:
        self._pair, self.peer_ephemeral_key = pair, message[:KEY_BYTES]
        own_static, ciphertext = pair.own_static, message[KEY_BYTES:]
        state = _start_state(pair.suite, pair.prologue, pair.peer_key, own_static.public_key, self.peer_ephemeral_key)
        state = state.mix_keys(own_static.compute_shared_secret(self.peer_ephemeral_key), pair.static_secret)
        self.payload, self._state = state.decrypt_payload(ciphertext), state.mix_hash(ciphertext)

    def write_response(self, payload: bytes) -> tuple[bytes, Cipher, Cipher]:
        """Return the message, and the ciphers for sending and for receiving."""
        ephemeral, peer_keys = self._pair.suite.generate_key_pair(), (self.peer_ephemeral_key, self._pair.peer_key)
        state = self._state.mix_hash(ephemeral.public_key).mix_keys(*map(ephemeral.compute_shared_secret, peer_keys))
        receive_cipher, send_cipher = state.split_ciphers()
        return ephemeral.public_key + state.encrypt_payload(payload), send_cipher, receive_cipher

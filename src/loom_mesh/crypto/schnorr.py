"""Schnorr signatures on edwards25519 that omit the public key or 16 bytes. See journal/operation-bytes.md.

With the nonce point R, the challenge is e = H(R, message) and the response s = nonce + e * secret. One signature has
two forms: (R, s), from which the public key is recovered, and the shorter (e, s) for a verifier that knows the key.

Almost any 64 bytes recover to some key, so the caller must authenticate the result. The challenge omits the key, so a
signature can be adapted to a related key, but only for the same message.
"""

import functools
import hashlib

from nacl import bindings as sodium
from nacl.exceptions import CryptoError

from loom_mesh.crypto.hashing import hash_values

SCALAR_BYTES, CHALLENGE_BYTES = 32, 16
RECOVERABLE_SIGNATURE_BYTES, SHORT_SIGNATURE_BYTES = 2 * SCALAR_BYTES, CHALLENGE_BYTES + SCALAR_BYTES
CACHED_SIGNATURE_COUNT = 2048  # A node checks each waiting operation several times per epoch.


def _reduce_scalar(data: bytes) -> bytes:
    return sodium.crypto_core_ed25519_scalar_reduce(data.ljust(2 * SCALAR_BYTES, b"\0"))


def derive_transport_scalar(secret_key: bytes) -> bytes:
    """Return the secret scalar of an X25519 key."""
    clamped = int.from_bytes(secret_key[:SCALAR_BYTES], "little") & (2**254 - 8) | 2**254
    return _reduce_scalar(clamped.to_bytes(SCALAR_BYTES, "little"))


def derive_update_scalar(change_hash: bytes) -> bytes:
    """Return the secret scalar of `derive_update_key(change_hash)`."""
    return derive_transport_scalar(hashlib.sha512(change_hash).digest())


def _compute_challenge(nonce_point: bytes, message: bytes) -> bytes:
    return hash_values("schnorr challenge", nonce_point, message)[:CHALLENGE_BYTES].ljust(SCALAR_BYTES, b"\0")


def create_recoverable_signature(scalar: bytes, message: bytes) -> bytes:
    """The nonce has its own domain, since sharing one with an Ed25519 signature would reveal `scalar`."""
    nonce = _reduce_scalar(hashlib.sha512(hash_values("schnorr nonce", scalar, message)).digest())
    nonce_point = sodium.crypto_scalarmult_ed25519_base_noclamp(nonce)
    product = sodium.crypto_core_ed25519_scalar_mul(_compute_challenge(nonce_point, message), scalar)
    return nonce_point + sodium.crypto_core_ed25519_scalar_add(nonce, product)


def create_short_signature(scalar: bytes, message: bytes) -> bytes:
    signature = create_recoverable_signature(scalar, message)
    return _compute_challenge(signature[:SCALAR_BYTES], message)[:CHALLENGE_BYTES] + signature[SCALAR_BYTES:]


def _subtract_from_response(response: bytes, point: bytes) -> bytes:
    """Return `response * G - point`. Raise CryptoError if either is malformed."""
    if response != _reduce_scalar(response):
        raise CryptoError("response is not a reduced scalar")
    return sodium.crypto_core_ed25519_sub(sodium.crypto_scalarmult_ed25519_base_noclamp(response), point)


@functools.lru_cache(maxsize=CACHED_SIGNATURE_COUNT)
def recover_public_key(message: bytes, signature: bytes) -> bytes:
    """Return a point of prime order, or empty bytes if `signature` is malformed."""
    if len(signature) != RECOVERABLE_SIGNATURE_BYTES:
        return b""
    nonce_point, response = signature[:SCALAR_BYTES], signature[SCALAR_BYTES:]
    try:
        inverse = sodium.crypto_core_ed25519_scalar_invert(_compute_challenge(nonce_point, message))
        return sodium.crypto_scalarmult_ed25519_noclamp(inverse, _subtract_from_response(response, nonce_point))
    except CryptoError:
        return b""


@functools.lru_cache(maxsize=CACHED_SIGNATURE_COUNT)
def recover_transport_key(message: bytes, signature: bytes) -> bytes:
    """Return the X25519 form of `recover_public_key`."""
    public_key = recover_public_key(message, signature)
    return public_key and sodium.crypto_sign_ed25519_pk_to_curve25519(public_key)


@functools.lru_cache(maxsize=CACHED_SIGNATURE_COUNT)
def verify_schnorr_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Accept both forms. Malformed input gives False."""
    if len(signature) != SHORT_SIGNATURE_BYTES:
        return b"" != public_key == recover_public_key(message, signature)
    challenge, response = signature[:CHALLENGE_BYTES].ljust(SCALAR_BYTES, b"\0"), signature[CHALLENGE_BYTES:]
    try:
        nonce_point = _subtract_from_response(response, sodium.crypto_scalarmult_ed25519_noclamp(challenge, public_key))
    except CryptoError:
        return False
    return challenge == _compute_challenge(nonce_point, message)

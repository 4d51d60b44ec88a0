import pytest
from nacl import bindings as sodium

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_transport_key, derive_update_key, sign_with_update
from loom_mesh.crypto.schnorr import (
    create_recoverable_signature,
    create_short_signature,
    derive_transport_scalar,
    derive_update_scalar,
    recover_public_key,
    recover_transport_key,
    verify_schnorr_signature,
)
from loom_mesh.crypto.xeddsa import FIELD_PRIME

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
SECRETS = [hash_values("secret", index) for index in range(16)]
SCALAR, PUBLIC_KEY = derive_update_scalar(SECRETS[0]), derive_update_key(SECRETS[0])
CREATORS = [create_recoverable_signature, create_short_signature]


def test_signatures_yield_the_keys_that_earlier_releases_derive():
    for secret in SECRETS:
        signature = create_recoverable_signature(derive_update_scalar(secret), b"message")
        assert recover_public_key(b"message", signature) == derive_update_key(secret)
        signature = create_recoverable_signature(derive_transport_scalar(secret), b"message")
        assert recover_transport_key(b"message", signature) == derive_transport_key(secret)


@pytest.mark.parametrize("create_signature", CREATORS)
def test_signature_is_bound_to_its_key_its_message_and_each_of_its_bits(create_signature):
    signature = create_signature(SCALAR, b"message")
    assert verify_schnorr_signature(PUBLIC_KEY, b"message", signature)
    assert not verify_schnorr_signature(PUBLIC_KEY, b"other message", signature)
    assert not verify_schnorr_signature(derive_update_key(SECRETS[1]), b"message", signature)
    for bit in range(8 * len(signature)):
        altered = (int.from_bytes(signature) ^ 1 << bit).to_bytes(len(signature))
        assert not verify_schnorr_signature(PUBLIC_KEY, b"message", altered)


@pytest.mark.parametrize("create_signature", CREATORS)
def test_unreduced_response_is_refused(create_signature):
    signature = create_signature(SCALAR, b"message")
    response = (int.from_bytes(signature[-32:], "little") + GROUP_ORDER).to_bytes(32, "little")
    assert not verify_schnorr_signature(PUBLIC_KEY, b"message", signature[:-32] + response)


@pytest.mark.parametrize("public_key", [b"", bytes(32), b"\1" + bytes(31), b"\xff" * 32, PUBLIC_KEY])
@pytest.mark.parametrize("signature", [b"", bytes(48), b"\1" * 48, bytes(63), bytes(64), b"\xff" * 64])
def test_malformed_key_or_signature_is_refused(public_key, signature):
    assert not verify_schnorr_signature(public_key, b"message", signature)
    assert recover_transport_key(b"message", signature) == b""


def test_nonce_point_outside_the_subgroup_yields_no_key():
    """Such a key would be a second encoding of a transport key."""
    signature, order_two_point = create_recoverable_signature(SCALAR, b""), (FIELD_PRIME - 1).to_bytes(32, "little")
    assert (
        recover_public_key(b"", sodium.crypto_core_ed25519_add(signature[:32], order_two_point) + signature[32:]) == b""
    )


def test_nonce_differs_by_message_and_from_that_of_ed25519():
    signatures = [create_recoverable_signature(SCALAR, message) for message in (b"", b"message")]
    assert len({item[:32] for item in (*signatures, sign_with_update(SECRETS[0], b"message"))}) == 3


def test_nonces_cover_the_whole_range():
    """A clamped scalar as the nonce lies in one half of the range, after the second linear map."""
    nonces = []
    for message in map(int.to_bytes, range(200)):
        signature = create_short_signature(SCALAR, message)
        challenge, response, scalar = (int.from_bytes(x, "little") for x in (signature[:16], signature[16:], SCALAR))
        nonces.append(response - challenge * scalar)
    for offset, factor in ((0, 1), (2**254, pow(8, -1, GROUP_ORDER))):
        assert 70 < sum((nonce - offset) * factor % GROUP_ORDER < 2**251 for nonce in nonces) < 130

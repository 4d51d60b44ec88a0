"""The contract of `SignatureScheme`, for BLS and for the simulator's model of it."""

import random

import pytest

from loom_mesh.crypto.keys import NodeKey, derive_update_key, sign_with_update, verify_update_signature
from loom_mesh.crypto.signatures import BLS, GROUP_ORDER, MIN_CACHED_KEY_COUNT, KeyAdder, decode_public_key
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme

INFINITY_SIGNATURE = b"\xc0" + bytes(47)
INFINITY_PUBLIC_KEY = b"\xc0" + bytes(95)


@pytest.fixture(params=[BLS, LinearScheme()], ids=["bls", "linear"])
def scheme(request):
    return request.param


@pytest.fixture
def keys(scheme):
    return [NodeKey(bytes([index]) * 32, scheme) for index in range(4)]


def test_aggregate_verifies_only_for_its_exact_signers_and_message(scheme, keys):
    public_keys = [key.public_key for key in keys]
    signature = scheme.combine_signatures([key.sign_message(b"message") for key in keys[:3]])
    assert scheme.verify_signature(public_keys[:3], b"message", signature)
    assert not scheme.verify_signature(public_keys[:3], b"other message", signature)
    for other_signers in ([], public_keys[:2], public_keys, public_keys[1:], public_keys[:3] + public_keys[:1]):
        assert not scheme.verify_signature(other_signers, b"message", signature)


def test_aggregation_is_associative_and_commutative(scheme, keys):
    signatures = [key.sign_message(b"message") for key in keys]
    halves = [scheme.combine_signatures(signatures[2:]), scheme.combine_signatures(signatures[:2])]
    assert scheme.combine_signatures(halves) == scheme.combine_signatures(signatures)


def test_malformed_signatures_and_keys_are_rejected_without_an_exception(scheme, keys):
    generator, signature = random.Random(0), keys[0].sign_message(b"message")
    for size in [0, 47, 49, 95, 97, *[48, 96] * 50]:
        assert not scheme.verify_signature([keys[0].public_key], b"message", generator.randbytes(size))
        assert not scheme.verify_signature([generator.randbytes(size)], b"message", signature)


def test_every_bit_of_a_signature_matters(scheme, keys):
    signature = int.from_bytes(keys[0].sign_message(b"beacon"))
    for bit in range(48 * 8):
        assert not scheme.verify_signature([keys[0].public_key], b"beacon", (signature ^ 1 << bit).to_bytes(48))


def test_bls_rejects_the_identity_key():
    key = NodeKey(bytes(32))
    assert not BLS.verify_signature([INFINITY_PUBLIC_KEY], b"message", INFINITY_SIGNATURE)
    assert not BLS.verify_signature([key.public_key, INFINITY_PUBLIC_KEY], b"message", key.sign_message(b"message"))
    assert not BLS.verify_signature([], b"message", INFINITY_SIGNATURE)


def test_aggregate_of_valid_signatures_is_valid_even_if_the_keys_cancel():
    secret_keys = [(scalar - 1).to_bytes(32) for scalar in (5, GROUP_ORDER - 5)]
    public_keys = list(map(BLS.derive_public_key, secret_keys))
    signatures = [BLS.sign_message(secret_key, b"message") for secret_key in secret_keys]
    assert BLS.verify_signature(public_keys, b"message", BLS.combine_signatures(signatures))
    assert not BLS.verify_signature(public_keys, b"message", signatures[0])


@pytest.mark.parametrize("size", [0, 31, 33])
def test_secret_of_the_wrong_size_is_refused(size):
    with pytest.raises(ValueError, match=f"{size} bytes"):
        NodeKey(bytes(size))


def test_signing_under_an_update_key_needs_the_change_hash():
    change_hash = bytes(range(32))
    update_key = derive_update_key(change_hash)
    assert verify_update_signature(update_key, b"receipt", sign_with_update(change_hash, b"receipt"))
    assert not verify_update_signature(update_key, b"receipt", sign_with_update(update_key, b"receipt"))
    assert not verify_update_signature(update_key, b"receipt", b"")


def test_cached_key_sums_equal_direct_sums_under_churn_repeated_keys_and_malformed_keys():
    generator, adder, size = random.Random(1), KeyAdder(), 2 * MIN_CACHED_KEY_COUNT
    public_keys = [BLS.derive_public_key(index.to_bytes(32)) for index in range(2 * size)]
    for start in range(0, size, 4):
        registry = public_keys[start : start + size]
        signers = generator.sample(registry, generator.choice([size // 3, size // 2, 2 * size // 3, size]))
        for keys in signers, signers + signers[:1]:
            first, *others = map(decode_public_key, keys)
            assert adder.sum_keys(keys) == sum(others, first)
        with pytest.raises(ValueError, match="identity"):
            adder.sum_keys([*signers, INFINITY_PUBLIC_KEY])

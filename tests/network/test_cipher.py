import pytest
from cryptography.exceptions import InvalidTag

from loom_mesh.network.cipher import KEY_BYTES, NONCE_BYTES, TAG_BYTES, CipherSuite

CIPHER, NONCE = CipherSuite().create_cipher(bytes(range(KEY_BYTES))), bytes(NONCE_BYTES)


@pytest.mark.parametrize("byte_count", [0, 1, 60_000])
def test_ciphertext_adds_only_the_tag(byte_count):
    ciphertext = CIPHER.encrypt(NONCE, bytes(byte_count), b"header")
    assert len(ciphertext) == byte_count + TAG_BYTES
    assert CIPHER.decrypt(NONCE, ciphertext, b"header") == bytes(byte_count)


def test_repeated_nonce_repeats_no_key_stream():
    first, second = (CIPHER.encrypt(NONCE, bytes(32) + suffix, b"") for suffix in (b"a", b"b"))
    assert first[:16] != second[:16] and first[16:32] != second[16:32]


def test_any_change_is_rejected():
    ciphertext = CIPHER.encrypt(NONCE, b"body", b"header")
    changes = [(b"\1" + NONCE[1:], ciphertext, b"header"), (NONCE, ciphertext, b"heade")]
    for index, value in enumerate(ciphertext):
        changes.append((NONCE, ciphertext[:index] + bytes([value ^ 1]) + ciphertext[index + 1 :], b"header"))
        changes.append((NONCE, ciphertext[:index], b"header"))
    for arguments in changes:
        with pytest.raises(InvalidTag):
            CIPHER.decrypt(*arguments)

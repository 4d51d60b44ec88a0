"""The handshake against a transcript of an independent implementation, noiseprotocol 0.3.1."""

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from loom_mesh.network.cipher import NONCE_BYTES, CipherSuite, X25519KeyPair
from loom_mesh.network.noise import Initiator, Pair, Responder

EXPECTED_TRANSCRIPT = [
    "ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d59b0a05d06174b3a259053d20b45d7cc824a1d17",
    "ac01b2209e86354fb853237b5de0f4fab13c7fcbf433a61c019369617fecf10b0b1e0d20fb04e5db9e5fe42e7e7d3dfa6a48cb",
    "683103b65f93942ce3896c21ddb5398343f46a8235",
    "3dad088abc09c2a6fb20db676de666ed88529ec1",
]


class FixedSuite(CipherSuite):
    noise_name = b"Noise_KK_25519_AESGCM_SHA256"

    def __init__(self, ephemeral_byte):
        self.ephemeral_byte = ephemeral_byte

    def generate_bytes(self, byte_count):
        return bytes([self.ephemeral_byte]) * byte_count

    def create_cipher(self, key):
        return AESGCM(key)


def create_pair(static_byte, ephemeral_byte, peer_byte):
    own, peer = (X25519KeyPair(bytes([value]) * 32) for value in (static_byte, peer_byte))
    return Pair(
        FixedSuite(ephemeral_byte), b"prologue", own, peer.public_key, own.compute_shared_secret(peer.public_key)
    )


def test_transcript_equals_that_of_the_reference():
    initiator = Initiator(create_pair(1, 2, 3), b"one")
    responder = Responder(create_pair(3, 4, 1), initiator.message)
    response, responder_send, responder_receive = responder.write_response(b"two")
    payload, initiator_send, initiator_receive = initiator.read_response(response)
    nonce = bytes(NONCE_BYTES)
    third, fourth = initiator_send.encrypt(nonce, b"three", b""), responder_send.encrypt(nonce, b"four", b"")
    assert [item.hex() for item in (initiator.message, response, third, fourth)] == EXPECTED_TRANSCRIPT
    assert (responder.payload, payload) == (b"one", b"two")
    assert (responder_receive.decrypt(nonce, third, b""), initiator_receive.decrypt(nonce, fourth, b"")) == (
        b"three",
        b"four",
    )

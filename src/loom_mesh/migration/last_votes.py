"""Adds signers to the certificate of an upgraded run's last block, after that run has ended.

An absent node accepts the end only from over half of the registry that it knows. A certificate has a bare quorum,
which fails once a quarter of that registry has left. A further commit vote for a finalized block conflicts with no
other, since its view has certified only that block.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask, encode_plain_mask
from loom_mesh.chain.genesis import Predecessor
from loom_mesh.chain.records import Index, Kind, Record, Signature, hash_block
from loom_mesh.chain.signing import Verifier, build_vote_message
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import hash_body, hash_manifest
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import SIGNATURE_BYTES, SignatureScheme
from loom_mesh.errors import ChainError
from loom_mesh.migration.upgrade import decode_record, decode_run_end, encode_run_end

_VOTE_OVERHEAD_BYTES = 16


class LastVotes(Record, frozen=True):
    signatures: tuple[tuple[Index, Signature], ...]  # By index in the registry of the last block.


class EndCertificate:
    def __init__(self, predecessor: Predecessor, scheme: SignatureScheme, run_end: bytes) -> None:
        """Raise ValueError unless `run_end` holds the certified block that a successor of `predecessor` continues."""
        self._entry, self._parent = entry, parent = decode_run_end(predecessor.upgraded_version, run_end)
        self._verifier, certificate = Verifier(predecessor.run_id, scheme, parent.accounts), entry.certificate
        block, topic = entry.block, certificate.topic
        if not (
            hash_block(block) == certificate.digest == predecessor.block_hash
            and (block.body_digest, block.manifest_digest) == (hash_body(entry.body), hash_manifest(entry.manifest))
            and (topic.kind, topic.epoch) == (Kind.COMMIT, predecessor.epoch)
            and self._verifier.verify_certificate(certificate, parent.registry, compute_quorum(len(parent.registry)))
        ):
            raise ChainError(predecessor.epoch, f"the record does not certify block {predecessor.block_hash.hex()}")
        self._message = build_vote_message(predecessor.run_id, topic, certificate.digest)
        self._signatures: dict[int, bytes] = {}
        self.max_votes_bytes = (len(parent.registry) + 1) * (SIGNATURE_BYTES + _VOTE_OVERHEAD_BYTES)

    @property
    def is_complete(self) -> bool:
        mask = decode_mask(self._entry.certificate.aggregate.signers)
        return mask.bit_count() + len(self._find_new_signatures()) == len(self._parent.registry)

    def add_own_vote(self, key: NodeKey) -> None:
        for index, node_id in enumerate(self._parent.registry):
            if self._parent.accounts[node_id].identity.public_key == key.public_key:
                self._signatures[index] = key.sign_message(self._message)

    def add_votes(self, data: bytes) -> bool:
        """Return whether any vote is new. An invalid one ends the list, which bounds the cost of a hostile record."""
        registry, previous_count = self._parent.registry, len(self._signatures)
        for index, signature in decode_record(data, LastVotes).signatures:
            if index not in self._signatures:
                if index >= len(registry) or not self._verifier.verify_message(
                    [registry[index]], self._message, signature
                ):
                    break
                self._signatures[index] = signature
        return len(self._signatures) > previous_count

    def encode_votes(self) -> bytes:
        return msgspec.msgpack.encode(LastVotes(tuple(self._signatures.items())))

    def encode_run_end(self) -> bytes:
        """Return the record with a certificate of all known signers."""
        certificate, added = self._entry.certificate, self._find_new_signatures()
        mask = decode_mask(certificate.aggregate.signers) | sum(1 << index for index in added)
        signature = self._verifier.scheme.combine_signatures([certificate.aggregate.signature, *added.values()])
        # The predecessor's release may not read this one's compressed bitmaps.
        aggregate = replace(certificate.aggregate, signers=encode_plain_mask(mask), signature=signature)
        return encode_run_end(self._parent, replace(self._entry, certificate=replace(certificate, aggregate=aggregate)))

    def _find_new_signatures(self) -> Mapping[int, bytes]:
        mask = decode_mask(self._entry.certificate.aggregate.signers)
        return {index: signature for index, signature in self._signatures.items() if not mask >> index & 1}

"""Decodes and verifies encoded entries."""

from loom_mesh.errors import ChainError
from loom_mesh.stored_runs.genesis_5.audit.summaries import summarize_entry
from loom_mesh.stored_runs.genesis_5.chain.records import LedgerEntry, hash_block
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState
from loom_mesh.stored_runs.genesis_5.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.stored_runs.genesis_5.storage.archive import decode_value
from loom_mesh.stored_runs.interface import EntrySummary


def decode_entry(epoch: int, encoded_entry: bytes) -> LedgerEntry:
    entry = decode_value(encoded_entry, LedgerEntry)
    if entry is None or entry.block.epoch != epoch or entry.certificate.digest != hash_block(entry.block):
        raise ChainError(epoch, "the block or its certificate is malformed")
    if (entry.block.body_digest, entry.block.manifest_digest) != (hash_body(entry.body), hash_manifest(entry.manifest)):
        raise ChainError(epoch, "the body or manifest does not match its digest in the block")
    return entry


class StateVerifier:
    def __init__(self, rules: ChainRules, state: ChainState) -> None:
        self._rules, self._state = rules, state

    @property
    def epoch(self) -> int:
        return self._state.epoch

    @property
    def block_hash(self) -> bytes:
        return self._state.block_hash

    @property
    def history_peaks(self) -> tuple[bytes, ...]:
        return self._state.history_peaks

    def append_entry(self, encoded_entry: bytes, checks_certificate: bool = True) -> EntrySummary:
        entry = decode_entry(self.epoch + 1, encoded_entry)
        if checks_certificate or entry.block.parent_hash != self.block_hash:
            self._rules.verify_entry(self._state, entry)
        self._state = self._rules.apply_entry(self._state, entry)
        return summarize_entry(entry)

    def encode_state(self) -> bytes:
        return self._state.encode_fields()

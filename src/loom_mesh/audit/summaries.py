"""Converts the genesis, entries and states to the values of `RunReader`."""

import msgspec

from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.genesis import Genesis, Predecessor
from loom_mesh.chain.records import LedgerEntry, hash_block, list_merged_groups, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.storage.layout import STATES_PER_SEGMENT
from loom_mesh.stored_runs.interface import CreditView, EntrySummary, RunHeader, RunLink

MAX_BYTES_WITHOUT_BODY = 1 << 17  # Of an entry. Its manifest has a few digests for each slice.


def summarize_predecessor(end: Predecessor) -> RunLink:
    proofs = msgspec.msgpack.encode(end.late_proofs or ())
    return RunLink(
        end.run_id, end.epoch, end.block_hash, end.weights_root, bool(end.adoption), len(end.accounts), proofs
    )


def summarize_genesis(genesis: Genesis) -> RunHeader:
    config, plan = genesis.config, genesis.plan
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    return RunHeader(
        run_id=genesis.run_id,
        version=genesis.version,
        model=config.model,
        data=config.data,
        group_count=plan.group_count,
        chunk_bytes=plan.chunk_bytes,
        part_bytes=plan.delta_part_bytes,
        max_entry_bytes=plan.entry_bytes + MAX_BYTES_WITHOUT_BODY,
        snapshot_interval_epochs=config.mesh.snapshot_interval_epochs,
        segment_epochs=STATES_PER_SEGMENT * config.mesh.snapshot_interval_epochs,
        checkpoint_bytes=estimate.checkpoint_bytes,
        worker_bytes=estimate.host_bytes + estimate.recomputing_task_bytes,
        is_finished=genesis.inherited_state.is_finished,
        predecessor=summarize_predecessor(genesis.predecessor) if genesis.predecessor else None,
        ancestor_run_ids=genesis.ancestor_run_ids,
    )


def summarize_entry(entry: LedgerEntry) -> EntrySummary:
    block, certificate = entry.block, entry.certificate
    return EntrySummary(
        epoch=block.epoch,
        block_hash=hash_block(block),
        parent_hash=block.parent_hash,
        weights_root=block.weights_root,
        state_root=block.state_root,
        history_root=block.history_root,
        part_digests=tuple(list_part_digests(entry.manifest)),
        merged_groups=list_merged_groups(entry.manifest),
        view=certificate.topic.index,
        signer_mask=decode_mask(certificate.aggregate.signers),
        signature=certificate.aggregate.signature,
        encoded_block=msgspec.msgpack.encode(block),
        encoded_entry=msgspec.msgpack.encode(entry),
    )


def list_credits(state: ChainState) -> list[CreditView]:
    registry, nodes = set(state.registry), []
    for index, account in enumerate(list_all_accounts(state)):
        identity = (
            state.accounts[index].identity if index < len(state.accounts) else account.ban and account.ban.identity
        )
        node_id = index if index < len(state.accounts) else None
        name, key = (identity.name, identity.public_key.hex()) if identity else ("", "")
        key_hash = account.key_hash.hex()
        nodes.append(CreditView(node_id, name, key, account.credit, index in registry, account.is_banned, key_hash))
    return nodes

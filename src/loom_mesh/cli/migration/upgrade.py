"""The migration with which the new release continues a run that an upgrade has ended."""

import argparse
import asyncio
import contextlib
import errno
import functools
import itertools
import logging
import secrets
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.run_readers import get_genesis_type
from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.data_locations import read_data_locations
from loom_mesh.cli.migration.follow import load_inherited_weights, store_lowest_loss
from loom_mesh.cli.migration.switch import commit_successor
from loom_mesh.cli.steering_changes import describe_withdrawn_steering
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError, find_temporary_outage
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.migration.formats import CHAIN_FORMATS
from loom_mesh.migration.upgrade import (
    LastBlock,
    derive_upgraded_genesis,
    set_weights_root,
    verify_run_end,
    verify_successor_start,
)
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address
from loom_mesh.node.addresses import try_resolve_address
from loom_mesh.node.data_directory import DataDirectory, publish_file
from loom_mesh.node.identity import find_genesis_member
from loom_mesh.node.missed_blocks import download_missed_blocks, store_missed_blocks
from loom_mesh.node.releases import read_active_release
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.node.upgrade_records import BLOCK_RECORD_COUNT, MAX_RETRY_SECONDS, RecordKind, UpgradeRecords
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import CorruptStoreError
from loom_mesh.storage.interface import StorageError
from loom_mesh.stored_runs.interface import ReplayOptions, decode_genesis

logger = logging.getLogger(__name__)

MAX_FAULT_RETRY_SECONDS = 30.0
_WAIT_REASON = (
    "this node lacks the last weights of the upgraded run, so it waits until a peer proves the successor's first "
    "block. --peer can name a running node, and `loom migrate --genesis URL --run-id ID` needs no proof"
)


def complete_upgrade(directory: DataDirectory, key: NodeKey, arguments: argparse.Namespace) -> None:
    """Migrate `directory` if an earlier release has handed it over. The caller holds the lock.

    The old run has ended and the successor may need this node, so it waits out a full disk or a mirror's outage.
    """
    for attempt in itertools.count():
        try:
            return _migrate_directory(directory, key, arguments)
        except (OSError, DataError) as error:
            if not _is_temporary(error):
                raise
            reason = f"the upgrade cannot complete yet, and is retried: {error}"
        logger.warning("%s", reason)
        with publish_file(directory.pause_reason_path, reason.encode()):
            time.sleep(Backoff().compute_delay(1.0, attempt, MAX_FAULT_RETRY_SECONDS))


def _is_temporary(error: OSError | DataError) -> bool:
    if isinstance(error, StorageError) or (isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)):
        return True
    return find_temporary_outage(error) is not None


def _migrate_directory(directory: DataDirectory, key: NodeKey, arguments: argparse.Namespace) -> None:
    active = read_active_release(directory)
    if active is None or active.ended_genesis_seed != directory.read_genesis_header().seed:
        return
    directory.restore_store_links()
    version = directory.read_genesis_header().version
    genesis: Any = decode_genesis(directory.genesis_path.read_bytes(), get_genesis_type(version))
    rules = CHAIN_FORMATS[version].rules_type(genesis)
    records = UpgradeRecords(directory, rules.genesis.run_id)
    last = records.read_record(RecordKind.END, functools.partial(verify_run_end, rules))
    if last is None or last.upgrade.protocol_version != PROTOCOL_VERSION:
        raise ValueError(
            f"{records.get_path(RecordKind.END)} proves no upgrade to protocol {PROTOCOL_VERSION}; delete "
            f"{directory.active_release_path}, and start the earlier release again"
        )
    logger.info("migrating run %s, which ended at epoch %d", rules.genesis.run_id.hex(), last.state.epoch)
    successor = derive_upgraded_genesis(rules, last)
    location = arguments.training_data or read_data_locations(directory)
    options = ReplayOptions(location, arguments.device, arguments.threads, directory.mirror_cache_path)
    learner = create_learner(successor.config, location, options.device, options.thread_count, options.cache_directory)
    verify_start = functools.partial(verify_successor_start, ChainRules(successor))

    def load_weights() -> tuple[Checkpoint | None, float | None]:
        """Adopted weights need no later block, but its certificates can reveal a rolled-back log."""
        with contextlib.suppress(CorruptStoreError, FileNotFoundError), directory.open_store(read_only=True) as store:
            if not CHAIN_FORMATS[version].archive_type(rules, store).find_entry(last.state.epoch):
                return None, None
        return load_inherited_weights(directory, successor, learner, options)

    checkpoint, lowest_loss = load_weights()
    started = None if checkpoint else records.read_record(RecordKind.START, verify_start)
    attempts = itertools.count()
    while not (checkpoint or started):
        with publish_file(directory.pause_reason_path, _WAIT_REASON.encode()):
            if attempt := next(attempts):
                logger.log(logging.WARNING if attempt == 1 else logging.DEBUG, "%s", _WAIT_REASON)
                time.sleep(Backoff().compute_delay(1.0, attempt, MAX_RETRY_SECONDS))
            addresses = [
                *active.peer_addresses,
                *filter(None, (try_resolve_address(item) for _, item in arguments.peer)),
            ]
            started = asyncio.run(records.download_record(RecordKind.START, addresses, successor, verify_start))
            if not started:  # The first attempt can also have failed for lack of the training data.
                _complete_store(directory, key, rules, last, addresses)
                checkpoint, lowest_loss = load_weights()
    if checkpoint:
        successor = set_weights_root(successor, compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes))
    successor = started or successor
    # A node without the weights has missed certificates that could reveal a rolled-back log.
    may_create_log = checkpoint is not None and find_genesis_member(successor, key) is not None
    has_log = commit_successor(directory, successor, learner, checkpoint, may_create_log)
    store_lowest_loss(directory, successor, lowest_loss)
    role = "is a founder" if has_log else "registers before it votes"
    logger.info("upgraded to protocol %d; this node %s", PROTOCOL_VERSION, role)
    for label, text in describe_withdrawn_steering(successor):
        logger.warning("%s: %s", label, text)


class _BlockingWriter(StoreWriter):
    """For a process without an event loop."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive

    def write_values(
        self, values: Mapping[str, object], blobs: Iterable[bytes] = (), on_synced: Callable[[], object] | None = None
    ) -> None:
        self._archive.write_values(values, blobs)
        if on_synced:
            on_synced()


def _complete_store(
    directory: DataDirectory, key: NodeKey, rules: ChainRules, last: LastBlock, addresses: Sequence[Address]
) -> None:
    """A false record of the successor's start ends the earlier release's download."""
    with contextlib.suppress(ChainError, CorruptStoreError), directory.open_store() as store:
        archive = CHAIN_FORMATS[rules.genesis.version].archive_type(rules, store)
        records = UpgradeRecords(directory, rules.genesis.run_id)
        epochs = range(max(1, last.state.epoch + 1 - BLOCK_RECORD_COUNT), last.state.epoch + 1)
        for epoch, entry in zip(epochs, map(archive.find_entry, epochs), strict=True):
            if entry is None or archive.list_missing_parts(entry):
                state, writer = archive.read_state(epoch - 1), _BlockingWriter(archive)
                if blocks := asyncio.run(download_missed_blocks(records, rules, state, last, addresses)):
                    votes = VoteStore(archive, key.transport_key, writer, secrets.token_bytes)
                    store_missed_blocks(archive, writer, votes, last, blocks)
                return

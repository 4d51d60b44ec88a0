"""A small trained chain on disk, built without a network, and an HTTP API that serves it."""

import asyncio
import contextlib
import functools
import itertools
import threading
from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.api.monitor import Monitor
from loom_mesh.api.server import serve_api
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.merges import recompute_slice
from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.checkpoints import Tip, apply_manifest, compute_weights_root, create_commitment, create_task
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.credit import (
    create_missing_commitments,
    derive_period_secret,
    get_period_topic,
    sign_receipt,
)
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.chain.parts import ABSENT_LEAF, build_result
from loom_mesh.chain.records import (
    Aggregate,
    Block,
    Certificate,
    Kind,
    LedgerEntry,
    Receipt,
    SliceEntry,
    Tally,
    Topic,
    hash_block,
    hash_merge_input,
)
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.cli.files import write_json
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.keys import NodeKey, derive_update_key
from loom_mesh.crypto.merkle import build_merkle_tree
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.network.udp import format_address
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.archive import Archive
from tests.ports import acquire_port


def list_sketch_leaves(updates, groups):
    results = (build_result(item.slices, 1 << group, create_commitment(item)) for group, item in enumerate(updates))
    return [hash_merge_input(item.statement) if group in groups else ABSENT_LEAF for group, item in enumerate(results)]


class StoredChain:
    """Signs whatever it is told to with every key, and stands in for the node behind the API."""

    def __init__(self, path, names=("ada", "bob", "cyd", "dee"), data=None, **mesh_settings):
        self.keys = [NodeKey(hash_values("stored chain", index)) for index in range(len(names))]
        members = [create_member(key, names[i], ("127.0.0.1", 1 + i)) for i, key in enumerate(self.keys)]
        defaults = {
            "traffic_fraction": 0.4,
            "payload_bytes": 2000,
            "max_direct_group_count": 0,
            "era_epochs": 4,
            "snapshot_interval_epochs": 4,
        }
        config = RunConfig(
            model=MODEL_PRESETS["tiny"],
            data=data or DataConfig(),
            training=TrainingConfig(local_step_count=4, sequences_per_step=2),
            mesh=MeshConfig(group_count=2, **defaults | mesh_settings),
        )
        self.genesis = create_genesis(config, self.keys[0].public_key, members, b"seed")
        self.run_id = self.genesis.run_id.hex()
        self.directory = DataDirectory(path)
        write_json(self.directory.genesis_path, self.genesis)
        self.archive = Archive(ChainRules(self.genesis), self.directory.open_store())
        self.create_learner = functools.partial(create_learner, self.genesis.config, device="numpy")
        self.learner = self.create_learner()
        self.tips = [Tip(self.archive.rules.create_initial_state(), self.learner.create_initial_checkpoint())]
        self.status_fields = {}
        self.updates = {}
        self._residuals = {}

    @property
    def tip(self):
        return self.tips[-1]

    def get_status(self):
        fields = {field.name: 0 for field in msgspec.structs.fields(NodeStatus) if field.required} | {
            "name": self.genesis.members[0].identity.name,
            "public_key": self.keys[0].public_key.hex(),
            "run_id": self.run_id,
            "phase": "voting",
            "finalized_epoch": self.tip.state.epoch,
            "finalized_hash": self.tip.state.block_hash.hex(),
            "is_caught_up": True,
            "is_registered": True,
            "stall_reason": None,
            "traffic_cap_bytes": self.genesis.plan.traffic_cap_bytes,
            "credit_refusals": {},
            "audit_alarm_epochs": [],
        }
        return NodeStatus(**fields | self.status_fields)

    def append_epochs(self, epoch_count):
        for _ in range(epoch_count):
            self.append_epoch()
        return self

    def append_epoch(
        self, contributors=None, forged_group=None, merge_slices=None, weights_root=None, altered_parts=(), body=()
    ):
        """`contributors` lists the merged groups of each slice. `forged_group` trains on the other group's batch."""
        epoch, mesh = self.tip.state.epoch + 1, self.genesis.config.mesh
        base = self.tips[max(0, epoch - mesh.pipeline_depth)]
        start_epochs = base.state.get_assignment(epoch).residual_start_epochs
        self._residuals = {group: item for group, item in self._residuals.items() if start_epochs[group] < epoch}
        updates = []
        for group in range(2):
            task = create_task(base.state, epoch, 1 - group if group == forged_group else group)
            updates.append(self.learner.compute_update(base.checkpoint, task, self._residuals.get(group)))
            self._residuals[group] = updates[group].residual
        manifest, payloads = [], {}
        topology = self.tip.state.assignments[0].era.exchange.topology
        merger = SimpleNamespace(merge_slices=merge_slices or self.learner.merge_slices)
        all_groups = [(0, 1) if topology.row_count else (topology.get_role(item),) for item in topology.delta_outputs]
        for index, groups in enumerate(contributors or all_groups):
            sketches, slice_index = {group: updates[group].slices for group in groups}, index % topology.slice_count
            if (payload := recompute_slice(merger, topology, task.settings, slice_index, sketches)) is not None:
                payload = payload[::-1] if index in altered_parts else payload
                payloads[hash_bytes(payload)] = payload
                commitments = tuple(
                    (group, create_commitment(updates[group])) for group in groups if group == slice_index
                )
                input_root = build_merkle_tree(list_sketch_leaves(updates, groups))[0] if topology.row_count else b""
                contributor_bitmap = encode_mask(build_mask(groups))
                manifest.append(
                    SliceEntry(slice_index, hash_bytes(payload), contributor_bitmap, commitments, input_root)
                )
        checkpoint = apply_manifest(self.learner, self.tip, manifest, payloads)
        weights_root = weights_root or compute_weights_root(self.learner, checkpoint, self.genesis.plan.chunk_bytes)
        entry = self._certify_block(tuple(manifest), weights_root, body)
        self.updates[epoch] = updates
        tip = Tip(self.archive.rules.apply_entry(self.tip.state, entry), checkpoint)
        self.archive.write_values({}, payloads.values())
        self.archive.write_values(*self.archive.encode_entry(self.tip.state, entry, tip.state))
        if epoch % mesh.snapshot_interval_epochs == 0:
            self.archive.write_snapshot(self.learner, tip)
        self.tips.append(tip)

    def fetch_epoch(self, epoch, needs_delta):
        """A stored chain has no peers."""

    def create_receipt(self, period):
        """Credit all members for all epochs of `period`."""
        hashes = {epoch: self.updates[epoch][period.group].change_hash for epoch in period.epochs}
        secret, bitmap = (
            derive_period_secret(period, hashes, period.epoch_mask),
            encode_mask(2 ** len(period.members) - 1),
        )
        key, commitments = derive_update_key(secret), create_missing_commitments(period, hashes)
        message = build_vote_message(self.genesis.run_id, get_period_topic(period), key + commitments)
        votes = [self.keys[node_id].sign_message(message) for node_id in period.members]
        attestation = Aggregate(bitmap, self.archive.rules.scheme.combine_signatures(votes))
        receipt = Receipt(period.last_epoch, period.group, Tally(bitmap), b"", attestation, commitments)
        return sign_receipt(self.genesis.run_id, receipt, secret)

    def _certify_block(self, manifest, weights_root, body):
        state, run_id, epoch = self.tip.state, self.genesis.run_id, self.tip.state.epoch + 1
        beacon = self.keys[state.assignments[0].leader].sign_message(build_beacon_message(run_id, epoch))
        slices = encode_mask(build_mask(index for index, item in enumerate(manifest) if item))
        block = Block(
            epoch,
            0,
            state.block_hash,
            beacon,
            hash_body(body),
            slices,
            hash_manifest(manifest),
            weights_root,
            state.state_root,
            state.history_root,
        )
        topic, digest = Topic(Kind.COMMIT, epoch), hash_block(block)
        votes = [key.sign_message(build_vote_message(run_id, topic, digest)) for key in self.keys]
        aggregate = Aggregate(encode_mask(2 ** len(votes) - 1), self.archive.rules.scheme.combine_signatures(votes))
        return LedgerEntry(block, Certificate(topic, digest, aggregate), body, manifest)


@pytest.fixture
def reserve_port():
    """Return a function that reserves a loopback port until the test ends."""
    with contextlib.ExitStack() as cleanup:
        yield functools.partial(acquire_port, cleanup)


@pytest.fixture
def create_stored_chain(tmp_path):
    paths = (tmp_path / f"chain {index}" for index in itertools.count())
    with contextlib.ExitStack() as cleanup:

        def create(**settings):
            chain = StoredChain(next(paths), **settings)
            cleanup.callback(chain.archive.store.close)
            return chain

        yield create


@pytest.fixture
def stored_chain(create_stored_chain):
    """Six epochs in two eras, with a snapshot of epoch 4."""
    return create_stored_chain().append_epochs(6)


@pytest.fixture
def start_api(create_stored_chain):
    """Return a function that serves a chain on a free loopback port and returns the URL."""
    loop, servers = asyncio.new_event_loop(), contextlib.AsyncExitStack()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()

    async def serve_chain(chain, host, loss_interval_epochs):
        monitor = await servers.enter_async_context(Monitor(chain, chain.learner).follow_tip(loss_interval_epochs))
        return await servers.enter_async_context(serve_api(monitor, (host, 0)))

    def start(chain, host="127.0.0.1", loss_interval_epochs=0):
        coroutine = serve_chain(chain, host, loss_interval_epochs)
        return f"http://{format_address(asyncio.run_coroutine_threadsafe(coroutine, loop).result())}"

    yield start
    try:
        asyncio.run_coroutine_threadsafe(servers.aclose(), loop).result()
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()

"""Watches one machine's nodes through their HTTP API. While the mesh runs, it makes a few small requests per epoch."""

import contextlib
from collections.abc import Callable, Iterator

import msgspec

from loom_mesh.api.http_client import ApiError, MissingDataError, fetch_json, stream_response
from loom_mesh.api.status import NodeStatus
from loom_mesh.api.views import CheckpointView
from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.records import LedgerEntry, hash_block, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.testbed.checker.history import EntryFetched, HashReported, SignerProbed
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.hosts import create_random

LIVE_TIMEOUT_SECONDS = 2.0
PROBED_SIGNER_COUNT = 2


class Observer:
    def __init__(self, image: NodeImage, supervisor: Supervisor) -> None:
        self._image, self._supervisor, self._history = image, supervisor, image.history
        self._random = create_random(image.population.scenario, "observer")
        # A restarted node inherits this process's heap, and decoded entries would count as its own memory.
        self._encoded_entries: list[bytes] = []
        self.on_state: Callable[[ChainState], None] = lambda state: None
        self.max_registry_size = 0
        self.era_starts = [1]
        self._set_state(image.rules.create_initial_state())

    @contextlib.contextmanager
    def connect_node(self, node: Node) -> Iterator[str]:
        """Enter the node's network and yield its URL."""
        info = self._supervisor.get_directory(node).read_runtime_info()
        if info is None or info.api_url is None:
            raise ApiError(f"{node.name} serves no HTTP API")
        with self._image.network.links[node.slot].enter_network():
            yield info.api_url

    def follow_chain(self) -> None:
        """Fetch the new entries, each from a random node that has announced it."""
        honest_nodes = self._supervisor.list_honest_nodes()
        while nodes := [node for node in honest_nodes if node.finalized_epoch > self.state.epoch]:
            node, parent = self._random.choice(nodes), self.state
            try:
                with self.connect_node(node) as url:
                    view = fetch_json(url, f"/v1/checkpoints/{parent.epoch + 1}", CheckpointView, LIVE_TIMEOUT_SECONDS)
                entry = msgspec.msgpack.decode(view.entry or b"", type=LedgerEntry)
                self._history.append_observation(EntryFetched(self._history.get_time(), node.name, view.epoch, entry))
                self._image.rules.verify_entry(parent, entry)
            except (ApiError, ChainError, msgspec.DecodeError):
                return
            self.append_entry(entry)
            if all(other.finalized_epoch <= view.epoch for other in nodes):
                self._probe_signers(parent, entry)
                self.fetch_status(self._random.choice(honest_nodes))

    def append_entry(self, entry: LedgerEntry) -> None:
        self._encoded_entries.append(msgspec.msgpack.encode(entry))
        self._set_state(self._image.rules.apply_entry(self.state, entry))

    def read_entry(self, epoch: int) -> LedgerEntry:
        return msgspec.msgpack.decode(self._encoded_entries[epoch - 1], type=LedgerEntry)

    def fetch_status(self, node: Node, timeout_seconds: float = LIVE_TIMEOUT_SECONDS) -> NodeStatus | None:
        try:
            with self.connect_node(node) as url:
                status = fetch_json(url, "/v1/status", NodeStatus, timeout_seconds)
        except ApiError:
            return None
        self._record_hash(node, status.finalized_epoch, status.finalized_hash)
        return status

    def _set_state(self, state: ChainState) -> None:
        self.state = state
        self.max_registry_size = max(self.max_registry_size, len(state.registry))
        if state.epoch > 1 and state.recent[-1].assignment.era.start_epoch == state.epoch:
            self.era_starts.append(state.epoch)
        self.on_state(state)

    def _record_hash(self, node: Node, epoch: int, checkpoint_hash: str) -> None:
        if self._image.is_recording.value or epoch <= self.state.epoch:
            self._history.append_observation(HashReported(self._history.get_time(), node.name, epoch, checkpoint_hash))

    def _probe_signers(self, parent: ChainState, entry: LedgerEntry) -> None:
        signer_ids = select_members(decode_mask(entry.certificate.aggregate.signers), parent.registry)
        names, epoch = {parent.accounts[node_id].identity.name for node_id in signer_ids}, entry.block.epoch
        # A node that was restarted since it signed may have been given another disk.
        nodes = [node for node in self._supervisor.list_honest_nodes() if node.start_epoch < max(1, epoch - 2)]
        signers = [node for node in nodes if node.name in names]
        for node in self._random.sample(signers, min(len(signers), PROBED_SIGNER_COUNT)):
            if (is_served := self.probe_delta(node, entry, "/v1/blobs", LIVE_TIMEOUT_SECONDS)) is not None:
                self._history.append_observation(SignerProbed(self._history.get_time(), node.name, epoch, is_served))

    def is_block_served(self, node: Node, entry: LedgerEntry, timeout_seconds: float) -> bool:
        try:
            with self.connect_node(node) as url:
                view = fetch_json(url, f"/v1/checkpoints/{entry.block.epoch}", CheckpointView, timeout_seconds)
        except ApiError:
            return False
        if not (is_expected := view.hash == hash_block(entry.block).hex()):
            self._record_hash(node, entry.block.epoch, view.hash)
        return is_expected

    def probe_delta(self, node: Node, entry: LedgerEntry, route: str, timeout_seconds: float) -> bool | None:
        """Return whether the node served every part below `route`, or None if it did not answer."""
        max_bytes = self._image.population.genesis.plan.delta_part_bytes
        try:
            with self.connect_node(node) as url:
                for digest in list_part_digests(entry.manifest):
                    chunks = stream_response(url, f"{route}/{digest.hex()}", max_bytes, timeout_seconds)
                    if hash_bytes(b"".join(chunks)) != digest:
                        return False
        except MissingDataError:
            return False
        except ApiError:
            return None
        return True

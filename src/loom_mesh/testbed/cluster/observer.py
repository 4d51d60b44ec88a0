"""Watches one machine's nodes through their HTTP API. While the mesh runs, it makes a few small requests per epoch."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from loom_mesh.api.http_client import ApiError, MissingDataError, fetch_json, stream_response
from loom_mesh.api.status import NodeStatus
from loom_mesh.api.views import CheckpointView
from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.records import LedgerEntry, hash_block, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.testbed.checker.history import EntryFetched, HashReported, HoldingsProbed, SignerProbed
from loom_mesh.testbed.cluster.batch_client import fetch_bodies
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.emulation.processes import open_fork_pool
from loom_mesh.testbed.hosts import create_random

LIVE_TIMEOUT_SECONDS = 2.0
FINAL_TIMEOUT_SECONDS = 60.0
RESTORATION_TIMEOUT_SECONDS = 600.0
PROBED_SIGNER_COUNT = 2
MAX_RESTORING_NODE_COUNT = 64
PROBE_BATCH_EPOCHS = 4
PROBES_PER_CORE = 2  # A probe and its node wait for each other.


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

    def fetch_status(self, node: Node) -> NodeStatus | None:
        try:
            with self.connect_node(node) as url:
                status = fetch_json(url, "/v1/status", NodeStatus, LIVE_TIMEOUT_SECONDS)
        except ApiError:
            return None
        self._record_hash(node, status.finalized_epoch, status.finalized_hash)
        return status

    def probe_holdings(self, required_server_count: int, core_count: int) -> Node | None:
        """Download every epoch from `required_server_count` registered nodes. Return the node that stores the most."""
        registered = {self.state.accounts[node_id].identity.name for node_id in self.state.registry}
        nodes = [node for node in self._supervisor.list_honest_nodes() if node.name in registered]
        nodes.sort(key=lambda node: node.start_epoch)
        missing_counts = dict.fromkeys(range(1, self.state.epoch + 1), required_server_count)
        holdings: list[tuple[list[int], list[int]]] = []
        with open_fork_pool(self, PROBES_PER_CORE * core_count) as submit:
            while remaining_nodes := nodes[len(holdings) :]:
                epochs = [epoch for epoch, count in missing_counts.items() if count]
                batch = remaining_nodes[: max(missing_counts.values(), default=0) or None]
                for future in [submit(Observer._probe_disk, node.slot, epochs) for node in batch]:
                    holdings.append(future.result())
                    missing_counts.update({epoch: max(0, missing_counts[epoch] - 1) for epoch in holdings[-1][0]})
        requests = []
        for _, block_only_epochs in holdings:
            requests.append([epoch for epoch in block_only_epochs if missing_counts[epoch]])
            missing_counts.update({epoch: missing_counts[epoch] - 1 for epoch in requests[-1]})
        # A node limits the time that it spends on restoring. The threads end before the launcher forks again.
        with ThreadPoolExecutor(MAX_RESTORING_NODE_COUNT) as pool:
            restorations = list(pool.map(self._request_restorations, nodes, requests))
        for node, (stored, _), requested, restored in zip(nodes, holdings, requests, restorations, strict=True):
            unrestored_epoch = next(iter(requested[len(restored) :]), None)
            ranges, now = (_build_ranges(stored), _build_ranges(restored)), self._history.get_time()
            self._history.append_observation(HoldingsProbed(now, node.name, *ranges, unrestored_epoch))
        stored_counts = [len(stored) for stored, _ in holdings]
        return nodes[stored_counts.index(max(stored_counts))] if nodes else None

    def _probe_disk(self, slot: int, epochs: list[int]) -> tuple[list[int], list[int]]:
        """Return those of `epochs` whose delta the node on `slot` stores, and those for which it has only a block."""
        self.fetch_status(node := self._supervisor.nodes[slot])
        stored_epochs, block_only_epochs = list[int](), list[int]()
        for start in range(0, len(epochs), PROBE_BATCH_EPOCHS):
            entries = list(map(self.read_entry, batch := epochs[start : start + PROBE_BATCH_EPOCHS]))
            if self._are_all_stored(node, entries):
                stored_epochs += batch
                continue
            for entry in (entry for entry in entries if self._is_block_served(node, entry)):
                is_stored = self._probe_delta(node, entry, "/v1/blobs", FINAL_TIMEOUT_SECONDS)
                (stored_epochs if is_stored else block_only_epochs).append(entry.block.epoch)
        return stored_epochs, block_only_epochs

    def _are_all_stored(self, node: Node, entries: list[LedgerEntry]) -> bool:
        digests = [digest for entry in entries for digest in list_part_digests(entry.manifest)]
        with contextlib.suppress(OSError, msgspec.DecodeError), self.connect_node(node) as url:
            parts = fetch_bodies(url, [f"/v1/blobs/{digest.hex()}" for digest in digests], FINAL_TIMEOUT_SECONDS)
            paths = [f"/v1/checkpoints/{entry.block.epoch}" for entry in entries]
            bodies = fetch_bodies(url, paths, FINAL_TIMEOUT_SECONDS)
            hashes = [msgspec.json.decode(body, type=CheckpointView).hash for body in bodies]
            return list(map(hash_bytes, parts)) == digests and hashes == [hash_block(e.block).hex() for e in entries]
        return False

    def _request_restorations(self, node: Node, epochs: list[int]) -> list[int]:
        """Return those of `epochs` that `node` delivered before its first failure."""

        def is_delivered(epoch: int) -> bool:
            route = f"/v1/checkpoints/{epoch}/parts"
            return bool(self._probe_delta(node, self.read_entry(epoch), route, RESTORATION_TIMEOUT_SECONDS))

        return list(itertools.takewhile(is_delivered, epochs))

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
            if (is_served := self._probe_delta(node, entry, "/v1/blobs", LIVE_TIMEOUT_SECONDS)) is not None:
                self._history.append_observation(SignerProbed(self._history.get_time(), node.name, epoch, is_served))

    def _is_block_served(self, node: Node, entry: LedgerEntry) -> bool:
        try:
            with self.connect_node(node) as url:
                view = fetch_json(url, f"/v1/checkpoints/{entry.block.epoch}", CheckpointView, FINAL_TIMEOUT_SECONDS)
        except ApiError:
            return False
        if not (is_expected := view.hash == hash_block(entry.block).hex()):
            self._record_hash(node, entry.block.epoch, view.hash)
        return is_expected

    def _probe_delta(self, node: Node, entry: LedgerEntry, route: str, timeout_seconds: float) -> bool | None:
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


def _build_ranges(epochs: list[int]) -> tuple[tuple[int, int], ...]:
    runs = (list(run) for _, run in itertools.groupby(enumerate(epochs), key=lambda pair: pair[1] - pair[0]))
    return tuple((run[0][1], run[-1][1]) for run in runs)

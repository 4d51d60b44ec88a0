"""A recent checkpoint and public peers, kept beside the key so that a node without its store finds the mesh again."""

import bisect
import contextlib
import dataclasses
import functools
import itertools
import logging
import math

import msgspec

from loom_mesh.chain.records import Digest, Index, NodeAddress
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Contact
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.node.options import NodeOptions
from loom_mesh.storage.files import write_atomic_file

logger = logging.getLogger(__name__)

MAX_PEER_COUNT = 16
MAX_AGE_SECONDS = 10.0
MAX_SMALL_REGISTRY_SIZE = 256  # A larger one changes in almost every block, and by a small fraction.


class KnownMesh(msgspec.Struct, frozen=True):
    genesis_seed: bytes
    epoch: Index
    block_hash: Digest
    peers: tuple[tuple[Digest, NodeAddress], ...]  # Transport key and address.


class _KnownMeshFile(msgspec.Struct, frozen=True):
    mesh: KnownMesh
    checksum: Digest  # A damaged epoch or hash would make the node reject the true chain.


def read_known_mesh(directory: DataDirectory) -> KnownMesh | None:
    """Return None if the file is missing or damaged, or belongs to another run than the directory's genesis."""
    try:
        contents = msgspec.json.decode(directory.known_mesh_path.read_bytes(), type=_KnownMeshFile)
        if contents != _add_checksum(contents.mesh):
            raise ValueError("checksum mismatch")
    except FileNotFoundError:
        return None
    except (ValueError, msgspec.DecodeError) as error:
        logger.warning("ignoring %s, which is damaged: %s", directory.known_mesh_path, error)
        return None
    return contents.mesh if contents.mesh.genesis_seed == directory.read_genesis_header().seed else None


def _add_checksum(known: KnownMesh) -> _KnownMeshFile:
    return _KnownMeshFile(known, hash_values("known mesh", known))


def add_known_peers(options: NodeOptions, known: KnownMesh | None) -> NodeOptions:
    peers = (*options.bootstrap_peers, *itertools.starmap(Contact, known.peers if known else ()))
    return dataclasses.replace(options, bootstrap_peers=tuple(dict.fromkeys(peers)))


class KnownMeshWriter:
    def __init__(self, directory: DataDirectory, environment: Environment, endpoint: Endpoint) -> None:
        self._path, self._environment, self._endpoint = directory.known_mesh_path, environment, endpoint
        self._known = read_known_mesh(directory)
        self._registry: tuple[int, ...] = ()
        self._write_time = -math.inf

    def record_state(self, state: ChainState) -> None:
        """`state` is stored. The file follows at once if a small registry has changed, and otherwise periodically."""
        now, book = self._environment.clock.time(), self._endpoint.address_book
        has_changed = len(state.registry) <= MAX_SMALL_REGISTRY_SIZE and state.registry != self._registry
        is_due = has_changed or now > self._write_time + MAX_AGE_SECONDS
        if not is_due or state.epoch <= (self._known.epoch if self._known else 0):
            return
        own_key, public_keys = book.key.transport_key, state.peer_table.public_node_keys
        index = bisect.bisect(public_keys, own_key)  # Otherwise all nodes would restart from the same peers.
        keys = (key for key in public_keys[index:] + public_keys[:index] if key != own_key)
        peers = ((key, address) for key in keys if (address := self._endpoint.find_contact_address(key)))
        recent_peers = tuple(itertools.islice(peers, MAX_PEER_COUNT)) or (self._known.peers if self._known else ())
        self._known = KnownMesh(self._environment.rules.genesis.seed, state.epoch, state.block_hash, recent_peers)
        self._registry, self._write_time = state.registry, now
        job = functools.partial(self._write_file, self._known)
        self._environment.jobs.submit_job(JobQueue.STORAGE, job, lambda _: None)

    def _write_file(self, known: KnownMesh) -> None:
        with contextlib.suppress(OSError):  # The previous file stays valid, and the store reports a failing disk.
            write_atomic_file(self._path, msgspec.json.format(msgspec.json.encode(_add_checksum(known))) + b"\n")

"""Check that this machine can take part in a run, and say what to do where it cannot. Exit status 1 on a failure."""

import argparse
import contextlib
import functools
import platform
import statistics
import sys
import timeit
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from loom_mesh import PROTOCOL_VERSION, __version__
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.admission import compute_expiry_epoch
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.records import Identity
from loom_mesh.cli import resources
from loom_mesh.cli.data_copies import read_stored_state, verify_data_copies
from loom_mesh.cli.data_locations import read_data_locations
from loom_mesh.cli.forecast import estimate_run
from loom_mesh.cli.formatting import describe_error, escape_text, format_bytes, format_duration
from loom_mesh.cli.invitation_line import (
    add_invitation_options,
    omit_deleted_inputs,
    read_invitation,
    redeem_invitation,
)
from loom_mesh.cli.node_files import (
    PeerList,
    RunFiles,
    add_node_options,
    check_admission,
    create_node_options,
    list_bootstrap_peers,
    read_run_files,
)
from loom_mesh.cli.options import add_cpu_share_option, add_training_options
from loom_mesh.cli.probes import measure_reachability, poll_peers, probe_own_address, query_invitation, query_tasks
from loom_mesh.cli.run_file import get_planned_speed
from loom_mesh.cli.status import describe_reachability, fetch_status
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.exact.backends import explain_unused_gpu, select_backend
from loom_mesh.filesystem.directories import measure_free_disk_bytes
from loom_mesh.filesystem.permissions import check_access
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task
from loom_mesh.learning.self_test import run_self_test
from loom_mesh.network.interface import Contact, NetworkStatus
from loom_mesh.network.messages import InvitationQuery
from loom_mesh.network.udp import format_address
from loom_mesh.node.addresses import resolve_peer, select_advertised_address, select_listen_address
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import find_genesis_member
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.known_mesh import read_known_mesh
from loom_mesh.node.options import NodeOptions
from loom_mesh.storage.disk import check_store_access

SPEED_TEST_SECONDS = 3.0
MAX_POLLED_PEER_COUNT = 32  # Above the count in known-mesh.json, all of which may have left.


class Finding(NamedTuple):
    level: Literal["ok", "warn", "FAIL", "skip"]
    text: str


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    add_invitation_options(parser)
    add_training_options(parser)
    add_cpu_share_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    has_failed = False
    for name, check in Doctor(arguments).iterate_checks():
        try:
            finding = check()
        except (ValueError, OSError, MemoryError) as error:
            finding = Finding("FAIL", describe_error(error))
        print(escape_text(f"{finding.level:<4}  {name:<9}  {finding.text}"), flush=True)
        has_failed |= finding.level == "FAIL"
    return int(has_failed)


def _describe_finished_run(has_account: bool) -> Finding:
    if has_account:
        return Finding("warn", "the run has finished, so this node only serves its chain")
    return Finding(
        "FAIL", "the run has finished, so it admits nobody; ask the operator whether another run continues it"
    )


class Doctor:
    """Each check runs only if the checks that it depends on have passed."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._directory = DataDirectory(arguments.data_directory.absolute())
        omit_deleted_inputs(arguments, self._directory)
        self._invitation = read_invitation(arguments, self._directory)
        self._device: str | None = None
        self._key: NodeKey | None = None
        self._files: RunFiles | None = None
        self._has_memory = False

    def iterate_checks(self) -> Iterator[tuple[str, Callable[[], Finding]]]:
        yield "self-test", self._check_self_test
        yield "key", self._check_key
        yield "access", self._check_access
        yield "version", self._check_version
        if (files := self._files) is None:
            return
        if self._key:
            yield "admission", functools.partial(self._check_admission, files, self._key)
        yield "disk", functools.partial(self._check_disk, files.genesis)
        yield "data", functools.partial(self._check_data, files.genesis)
        yield "memory", functools.partial(self._check_memory, files.genesis)
        if self._device and self._has_memory:
            yield "speed", functools.partial(self._check_speed, files)
        if self._key:
            yield "port", functools.partial(self._check_port, files, self._key)
        yield "peers", functools.partial(self._check_peers, files)

    def _check_self_test(self) -> Finding:
        backend = select_backend(self._arguments.device)
        run_self_test(backend)
        self._device = backend.name
        text = f"device {backend.name} computes the reference bits"
        explanation = self._arguments.device == "auto" and explain_unused_gpu()
        return Finding("warn", f"{text}, but {explanation}") if explanation else Finding("ok", text)

    def _check_data(self, genesis: Genesis) -> Finding:
        results = verify_data_copies(genesis, self._directory, self._list_data_locations())
        if not results:
            return Finding("ok", "there is no local copy to verify")
        if unverified := [str(path) for path, is_verified in results.items() if not is_verified]:
            return Finding(
                "warn", f"cannot verify {', '.join(unverified)}: it is none of the data that this node knows of"
            )
        return Finding("ok", f"all training data in {' and '.join(map(str, results))} is intact")

    def _check_key(self) -> Finding:
        path = self._directory.key_path
        self._key = NodeKey(read_key_file(path))
        if sys.platform != "win32":
            return Finding("ok", f"{path} is intact and private")
        if path.resolve().is_relative_to(Path.home()):
            return Finding("ok", f"{path} is intact, and inherits the access rights of your user profile")
        return Finding(
            "warn", f"{path} is intact, but outside your user profile, so other users may be able to read it"
        )

    def _check_access(self) -> Finding:
        directory = self._directory
        if not directory.path.is_dir():
            return Finding("skip", f"{directory.path} is not a directory")
        check_access([directory.path, directory.lock_path, directory.runtime_info_path, directory.event_log_path])
        check_access([directory.mirror_cache_path, *directory.mirror_cache_path.glob("*")])
        check_store_access(directory.store_path)
        return Finding("ok", f"this user may write to {directory.path} and its store")

    def _check_version(self) -> Finding:
        version = f"loom {__version__} on Python {platform.python_version()}"
        self._files = read_run_files(self._arguments, self._directory)
        if self._invitation and self._key:
            self._files = redeem_invitation(self._invitation, self._key, self._files)
        if self._files is None:
            return Finding(
                "skip", f"{version}; pass --invitation, --ticket or --genesis to check this machine against a run"
            )
        genesis = self._files.genesis
        return Finding("ok", f"{version} supports protocol version {PROTOCOL_VERSION} of run {genesis.config.name!r}")

    def _check_admission(self, files: RunFiles, key: NodeKey) -> Finding:
        check_admission(files, key)
        if (state := read_stored_state(files.genesis, self._directory)).is_banned_key(key.public_key):
            return Finding("FAIL", "this key is banned; ask the run's operator")
        if state.is_finished:
            return _describe_finished_run(state.has_public_key(key.public_key))
        ticket = files.ticket
        invitation, admission = (ticket.invitation, ticket.admission) if ticket else (None, b"")
        query = InvitationQuery(invitation, key.public_key, key.transport_key, admission)
        if not ticket or state.epoch or read_known_mesh(self._directory):
            report = query_invitation(files.genesis, self._list_polled_peers(files), query)
            if report and report.is_run_finished:
                return _describe_finished_run(report.has_account)
            if report and not (report.has_account or report.is_admitted):  # The node may have stopped before that.
                return Finding("FAIL", "peers say that this key is banned or not admitted; ask the run's operator")
            return Finding("ok", f"the {'ticket' if ticket else 'genesis'} admits this key")
        name = "invitation" if invitation else "ticket"
        identity = Identity(key.public_key, key.transport_key, "")
        expiry_epoch = compute_expiry_epoch(files.genesis, identity, invitation) if invitation else 0
        text = f"the invitation is valid until epoch {expiry_epoch}" if invitation else "the ticket is valid"
        peers = [*self._list_peers(files), *map(Contact._make, files.genesis.founder_addresses.items())]
        epochs = poll_peers(files.genesis, list(dict.fromkeys(peers))[:MAX_POLLED_PEER_COUNT])
        if invitation and not epochs:
            return Finding("warn", f"{text}, but no peer has reported the current epoch")
        report = query_invitation(files.genesis, [peer for peer in peers if peer.transport_key in epochs], query)
        if report and report.is_run_finished:
            return _describe_finished_run(report.has_account)
        if report and report.has_account:
            return Finding("ok", f"this key has already joined, and needs no {name}")
        if invitation and (epoch := statistics.median_high(epochs.values())) > expiry_epoch:
            return Finding(
                "FAIL",
                f"the invitation expired after epoch {expiry_epoch}, and the run is at epoch {epoch}; "
                "unless this key has already joined, ask the operator for a new one",
            )
        if not report:
            return Finding("ok", f"{text}, unless it is revoked{' or another key has used it' * bool(invitation)}")
        if report.is_admitted:
            return Finding("ok", text)
        cause = "another key has used it" if report.is_used else "the run or its admission key has changed"
        return Finding(
            "FAIL", f"this key is banned, the {name} was revoked, or {cause}; ask the operator for a new one"
        )

    def _check_disk(self, genesis: Genesis) -> Finding:
        store_path, stored_bytes = self._directory.store_path, 0
        for file in store_path.rglob("*"):
            with contextlib.suppress(FileNotFoundError):  # A running node renames and deletes files.
                stored_bytes += file.stat().st_size
        usable_bytes = measure_free_disk_bytes(store_path) + stored_bytes
        final_epoch = read_stored_state(genesis, self._directory).controls.final_epoch  # The operator can change it.
        epoch_count = final_epoch or resources.get_epoch_count(genesis.config)
        required_bytes = resources.estimate_disk_bytes(genesis.config, genesis.plan, epoch_count)
        text = f"{format_bytes(usable_bytes)} usable, {format_bytes(required_bytes)} needed for {epoch_count:,} epochs"
        if usable_bytes >= required_bytes:
            return Finding("ok", text)
        can_start = usable_bytes >= resources.estimate_disk_bytes(genesis.config, genesis.plan, 0)
        return Finding("warn" if can_start else "FAIL", f"{text}; free some space or select another --data-directory")

    def _check_memory(self, genesis: Genesis) -> Finding:
        self._has_memory, text = resources.check_memory(genesis, self._device or "cpu")
        if self._has_memory:
            return Finding("ok", text)
        if self._is_node_running():
            return Finding("skip", f"{text}; stop the running node to check without its share")
        return Finding("FAIL", f"{text}; {resources.MEMORY_REMEDY}")

    def _check_speed(self, files: RunFiles) -> Finding:
        """Compare with the tasks that peers report, or else with those of the stored state or the genesis."""
        genesis, config = files.genesis, files.genesis.config
        cpu_share = NodeOptions(self._directory.path, cpu_share=self._arguments.cpu_share).cpu_share
        state = read_stored_state(genesis, self._directory)
        settings, task_seconds = state.assignments[-1].settings, state.assignments[-1].task_seconds
        sequence_count, source = settings.sequence_count, "the planned tasks"
        forecast = estimate_run(config, genesis.plan, get_planned_speed(config))
        epoch_seconds = task_seconds or get_pace_seconds(state) or forecast.epoch_seconds
        if report := query_tasks(genesis, self._list_polled_peers(files)):
            sequence_count, epoch_seconds, source = report.sequence_count, report.epoch_milliseconds / 1000, "the run"
        seconds = self._measure_task_seconds(config, settings, sequence_count) / cpu_share
        token_count = sequence_count * config.model.sequence_length
        text = (
            f"{token_count / seconds:,.0f} tokens/s, against {token_count / epoch_seconds:,.0f} of {source}: "
            f"a task takes {format_duration(seconds)} here, and an epoch {format_duration(epoch_seconds)}"
        )
        if seconds <= epoch_seconds:
            return Finding("ok", f"{text}; fast enough to earn credit")
        remedy = "raise --cpu-share" if cpu_share < 1 else "use a GPU or a faster CPU"
        if not (report or state.epoch):
            adaptation = f"{'tasks' if task_seconds else 'epochs'} will follow most members' speed"
            return Finding("warn", f"{text}; {adaptation}, and slower ones earn little credit")
        return Finding("warn", f"{text}; too slow to earn most of the credit, so {remedy}")

    def _measure_task_seconds(self, config: RunConfig, settings: EpochSettings, sequence_count: int) -> float:
        """Extrapolate from smaller tasks. Sketching costs the same for every size."""
        learner = create_learner(config, self._list_data_locations(), self._arguments.device, self._arguments.threads)
        base = learner.create_initial_checkpoint()

        def measure_task(size: int) -> float:
            task = Task(
                1, 0, b"speed test", msgspec.structs.replace(settings, sequence_count=size, task_sizes=(), data=None)
            )
            # The first run of a size may also compile kernels.
            return min(timeit.repeat(lambda: learner.compute_update(base, task, None), number=1, repeat=2))

        size = 1
        seconds = fixed_seconds = measure_task(size)
        while size < sequence_count and seconds < 2 * fixed_seconds + SPEED_TEST_SECONDS / 4:
            size = min(4 * size, sequence_count)
            seconds = measure_task(size)
        return seconds + (seconds - fixed_seconds) / max(1, size - 1) * (sequence_count - size)

    def _check_port(self, files: RunFiles, key: NodeKey) -> Finding:
        genesis, options = files.genesis, create_node_options(self._arguments, self._directory, key)
        member = find_genesis_member(genesis, key)
        genesis_address = member.address if member else None
        listen_address = select_listen_address(options, genesis_address)
        address = select_advertised_address(options, genesis_address, listen_address)
        network = NetworkStatus()
        if self._is_node_running():
            with contextlib.suppress(ValueError, OSError):  # Its API may be disabled.
                network = fetch_status(None, self._directory).network
        else:
            network = measure_reachability(genesis, self._list_peers(files), listen_address, address)
        if network.ipv4 != "untested":
            text = "; ".join([describe_reachability(network), *network.warnings])
            return Finding("warn" if network.warnings else "ok", text)
        if address is None:
            return Finding("ok", "outbound-only until peers test it: no open port is needed")
        if self._is_node_running():
            is_reachable = bool(poll_peers(genesis, [Contact(key.transport_key, address)]))
        else:
            is_reachable = probe_own_address(listen_address, address)
        remote_check = f"`loom doctor --peer {key.transport_key.hex()}@{format_address(address)}` on another machine"
        if is_reachable:
            return Finding("ok", f"reachable from this machine; to test firewalls too, run {remote_check}")
        return Finding(
            "warn",
            f"no datagram to {format_address(address)} arrived; forward it to UDP port {listen_address[1]} of this "
            f"machine, or use --outbound-only. Some routers forward only outside traffic: run {remote_check}",
        )

    def _check_peers(self, files: RunFiles) -> Finding:
        """Every peer that is named with --peer must answer. Of the other ones, one is enough to join."""
        named_count = len(set(self._arguments.peer))
        if not (peers := self._list_polled_peers(files)):
            return Finding("skip", "no other node has an address")
        epochs = poll_peers(files.genesis, peers)
        silent = [format_address(peer.address) for peer in peers if peer.transport_key not in epochs]
        if epochs and not (named_count and silent):
            return Finding("ok", f"{len(epochs)} of {len(peers)} answered, at epoch {max(epochs.values())}")
        return Finding(
            "FAIL" if named_count or files.ticket else "warn",  # Genesis members check before the run has started.
            f"no answer from {', '.join(silent)}; check that they are running this run and that UDP is not blocked",
        )

    def _list_polled_peers(self, files: RunFiles) -> list[Contact]:
        """Return the peers of --peer, or without that option all known ones."""
        peers = self._list_peers(files)
        if named_count := len(set(self._arguments.peer)):
            return peers[:named_count]
        peers += map(Contact._make, files.genesis.founder_addresses.items())
        own_key = self._key and self._key.transport_key
        return [peer for peer in dict.fromkeys(peers) if peer.transport_key != own_key][:MAX_POLLED_PEER_COUNT]

    def _list_peers(self, files: RunFiles) -> list[Contact]:
        """Return the peers of --peer, then those of the node's latest run, then the ticket's."""
        if known := read_known_mesh(self._directory):
            files = files._replace(peers=PeerList((*known.peers, *files.peers.entries)))
        return list(map(resolve_peer, list_bootstrap_peers(files, self._arguments.peer)))

    def _is_node_running(self) -> bool:
        info = self._directory.read_runtime_info()
        return info is not None and self._directory.is_locked()

    def _list_data_locations(self) -> list[str] | None:
        locations: list[str] | None = self._arguments.training_data
        return locations or read_data_locations(self._directory)

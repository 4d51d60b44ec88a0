"""Reads and writes the membership log."""

from msgspec.structs import replace

from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.machine import MembershipLog
from loom_mesh.membership.proofs import list_needed_epochs
from loom_mesh.node.result_record import read_reserved_results
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive

MEMBERSHIP_LOG_KEY = "membership_log"


def read_membership_log(archive: Archive) -> MembershipLog:
    log = archive.read_value(MEMBERSHIP_LOG_KEY, MembershipLog) or MembershipLog()
    return replace(log, results=read_reserved_results(archive) | log.results)


def _get_result_key(epoch: int) -> str:
    return f"result/{epoch}"


def read_retired_results(local: LocalState, run_id: bytes, archive: Archive) -> dict[int, TaskResult]:
    """Return the results of the retired run `run_id`, with those of this node's open tasks that its log dropped."""
    open_epochs = list_needed_epochs(local.state, local.key.public_key, run_id)
    results = {epoch: archive.read_value(_get_result_key(epoch), TaskResult) for epoch in open_epochs}
    return {epoch: result for epoch, result in results.items() if result} | read_membership_log(archive).results


class MembershipStore:
    def __init__(self, writer: StoreWriter, log: MembershipLog) -> None:
        self._writer, self._results = writer, log.results

    def write_log(self, log: MembershipLog) -> None:
        """A dropped result gets its own record, because a migration can discard the block that has credited it."""
        dropped = {_get_result_key(epoch): item for epoch, item in self._results.items() if epoch not in log.results}
        self._results = log.results
        self._writer.write_values({MEMBERSHIP_LOG_KEY: log, **dropped})

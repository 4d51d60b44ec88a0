"""Decides when the node asks to be registered, and with which profile."""

import functools

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.state import ChainState
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.membership.registration import must_await_history
from loom_mesh.node.environment import JobQueue
from loom_mesh.node.services import Services
from loom_mesh.node.uplink_declaration import UplinkDeclaration
from loom_mesh.sync.catch_up.ledger import MAX_REGISTRATION_LAG_EPOCHS
from loom_mesh.sync.recency.recency import MAX_BASE_LAG_EPOCHS


class Registrar:
    def __init__(self, services: Services) -> None:
        self._services, self._membership, self._votes = services, services.membership, services.votes
        declared_rate = services.create_initial_profile().uplink_bytes_per_second
        self._uplink = UplinkDeclaration(declared_rate or services.local.plan.uplink_bytes_per_second)
        self._is_checking_data = False
        self._data_error: str | None = None

    def get_data_error(self) -> str | None:
        """Return why the training data prevents a registration."""
        return None if self._services.is_voter() else self._data_error

    def check_training_data(self, tip: Tip) -> None:
        """A snapshot brings even a node that can apply no block to the latest epoch, where its join can halt a run."""

        def read_batches() -> None:
            try:
                self._services.environment.learner.prefetch_batches(tip.checkpoint, tip.state.assignments[0].settings)
            except (DataError, DataUnavailableError) as error:
                self._data_error = str(error)
                raise

        def end_check(_: None) -> None:
            self._is_checking_data, self._data_error = False, None

        if not (self._is_checking_data or tip.state.is_finished):
            self._is_checking_data = True  # The job runs again until it has read the batches that blocks need.
            self._services.outbox.submit_job(JobQueue.DATA, read_batches, end_check)

    def handle_downloaded_entries(self) -> None:
        services, ledger = self._services, self._services.ledger
        is_latest = services.poller.has_majority_claim() and ledger.reported_epoch <= ledger.state.epoch
        if is_latest and ledger.state.epoch <= services.tip.state.epoch + MAX_REGISTRATION_LAG_EPOCHS:
            self.submit_registration(ledger.state)
        self.submit_catch_up_presence()

    def submit_registration(self, state: ChainState) -> None:
        services, membership = self._services, self._membership
        if reachability := services.transport.get_reachability():
            membership.update_profile(reachability=reachability)
        if rate := self._uplink.select_new_rate(services.transport.uplink_bytes_per_second, state.epoch):
            membership.update_profile(uplink_bytes_per_second=rate)
        membership.update_profile(lacks_history=(lacks_history := services.sync.lacks_ledger_share()))
        services.consensus.is_abstaining = services.reporter.is_awaiting_history = (
            lacks_history and not self._votes.has_log() and must_await_history(state, services.local.node_id)
        )
        if self._is_checking_data and not services.is_voter():
            return
        is_voter = services.is_voter() and self._votes.has_log()
        if is_voter or services.ledger.tip_epoch >= max(0, state.epoch - MAX_BASE_LAG_EPOCHS):
            self._votes.call_with_stored_nonce(functools.partial(membership.submit_registration, state))

    def submit_catch_up_presence(self) -> None:
        services, ledger = self._services, self._services.ledger
        if services.poller.has_majority_claim() and services.is_voter() and self._votes.has_log():
            state, nonce = ledger.state, self._votes.get_recovery_nonce() or b""
            self._membership.submit_catch_up_presence(state, max(state.epoch, ledger.reported_epoch), nonce)

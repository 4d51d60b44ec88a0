"""Proves tasks whose credit is still open: those of retired runs, of a finished run, and of removed keys."""

from loom_mesh.chain.inherited_credit import InheritedCredit, has_inherited_tasks
from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.chain.records import LateProof, Operation, hash_public_key
from loom_mesh.membership.joint_proofs import END_EPOCH, JointProofs
from loom_mesh.membership.late_proofs import LateCreditChanged, LateProofExchange
from loom_mesh.membership.leaver import HandOverProofs
from loom_mesh.membership.proofs import ResultsByRun, iterate_late_proofs
from loom_mesh.membership.removed_proofs import ForwardedProofs, RemovedKeyProver
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import LateProofReport, ProofDeposit
from loom_mesh.node.deposit_exchange import DepositExchange
from loom_mesh.node.membership_store import read_retired_results
from loom_mesh.node.services import Services
from loom_mesh.storage.archive import LATE_PROOFS_KEY, Archive
from loom_mesh.stored_runs.interface import get_store

DEPOSIT_DELAY_EPOCHS = 16  # After the end of a run. The owners that still have their stores prove first.


class LateCredit:
    def __init__(self, services: Services) -> None:
        self._services, readers = services, services.environment.retired_archives
        # Results and late proofs have the same records in every version that has them.
        archives = {run_id: Archive(services.local.rules, get_store(reader)) for run_id, reader in readers.items()}
        self._retired_results = {
            run_id: read_retired_results(services.local, run_id, archive) for run_id, archive in archives.items()
        }
        # The node that migrated a run may have lacked some proofs.
        self._forwarded = ForwardedProofs(
            proof for item in archives.values() for proof in item.find_late_proofs() or ()
        )
        self._store_inherited_proofs()
        self._removed_key_prover = RemovedKeyProver(services.outbox)
        self._deposits = DepositExchange(services, archives.values())
        is_early = services.tip.state.epoch < END_EPOCH and has_inherited_tasks(services.tip.state)
        self._joint = JointProofs(services.outbox, services.local.rules.create_initial_state()) if is_early else None
        self._exchange: LateProofExchange | None = None  # Once the run has finished.
        services.effects.subscribe(LateCreditChanged, lambda effect: services.reporter.record_credit(effect.state))
        services.effects.subscribe(HandOverProofs, self._hand_over_proofs)

    def select_proofs(self) -> list[Operation]:
        """Return the proofs that the next block should hold."""
        state, public_key = self._services.tip.state, self._services.local.key.public_key
        membership = self._services.membership
        membership.deposited_proofs = deposited = self._deposits.handle_epoch()
        if self._joint and self._joint.is_active(state):
            deposited += self._joint.handle_epoch(self._services.local, self._retired_results)
            if not membership.is_leaving:
                return [*deposited]
        own_proofs = iterate_late_proofs(state, public_key, self._get_results())
        return [*self._forwarded.select_proofs(state), *deposited, *own_proofs]

    def handle_finished_run(self, is_live: bool) -> None:
        """Unless this node has just seen the run end, its peers may have proofs that it lacks."""
        services, stored = self._services, self._services.archive.find_late_proofs()
        self._exchange = LateProofExchange(services.outbox, services.local, services.transport.list_contacts)
        if stored is None or not is_live:
            self._exchange.require_comparison(has_lost_proofs=stored is None)
        self._exchange.start([*(stored or ()), *self._forwarded.proofs], self._get_results())
        services.outbox.call_later(DEPOSIT_DELAY_EPOCHS * services.local.timing.epoch_seconds, self._add_deposits)

    @property
    def awaits_proofs(self) -> bool:
        return self._exchange.is_comparing if self._exchange else self._services.tip.state.is_finished

    def handle_result(self) -> None:
        """A slow node's last task can outlast the run."""
        if self._exchange:
            self._exchange.prove_results(self._get_results())

    def handle_deposit(self, sender: int, deposit: ProofDeposit) -> None:
        key_hash = deposit.key_hash or self._services.tip.state.get_key_hash(sender)
        proof = LateProof(key_hash, deposit.epoch, deposit.group, b"", deposit.signature)
        if deposit.key_hash or not (self._joint and self._joint.add_proof(self._services.local, proof)):
            self._deposits.add_proof(sender, proof)

    def handle_refusal(self, peer: Peer) -> None:
        self._removed_key_prover.handle_refusal(self._services.local, peer, self._get_results())

    def handle_report(self, peer: Peer, report: LateProofReport) -> None:
        if self._exchange:
            self._exchange.handle_report(peer, report)

    def handle_removed_key_report(self, _: Peer, report: LateProofReport) -> None:
        if not self._forwarded.try_count_report(self._services.outbox.time()):
            return
        if self._exchange:
            self._exchange.add_proofs(report.proofs)
        else:
            self._forwarded.add_proofs(self._services.tip.state, report.proofs)

    def _store_inherited_proofs(self) -> None:
        """The credit that this node has reported for an ended run stays in its totals until blocks hold it."""
        services, stored = self._services, self._services.archive.find_late_proofs() or []
        if not (self._forwarded.proofs and has_inherited_tasks(services.tip.state)):
            return
        if len(proofs := list(dict.fromkeys([*stored, *self._forwarded.proofs]))) > len(stored):
            services.writer.write_values({LATE_PROOFS_KEY: proofs})
        key_hash = hash_public_key(services.local.key.public_key)
        if groups := {row.group for row, _ in iterate_owned_tasks(services.tip.state, key_hash)}:
            own_proofs = (proof for proof in proofs if proof.group in groups)  # With their witnesses.
            services.reporter.inherited_credit = InheritedCredit(services.local.rules, own_proofs)

    def _add_deposits(self) -> None:
        """No block of a finished run shows who has lost its store."""
        if self._exchange:
            self._exchange.add_proofs(sorted(self._deposits.list_proofs(), key=lambda proof: -proof.epoch))

    def _hand_over_proofs(self, effect: HandOverProofs) -> None:
        self._add_deposits()
        if self._exchange:
            self._exchange.start_handover(effect.on_done)
        else:
            effect.on_done()

    def _get_results(self) -> ResultsByRun:
        return self._retired_results | {self._services.local.run_id: self._services.membership.results}

"""Sends this node's proofs to their holders, and stores the proofs that it holds for others."""

from collections.abc import Iterable

from loom_mesh.chain.records import LateProof, hash_public_key
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.proof_deposits import HOLDER_COUNT, Deposit, ProofDeposits
from loom_mesh.membership.proofs import create_late_proof
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import ProofDeposit
from loom_mesh.node.services import Services
from loom_mesh.node.trainer import TaskFinished
from loom_mesh.storage.archive import Archive

DEPOSITS_KEY = "proof_deposits"
MAX_SILENT_EPOCHS = 2  # Of a holder.
PRUNING_INTERVAL_EPOCHS = 4
TRANSFERS_PER_EPOCH = 8


class DepositExchange:
    def __init__(self, services: Services, retired_archives: Iterable[Archive]) -> None:
        self._services = services
        stored = (item.read_value(DEPOSITS_KEY, list[Deposit]) or [] for item in (*retired_archives, services.archive))
        self._deposits = ProofDeposits(deposit for deposits in stored for deposit in deposits)
        self._receivers: dict[LateProof, Peer] = {}  # Of the proofs that this leaver has passed on.
        self._leaving_peers: set[Peer] = set()
        services.effects.subscribe(TaskFinished, self._deposit_proof)

    def list_proofs(self) -> list[LateProof]:
        return [deposit.proof for deposit in self._deposits.list_deposits()]

    def add_proof(self, sender: int, proof: LateProof) -> None:
        """Only a leaver sends the proof of another key. Another leaver returns it, so that both choose anew."""
        state, peer = self._services.tip.state, self._services.local.get_peer(sender)
        self._deposits.add_proof(state, sender, proof)
        self._store_deposits()
        is_transfer = proof.key_hash != state.get_key_hash(sender)
        if is_transfer and self._services.membership.is_leaving and peer not in self._leaving_peers:
            self._leaving_peers.add(peer)
            self._receivers = {item: receiver for item, receiver in self._receivers.items() if receiver != peer}
            self._send_transfer(peer, proof)
            self._transfer_proofs()

    def handle_epoch(self) -> list[LateProof]:
        """Return the proofs that this node must submit."""
        state = self._services.tip.state
        if state.epoch % PRUNING_INTERVAL_EPOCHS == 0:
            self._deposits.drop_settled_proofs(state)
            self._store_deposits()
        if self._services.membership.is_leaving:
            self._transfer_proofs()
        return self._deposits.select_due_proofs(state)

    def _store_deposits(self) -> None:
        self._services.writer.defer_values({DEPOSITS_KEY: self._deposits.list_deposits()})

    def _list_holders(self) -> list[Peer]:
        """Their paths are open. Parents in the exchange come first, since every node has about as many children."""
        services, local = self._services, self._services.local
        peers = list(
            dict.fromkeys([*map(local.get_peer, services.exchange.list_neighbors()), *services.poller.neighbors])
        )
        max_seconds = MAX_SILENT_EPOCHS * local.timing.epoch_seconds
        peers.sort(key=lambda peer: services.transport.get_silent_seconds(peer.transport_key) > max_seconds)
        return peers

    def _deposit_proof(self, task: TaskFinished) -> None:
        """A refused deposit goes to the other holder."""
        if not (holders := self._list_holders()[:HOLDER_COUNT]):
            return
        key_hash, outbox = hash_public_key(self._services.local.key.public_key), self._services.outbox
        proof = create_late_proof(key_hash, task.epoch, TaskResult(task.group, task.update.change_hash))
        message = ProofDeposit(proof.epoch, proof.group, proof.signature)
        holder, substitute = (holders[(task.epoch + offset) % len(holders)] for offset in (0, 1))

        def send_to_substitute(_: Peer) -> None:
            outbox.send_to_peer(substitute, message, TrafficAccount.MEMBERSHIP, Priority.GOSSIP)

        outbox.send_to_peer(holder, message, TrafficAccount.MEMBERSHIP, Priority.GOSSIP, on_refused=send_to_substitute)

    def _transfer_proofs(self) -> None:
        state = self._services.tip.state
        members = (peer for peer in self._list_holders() if state.find_node_id(peer.transport_key) in state.registry)
        if holder := next((peer for peer in members if peer not in self._leaving_peers), None):
            proofs = self._deposits.select_proofs_of_absent_owners(state)
            for proof in [item for item in proofs if item not in self._receivers][:TRANSFERS_PER_EPOCH]:
                self._receivers[proof] = holder
                self._send_transfer(holder, proof)

    def _send_transfer(self, peer: Peer, proof: LateProof) -> None:
        self._services.outbox.send_to_peer(
            peer,
            ProofDeposit(proof.epoch, proof.group, proof.signature, proof.key_hash),
            TrafficAccount.MEMBERSHIP,
            Priority.GOSSIP,
            on_refused=lambda _: self._receivers.pop(proof, None),
        )

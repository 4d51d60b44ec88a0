"""Builds a chain block by block, with access to every node's key."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.chain.joins import create_join
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import (
    COMMITMENT_BYTES,
    Aggregate,
    Attendance,
    Block,
    Certificate,
    Departure,
    Identity,
    Kind,
    LedgerEntry,
    Presence,
    Profile,
    SliceEntry,
    Topic,
    hash_block,
)
from loom_mesh.chain.signing import build_operation_message, build_vote_message
from loom_mesh.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme


class ChainBuilder:
    def __init__(self, node_count=16, **mesh_settings):
        self.scheme = LinearScheme()
        self.admission_key = self.create_key("admission")
        self.keys = [self.create_key(index) for index in range(node_count)]
        members = [create_member(key, f"node{i}", ("127.0.0.1", 1000 + i)) for i, key in enumerate(self.keys)]
        config = RunConfig(mesh=MeshConfig(**mesh_settings))
        self.genesis = create_genesis(config, self.admission_key.public_key, members, b"seed", self.scheme)
        self.rules = ChainRules(self.genesis, self.scheme)
        self.state = self.rules.create_initial_state()

    def create_key(self, name):
        return NodeKey(hash_values("test key", name), self.scheme)

    def sign_vote(self, node_id, topic, digest):
        return self.keys[node_id].sign_message(build_vote_message(self.genesis.run_id, topic, digest))

    def sign_operation(self, operation, key=None):
        key = key or self.keys[operation.node_id]
        return replace(operation, signature=key.sign_message(build_operation_message(self.genesis.run_id, operation)))

    def create_certificate(self, topic, digest, committee, signers, task_id=b""):
        signature = self.scheme.combine_signatures(
            [self.sign_vote(node_id, topic, digest + task_id) for node_id in signers]
        )
        return Certificate(topic, digest, Aggregate(encode_mask(build_mask(map(committee.index, signers))), signature))

    def create_join(self, name, admission_key=None, invitation=None):
        key, run_id = self.create_key(name), self.genesis.run_id
        identity = Identity(key.public_key, key.transport_key, str(name))
        ticket = create_ticket(run_id, admission_key or self.admission_key, identity, 0, run_id)
        if invitation:
            proof = invitation.sign_identity(run_id, identity)
            ticket = replace(ticket, admission=invitation.admission, invitation=proof)
        return self.create_ticket_join(key, ticket, str(name))

    def create_ticket_join(self, key, ticket, name=""):
        return create_join(self.genesis.run_id, key, name, ticket, self.state.epoch, Profile())

    def create_presence(self, node_id, **profile):
        return self.sign_operation(Presence(node_id, self.state.epoch, b"", Profile(**profile)))

    def create_departure(self, *node_ids):
        assignment = self.state.assignments[-1]
        topic = Topic(Kind.LEAVE, assignment.epoch)
        return Departure(assignment.epoch, self.create_certificate(topic, b"", assignment.registry, node_ids).aggregate)

    def create_attendance(self, absent, epoch=None):
        assignment = self.state.find_assignment(epoch or self.state.epoch)
        topic, present = Topic(Kind.HEARTBEAT, assignment.epoch), set(assignment.registry) - set(absent)
        return Attendance(assignment.epoch, self.create_certificate(topic, b"", assignment.registry, present).aggregate)

    def get_change_hash(self, epoch, group):
        return hash_values("change", epoch, group)

    def create_commitment(self, epoch, group):
        return self.get_change_hash(epoch, group)[:COMMITMENT_BYTES]

    def create_entry(self, body=(), signer_count=None, is_empty=False, omitted_groups=(), view=0):
        state, epoch = self.state, self.state.epoch + 1
        groups = [group for group in range(state.assignments[0].era.group_count) if group not in omitted_groups]
        bitmap = encode_mask(build_mask(groups))
        manifest = (
            SliceEntry(0, bytes(32), bitmap, tuple((group, self.create_commitment(epoch, group)) for group in groups)),
        )
        if is_empty:
            bitmap, manifest = b"", ()
        beacon = self.keys[state.assignments[0].get_leader(view)].sign_message(
            build_beacon_message(self.genesis.run_id, epoch)
        )
        block = Block(
            epoch,
            view,
            state.block_hash,
            beacon,
            hash_body(body),
            bitmap,
            hash_manifest(manifest),
            bytes(32),
            state.state_root,
            state.history_root,
        )
        topic, signers = Topic(Kind.COMMIT, epoch), state.registry[:signer_count]
        certificate = self.create_certificate(topic, hash_block(block), state.registry, signers)
        return LedgerEntry(block, certificate, body, manifest)

    def append_block(self, *operations, **options):
        entry = self.create_entry(operations, **options)
        self.rules.verify_entry(self.state, entry)
        self.state = self.rules.apply_entry(self.state, entry)
        return self.state

    def is_accepted(self, operation):
        return StateEditor(self.genesis, self.scheme, self.state).apply_operation(operation)


@pytest.fixture
def create_chain():
    return ChainBuilder


@pytest.fixture
def chain():
    return ChainBuilder()

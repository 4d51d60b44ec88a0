"""Measures what one ledger entry of a 1.3B run costs a node, and what one skip of any length costs a client.

The entries are synthetic, with real signatures: all receipts, an attendance in every second block, and churn.
"""

import argparse
import random
import statistics
import time
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from loom_mesh.audit.light_client import LightClient
from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.credit import get_period_topic, sign_receipt
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.chain.joins import create_join
from loom_mesh.chain.light_client import decode_parent_state
from loom_mesh.chain.records import (
    COMMITMENT_BYTES,
    Aggregate,
    Attendance,
    Block,
    Certificate,
    Identity,
    Kind,
    LedgerEntry,
    Presence,
    Profile,
    Receipt,
    SliceEntry,
    Tally,
    Topic,
    hash_block,
)
from loom_mesh.chain.signing import build_operation_message, build_vote_message
from loom_mesh.chain.state import Account
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey, derive_update_key
from loom_mesh.crypto.mountain_range import encode_new_nodes
from loom_mesh.crypto.signatures import BLS, decode_public_key
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.sync.compression import compress_blob

WARMUP_EPOCHS = 4  # Until the decoded public keys are cached.
NEW_KEY_SHARE = 0.2  # A bare quorum then still includes over half of the trusted keys, as one skip requires.


class SyntheticChain:
    def __init__(self, node_count, account_count):
        self.random, self.admission_key = random.Random(0), NodeKey(hash_values("admission"))
        self.keys = {index: NodeKey(hash_values("node", index)) for index in range(node_count)}
        members = [create_member(key, f"node{index}", ("192.0.2.1", 7470)) for index, key in self.keys.items()]
        config = RunConfig(model=MODEL_PRESETS["1.3b"])
        self.genesis = create_genesis(config, self.admission_key.public_key, members, b"seed")
        self.rules = ChainRules(self.genesis)
        state, draw = self.rules.create_initial_state(), self.random.randbytes
        departed = tuple(Account(Identity(draw(96), draw(32), ""), 0) for _ in range(account_count - node_count))
        self.state = replace(state, accounts=state.accounts + departed, credits=(0,) * (node_count + len(departed)))

    def sign_operation(self, operation, sign):
        return replace(operation, signature=sign(build_operation_message(self.genesis.run_id, operation)))

    def aggregate_votes(self, topic, digest, committee, signer_count):
        indices = self.random.sample(range(len(committee)), signer_count)
        message = build_vote_message(self.genesis.run_id, topic, digest)
        signatures = [self.keys[committee[index]].sign_message(message) for index in indices]
        return Aggregate(encode_mask(build_mask(indices)), BLS.combine_signatures(signatures))

    def iterate_operations(self, join_count, presence_count):
        state, epoch = self.state, self.state.epoch
        for node_id in range(len(state.accounts), len(state.accounts) + join_count):
            key = self.keys[node_id] = NodeKey(hash_values("node", node_id))
            identity = Identity(key.public_key, key.transport_key, f"node{node_id}")
            ticket = create_ticket(self.genesis.run_id, self.admission_key, identity, 0, self.genesis.run_id)
            yield create_join(self.genesis.run_id, key, identity.name, ticket, epoch, Profile())
        for node_id in self.random.sample(state.registry, presence_count):
            yield self.sign_operation(Presence(node_id, epoch, b""), self.keys[node_id].sign_message)
        for period in (period for period in state.credit_periods if period.claim_epoch == epoch):
            key = derive_update_key(secret := hash_values("period", epoch, period.group))
            attestation = self.aggregate_votes(get_period_topic(period), key, period.attesters, period.threshold)
            tally = Tally(encode_mask(2 ** len(period.members) - 1))
            receipt = Receipt(period.last_epoch, period.group, tally, b"", attestation)
            yield sign_receipt(self.genesis.run_id, receipt, secret)
        for assignment in (merged.assignment for merged in state.recent[-1:]):
            topic, registry = Topic(Kind.HEARTBEAT, epoch), assignment.registry
            yield Attendance(epoch, self.aggregate_votes(topic, b"", registry, len(registry) * 9 // 10))

    def create_entry(self, body):
        state, epoch, plan, draw = self.state, self.state.epoch + 1, self.genesis.plan, self.random.randbytes
        groups = encode_mask(2**plan.group_count - 1)
        slice_count = plan.exchange.topology.slice_count
        commitments = tuple((group, draw(COMMITMENT_BYTES)) for group in range(plan.group_count))
        manifest = tuple(
            SliceEntry(index, draw(32), groups, commitments[index::slice_count]) for index in range(slice_count)
        )
        block = Block(
            epoch,
            0,
            state.block_hash,
            draw(48),
            hash_body(body),
            groups,
            hash_manifest(manifest),
            draw(32),
            state.state_root,
            state.history_root,
        )
        topic, digest = Topic(Kind.COMMIT, epoch), hash_block(block)
        aggregate = self.aggregate_votes(topic, digest, state.registry, compute_quorum(len(state.registry)))
        return LedgerEntry(block, Certificate(topic, digest, aggregate), body, manifest)


def measure_light_client(chain, new_key_count):
    """Return the bytes and seconds to go from a trusted checkpoint to a block whose registry has many new keys."""
    entries, states, byte_counts, history_nodes = {}, {}, [], []
    for is_target in (False, True):
        state = chain.state
        if is_target:
            accounts = list(state.accounts)
            for node_id in state.registry[:new_key_count]:
                key = chain.keys[node_id] = NodeKey(hash_values("new node", node_id))
                join = create_join(chain.genesis.run_id, key, f"node{node_id}", None, 0, Profile())
                accounts[node_id] = Account(join.identity, 0, possession_proof=join.signature)
            chain.state = replace(state, accounts=tuple(accounts))
            while chain.state.epoch < state.epoch + 100:
                block = replace(entries[state.epoch + 1].block, epoch=chain.state.epoch + 1)
                history_nodes += encode_new_nodes(chain.state.history_peaks, block.epoch, hash_block(block))
                chain.state = chain.rules.apply_entry(chain.state, replace(entries[state.epoch + 1], block=block))
        entries[chain.state.epoch + 1] = chain.create_entry(())
        states[chain.state.epoch + 1] = chain.state.encode_fields()

    def read_parent_state(block):
        byte_counts.append(len(states[block.epoch]) + len(msgspec.msgpack.encode(entries[block.epoch])))
        return decode_parent_state(block, states[block.epoch])

    trusted_checkpoint = min(entries), hash_block(entries[min(entries)].block)
    last_leaf = chain.state.history_peaks, max(entries), hash_block(entries[max(entries)].block)
    source = SimpleNamespace(
        rules=chain.rules,
        read_entry=entries.get,
        read_parent_state=read_parent_state,
        read_history_path=lambda _: history_nodes + encode_new_nodes(*last_leaf),
        trusted_checkpoint=trusted_checkpoint,
    )
    decode_public_key.cache_clear()
    start_time = time.process_time()
    LightClient(source).read_epoch(max(entries))
    return sum(byte_counts), time.process_time() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=4000)
    parser.add_argument("--account-count", type=int, default=20_000, help="including departed identities")
    parser.add_argument("--join-count", type=int, default=1, help="per block")
    parser.add_argument("--presence-count", type=int, default=66, help="per block")
    parser.add_argument("--epoch-count", type=int, default=10)
    arguments = parser.parse_args()
    chain, samples = SyntheticChain(arguments.node_count, arguments.account_count), []
    for _ in range(WARMUP_EPOCHS + arguments.epoch_count):
        body = tuple(chain.iterate_operations(arguments.join_count, arguments.presence_count))
        encoded, start_time = msgspec.msgpack.encode(chain.create_entry(body)), time.process_time()
        entry = msgspec.msgpack.decode(encoded, type=LedgerEntry)
        chain.rules.verify_entry(chain.state, entry)
        chain.state = chain.rules.apply_entry(chain.state, entry)
        chain.state.find_node_id(bytes(32))  # A node looks itself up in each state.
        samples.append((time.process_time() - start_time, len(compress_blob(encoded))))
    seconds, byte_count = map(statistics.fmean, zip(*samples[WARMUP_EPOCHS:], strict=True))
    plan = chain.genesis.plan
    print(
        f"{byte_count / 1e3:.1f} kB and {1e3 * seconds:.0f} ms of CPU time per entry; "
        f"a delta has {plan.exchange.delta_bytes / 1e6:.1f} MB"
    )
    byte_count, seconds = measure_light_client(chain, int(NEW_KEY_SHARE * arguments.node_count))
    print(
        f"light client, {NEW_KEY_SHARE:.0%} new keys since its checkpoint: {byte_count / 1e6:.1f} MB, {seconds:.1f} s"
    )


if __name__ == "__main__":
    main()

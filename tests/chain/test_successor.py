import random
from collections import defaultdict

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.checkpoints import create_commitment, create_commitment_salt
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis, create_member
from loom_mesh.chain.open_credit import list_owned_epochs
from loom_mesh.chain.planner import create_plan
from loom_mesh.chain.records import (
    KEY_HASH_BYTES,
    PARTNER_TAG_BYTES,
    Authority,
    ChangeTraining,
    LateProof,
    RemoveKey,
    Steering,
    hash_public_key,
)
from loom_mesh.chain.result_proofs import derive_partner_tag
from loom_mesh.chain.state import ChainState, decode_state
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.schnorr import RECOVERABLE_SIGNATURE_BYTES
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.hyperparameters import compute_rate_share, has_shared_batch
from loom_mesh.learning.interface import Update
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.proofs import create_late_proof, iterate_late_proofs
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.migration.successor import derive_successor, replace_config

EQUAL_FIELDS = {"authority", "controls", "steering_count", "merged_token_count", "is_finished", "used_invitations"}
CONVERTED_FIELDS = {"accounts", "expired_accounts", "banned", "credits", "credit_periods", "pending_steering"}
CONVERTED_FIELDS |= {"open_tasks"}
RESET_FIELDS = {
    "it has ended only the old run": {"upgrade"},
    "the successor is a new chain": {"epoch", "block_hash", "history_peaks", "beacon", "tree_seeds"},
    "its founders are a new registry": {
        "registry",
        "removal_epochs",
        "candidates",
        "roster_changes",
        "retained_leavers",
    },
    "all nodes restart": {
        "missed_heartbeats",
        "attendance_epoch",
        "attendance_leaders",
        "uncounted_leaders",
        "failed_leaders",
    },
    "roles are drawn again": {"assignments", "next_era", "next_leader", "omitting_leaders", "merger_miss_counts"},
    "they name epochs that only the old run stores": {"recent", "audits", "restore_points", "proved_tasks"},
    "evidence is valid only in its run": {"past_task_ids", "past_eras"},
    "inherited tasks never expire": {"expiry_delay_epochs"},
    "running nodes declare them again": {"pace_declarations", "task_feedback"},
}


def migrate_chain(chain, keys=None):
    keys = keys or chain.keys
    members = [create_member(key, "founder", ("127.0.0.1", 1000 + index)) for index, key in enumerate(keys)]
    chain.genesis = derive_successor(inherit_current_run(chain.genesis, chain.state), members, scheme=chain.scheme)
    chain.keys, chain.rules = list(keys), ChainRules(chain.genesis, chain.scheme)
    chain.state = chain.rules.create_initial_state()


def use_provable_commitments(chain):
    chain.create_commitment = lambda *task: create_commitment(
        Update(chain.get_change_hash(*task), (), None, create_commitment_salt(*task))
    )


def steer_chain(chain, change, epoch=0, key=None):
    steering = Steering(chain.state.steering_count + 1, epoch, change)
    signature = (key or chain.admission_key).sign_message(build_steering_message(chain.genesis.run_id, steering))
    return replace(steering, signatures=((0, signature),))


def test_every_field_of_the_state_is_inherited_or_reset_for_a_reason(create_chain):
    assert set(ChainState.__struct_fields__) == EQUAL_FIELDS.union(CONVERTED_FIELDS, *RESET_FIELDS.values())
    chain = create_chain()
    keys = tuple(key.public_key for key in chain.keys[:3])
    chain.append_block(steer_chain(chain, ChangeTraining(5, 0.5, 90, True, data=DataConfig(seed=7))))
    old_state = chain.append_block(steer_chain(chain, Authority(keys[0], keys, 2)))
    old_state = chain.state = replace(old_state, is_finished=True)
    migrate_chain(chain)
    for name in EQUAL_FIELDS:
        assert getattr(chain.state, name) == getattr(old_state, name), name
    assert decode_state(chain.state.encode_fields()).trained_epoch_count == 2
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(chain.genesis), type=Genesis).run_id == chain.genesis.run_id


def test_banned_key_cannot_found_a_successor(chain):
    chain.append_block(steer_chain(chain, RemoveKey(hash_public_key(chain.keys[0].public_key))))
    with pytest.raises(ValueError, match="is banned"):
        migrate_chain(chain)


def test_migration_credits_no_task_without_a_proof(create_chain):
    chain = create_chain(4, group_count=1)
    for _ in range(10):
        chain.append_block()
    chain.state = replace(chain.state, open_tasks=())
    migrate_chain(chain)
    assert chain.state.credits == (0, 0, 0, 0)


def test_config_replaces_only_the_steered_values_whose_settings_it_changes(create_chain):
    chain = create_chain(final_epoch=50)
    chain.append_block(steer_chain(chain, ChangeTraining(5, 0.5, 90, data=DataConfig(seed=7))))
    inheritance, config = inherit_current_run(chain.genesis, chain.state), chain.genesis.config
    assert replace_config(inheritance, replace(config, name="renamed")).state == inheritance.state
    changed = replace(config, data=DataConfig(seed=8), mesh=replace(config.mesh, final_epoch=70))
    controls = replace_config(inheritance, changed).state.controls[-1]
    assert controls == replace(chain.state.controls, data=None, final_epoch=70)


def test_steered_data_moves_with_the_location_of_the_config(chain):
    old_data = DataConfig("shards", "http://127.0.0.1/old", "a" * 64)
    steered_data, other_data = replace(old_data, content_hash="b" * 64), replace(old_data, location="other")
    for data, epoch in [(steered_data, 0), (old_data, 50), (other_data, 60)]:
        chain.append_block(steer_chain(chain, ChangeTraining(data=data), epoch))
    inheritance = inherit_current_run(chain.genesis, chain.state)
    inheritance = inheritance._replace(config=replace(inheritance.config, data=old_data))
    state = replace_config(inheritance, replace(inheritance.config, data=replace(old_data, location="new"))).state
    assert state.controls[-1].data == replace(chain.state.controls.data, location="new")
    assert [item.change.data.location for item in state.pending_steering] == ["new", "other"]


class RunModel:
    """A run without migrations, in which a node is credited for every task that it is assigned."""

    def __init__(self, chain):
        self.epoch = self.task_count = self.sequence_index = 0
        self.depth, self.steering_key = chain.genesis.config.mesh.pipeline_depth, chain.admission_key
        self.controls = dict.fromkeys(range(1, self.depth + 1), chain.state.controls)  # By epoch.
        self.accounts = {hash_public_key(key.public_key): (0, False) for key in chain.keys}
        self.schedule, self.results = [], defaultdict(dict)

    def append_block(self, chain, operations):
        self.epoch += 1
        assignment, controls, config = chain.state.assignments[0], self.controls[self.epoch], chain.genesis.config
        assert (assignment.controls, assignment.has_task) == (controls, not controls.is_paused)
        if assignment.has_task:
            self.task_count += 1
            result = TaskResult(0, chain.get_change_hash(assignment.epoch, 0))
            self.results[chain.genesis.run_id][assignment.epoch] = result
            plain_settings = replace(assignment.settings, epoch_offset=0)
            share = compute_rate_share(config.model, config.training, assignment.settings, assignment.epoch)
            assert share == compute_rate_share(config.model, config.training, plain_settings, self.task_count)
            assert assignment.first_sequence_index == self.sequence_index
            self.sequence_index += max(1, controls.sequence_count - 2 * has_shared_batch(self.task_count))
            for node_id in assignment.groups[0]:
                credit, is_banned = self.accounts[key_hash := hash_public_key(chain.keys[node_id].public_key)]
                self.accounts[key_hash] = credit + (not is_banned), is_banned
        chain.append_block(*operations, is_empty=not assignment.has_task)
        self._activate_changes()

    def _activate_changes(self):
        controls, schedule, self.schedule = self.controls[self.epoch + self.depth - 1], self.schedule, []
        old_key = self.steering_key
        for epoch, change, key in schedule:
            if epoch > self.epoch + self.depth * isinstance(change, ChangeTraining):
                self.schedule.append((epoch, change, key))
            elif isinstance(change, ChangeTraining):
                values = msgspec.structs.asdict(change)
                controls = replace(controls, **{name: value for name, value in values.items() if value is not None})
            elif isinstance(change, RemoveKey):
                self.accounts[change.key_hash] = self.accounts[change.key_hash][0], True
            else:
                self.steering_key = key
        self.controls[self.epoch + self.depth] = controls
        self.schedule = self.schedule if self.steering_key is old_key else []

    def compare_state(self, chain):
        assert chain.state.authority.steering_keys == (self.steering_key.public_key,)
        assert chain.state.controls == self.controls[self.epoch + self.depth]
        assert [item.change for item in chain.state.pending_steering] == [change for _, change, _ in self.schedule]
        inheritance = inherit_current_run(chain.genesis, chain.state)
        archive = inheritance.state.open_tasks or ()  # Their owners have yet to prove these tasks.
        counts = {key: sum(len(list_owned_epochs(tasks, key)) for tasks in archive) for key in self.accounts}
        assert {
            item.key_hash: (item.credit + counts[item.key_hash], item.is_banned)
            for item in inheritance.predecessor.accounts
        } == self.accounts
        assert inheritance.predecessor.accounts == tuple(list_all_accounts(chain.state))  # None is credited unproven.

    def compare_proved_credit(self, chain, keys):
        """Prove the open tasks of every key after a migration."""
        proofs = [proof for key in keys for proof in iterate_late_proofs(chain.state, key.public_key, self.results)]
        state, _ = chain.rules.apply_late_proofs(chain.state, proofs)
        assert {item.key_hash: (item.credit, item.is_banned) for item in list_all_accounts(state)} == self.accounts
        chain.state = state


def draw_change(generator, keys, new_key):
    changes = [
        ChangeTraining(is_paused=generator.random() < 0.4),
        ChangeTraining(is_paused=generator.random() < 0.4),
        ChangeTraining(generator.randint(1, 99), generator.uniform(0.1, 2), generator.randint(200, 300)),
        ChangeTraining(data=DataConfig(seed=generator.randint(1, 99))),
        RemoveKey(hash_public_key(generator.choice(keys[:3]).public_key)),
        Authority(new_key.public_key, (new_key.public_key,), 1),
    ]
    return generator.choice(changes)


@pytest.mark.parametrize("seed", range(20))
def test_random_steering_churn_and_migrations_follow_the_model(create_chain, seed):
    generator = random.Random(seed)
    chain = create_chain(10, group_count=1, final_epoch=200, pipeline_depth=generator.randint(1, 3))
    use_provable_commitments(chain)
    model, keys = RunModel(chain), list(chain.keys)
    for step in range(120):
        action, state, operations = generator.choice(["steer", "steer", "leave", "return", "wait"]), chain.state, []
        banned_hashes = {account.key_hash for account in list_all_accounts(state) if account.is_banned}
        admitted = [key for key in keys if hash_public_key(key.public_key) not in banned_hashes]
        if state.epoch == 15 or generator.random() < 0.1:  # Without receipts, the periods expire soon after.
            migrate_chain(chain, generator.sample(admitted, generator.randint(4, len(admitted))))
            model.compare_proved_credit(chain, keys)
        else:
            if action == "steer":
                new_key, delay = chain.create_key(f"holder{step}"), generator.choice([0, generator.randint(1, 20)])
                change = draw_change(generator, keys, new_key)
                operations.append(steer_chain(chain, change, state.epoch + delay, model.steering_key))
                model.schedule.append((model.epoch + delay, change, new_key))
            elif action == "leave":
                operations.append(chain.create_departure(generator.choice(state.registry)))
            elif action == "return" and (key := generator.choice(admitted)) in chain.keys:
                operations.append(chain.create_presence(chain.keys.index(key)))
            elif action == "return":
                operations.append(chain.create_ticket_join(key, None))
                assert chain.is_accepted(operations[0])
                chain.keys.append(key)
            model.append_block(chain, operations)
        model.compare_state(chain)


def test_payload_that_no_longer_fits_becomes_an_upper_bound(create_chain):
    chain = create_chain()
    inheritance = inherit_current_run(chain.genesis, chain.state)
    payload_bytes = chain.genesis.plan.traffic_cap_bytes
    config = replace(inheritance.config, mesh=replace(inheritance.config.mesh, payload_bytes=payload_bytes))
    inheritance, members = inheritance._replace(config=config), chain.genesis.members
    genesis = derive_successor(inheritance, members, scheme=chain.scheme)
    assert (genesis.config.mesh.payload_bytes, genesis.config.mesh.max_payload_bytes) == (None, payload_bytes)
    assert genesis.plan.windows.find_fullest().total_bytes <= genesis.plan.usable_traffic_bytes
    with pytest.raises(ValueError, match=r"raise mesh\.traffic_fraction"):
        derive_successor(inheritance, members, keeps_group_count=True, scheme=chain.scheme)


def test_proofs_after_a_migration_of_4000_members_fit_the_blocks_of_an_ordinary_credit_delay():
    """Each of 64 groups has two rows, and a tenth of the members prove their tasks separately."""
    proof = LateProof(bytes(KEY_HASH_BYTES), 1000, 63, b"", bytes(RECOVERABLE_SIGNATURE_BYTES))
    proofs = [replace(proof, partners=bytes(63 * PARTNER_TAG_BYTES))] * 128 + [proof] * 400
    assert len(msgspec.msgpack.encode(proofs)) <= 39 * create_plan(RunConfig(), 4000).body_bytes


def test_joint_proof_credits_the_listed_owners_of_an_inherited_row_once(chain):
    use_provable_commitments(chain)
    for _ in range(3):
        chain.append_block()
    author, partner, unlisted, *_ = chain.state.assignments[0].groups[0]
    key_hashes = [chain.state.get_key_hash(node_id) for node_id in (author, partner, unlisted)]
    row = next(row for row in chain.state.open_tasks if row.group == 0)
    tag, unlisted_tag = (derive_partner_tag(row, 3, key_hash) for key_hash in key_hashes[1:])
    proof = create_late_proof(key_hashes[0], 3, TaskResult(0, chain.get_change_hash(3, 0)), b"", 2 * tag)
    assert chain.rules.apply_bodies(chain.state, [(proof,)]).credits[partner] == 0
    migrate_chain(chain)
    assert not chain.is_accepted(replace(proof, partners=unlisted_tag))
    credits = chain.append_block(proof, proof).credits
    assert (credits[author], credits[partner], sum(credits)) == (3, 3, 6) and not chain.is_accepted(proof)

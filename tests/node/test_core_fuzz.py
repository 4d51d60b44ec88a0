"""No bytes from a peer may raise an exception or grow a node's memory without bound."""

import collections
import functools
import gc
import random
import types
import typing

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import Record
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import decode_message
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.mutation import mutate_message
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

list_fields = functools.cache(msgspec.structs.fields)


@pytest.mark.parametrize(
    "payload",
    [
        b"",
        b"\x90",
        b"\x91\x63",
        b"\x91" * 100_000,
        b"\x92\x08" * 50_000,
        b"\xdd\xff\xff\xff\xff",
        b"\x94\x0a\0\0\xdd\x7f\xff\xff\xff",
    ],
    ids=["empty", "no tag", "unknown tag", "nested arrays", "nested messages", "long message", "long entry list"],
)
def test_decoder_rejects_degenerate_payloads(payload):
    assert decode_message(payload) is None


def splice_records(record, donors, generator):
    """Replace one field with a value of its type from `donors`, so that valid signatures appear in a wrong context."""
    field = generator.choice(list_fields(type(record)) or [None])
    if field is None:
        return record
    value = getattr(record, field.name)
    if isinstance(value, Record) and generator.random() < 0.5:
        return replace(record, **{field.name: splice_records(value, donors, generator)})
    field_types = (field.type, *typing.get_args(field.type))
    values = [donor for donor in donors if type(donor) in field_types]
    values += [getattr(donor, field.name) for donor in donors if hasattr(donor, field.name)]
    return replace(record, **{field.name: generator.choice(values or [value])})


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_handlers_survive_mutations_of_all_traffic(seed):
    generator, fuzzed_types, donors = random.Random(seed), set(), collections.deque(maxlen=30)
    config = create_small_config(
        {"audit_fraction": 1.0, "audit_run_epochs": 1},
        seed=seed,
        hostile_fraction=0.1,
        adversary=AdversaryConfig(("forge", "equivocate", "accuse_falsely"), start_epoch=3),
        faults=(Fault(15, "join"),),
    )
    simulation = Simulation(config)
    hostile = next(host for host in simulation.hosts if host.adversary)
    senders = [Peer(hostile.settings.key.transport_key), Peer(bytes(range(32)))]

    def deliver_mutations(message):
        fuzzed_types.add(type(message).__name__)
        donors.append(message)
        splices = [splice_records(generator.choice(donors), donors, generator) for _ in range(3)]
        for payload in [*map(msgspec.msgpack.encode, splices), *(mutate_message(message, generator) for _ in range(3))]:
            core = generator.choice(simulation.hosts).process.core
            core.handle_message(senders[generator.random() < 0.1], payload)

    def schedule_mutations(message_type, message, byte_count):
        if message:
            hostile.process.clock.call_later(generator.choice((0, 0, 5)), lambda: deliver_mutations(message))

    for host in generator.sample(simulation.hosts, 8):
        host.process.endpoint.on_datagram_sent = schedule_mutations
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    for host in simulation.hosts:  # Without a template, each leader sends a proposal.
        host.process.core.consensus.publish_template = lambda epoch, body_digest: None
    last_epoch = simulation.monitor.latest_state.epoch + 4
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(last_epoch))
    assert {
        "BlockTemplate",
        "Certificate",
        "Contribution",
        "Proposal",
        "Chunk",
        "ChunkLease",
        "ResultVote",
        "OperationPush",
        "PollReply",
    } <= fuzzed_types
    assert simulation.monitor.records.violations == []


def count_reachable_objects(root, boundary):
    seen, stack = set(map(id, boundary)), [root]
    while stack:
        item = stack.pop()
        if id(item) not in seen and not isinstance(item, type | types.ModuleType):
            seen.add(id(item))
            stack += (item.__closure__ or ()) if isinstance(item, types.FunctionType) else gc.get_referents(item)
    return len(seen)


@pytest.mark.slow
def test_memory_of_the_core_levels_off():
    simulation = Simulation(
        create_small_config({"audit_fraction": 0.2, "audit_run_epochs": 1}, node_count=5, loss_fraction=0.02)
    )
    cores, object_counts = [host.process.core for host in simulation.hosts], []
    for epoch in range(24, 121, 8):
        assert simulation.run_to_epoch(epoch)
        boundary = [value for core in cores for value in vars(core._runner._environment).values()]
        boundary += vars(simulation.rules).values()
        # A node's count depends on its current roles, so the largest one is compared.
        object_counts.append(max(count_reachable_objects(core, boundary) for core in cores))
    assert min(object_counts[-4:]) < 1.1 * max(object_counts[:4])

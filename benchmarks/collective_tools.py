"""Times the commands of an operator and an observer, process start included, on a large synthetic run.

    python -m benchmarks.collective_tools DIRECTORY

The first call stores the run in DIRECTORY. In each epoch a random member leaves, an invited key joins, and 80% of the
registry signs. The blocks merge no update. Another process serves the chain through a node's API.
"""

import argparse
import asyncio
import multiprocessing
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.commands import LOOM, time_command
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.server import serve_api
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.admission import Ticket, create_invitation
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.checkpoints import Tip, apply_manifest
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.chain.joins import create_join
from loom_mesh.chain.records import (
    Aggregate,
    Block,
    Certificate,
    Departure,
    Identity,
    Kind,
    LedgerEntry,
    Profile,
    Topic,
    hash_block,
)
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.cli.files import write_json
from loom_mesh.cli.invitation_line import InvitationLine
from loom_mesh.cli.node_files import PeerList
from loom_mesh.cli.recruiting.invitation_file import append_records, create_record
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS, GROUP_ORDER, BlsScheme
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import create_key_file
from loom_mesh.node.options import NodeOptions
from loom_mesh.observer.runtime import create_follower
from loom_mesh.storage.archive import Archive

SIGNER_SHARE = 0.8
CLIENT_PROGRAM = """
import sys
from loom_mesh.api.client import MeshClient
checkpoint = (int(sys.argv[4].split(":")[0]), sys.argv[4].split(":")[1]) if sys.argv[3:] else None
client = MeshClient(sys.argv[1], sys.argv[2], checkpoint)
client.fetch_status(), client.fetch_credits(), client.fetch_weights()
"""


class UncheckedScheme(BlsScheme):
    def verify_signature(self, public_keys, message, signature):
        return True

    verify_aggregate = verify_signature


class SyntheticRun:
    def __init__(self, path, member_count):
        self.random, self.records = random.Random(0), []
        self.admission_key = NodeKey(secret := hash_values("admission"))
        keys = [NodeKey(hash_values("founder", index)) for index in range(member_count)]
        self.secrets = {key.public_key: int.from_bytes(key._signing_secret) % (GROUP_ORDER - 1) + 1 for key in keys}
        members = [create_member(key, f"node{index}", ("192.0.2.1", 1 + index)) for index, key in enumerate(keys)]
        config = RunConfig(mesh=MeshConfig(traffic_fraction=0.5, uplink_bits_per_second=1e6))
        self.genesis = create_genesis(config, self.admission_key.public_key, members, b"seed")
        for genesis_path in (path / "genesis.json", path / "node" / "genesis.json"):
            write_json(genesis_path, self.genesis)
        create_key_file(path / "admission.key", secret)
        self.archive = Archive(ChainRules(self.genesis, UncheckedScheme()), DataDirectory(path / "node").open_store())
        self.state = self.archive.rules.create_initial_state()

    def aggregate_votes(self, topic, digest, committee, indices):
        """The sum of the secrets gives the sum of the signatures."""
        total = sum(self.secrets[self.state.accounts[committee[index]].identity.public_key] for index in indices)
        message = build_vote_message(self.genesis.run_id, topic, digest)
        return Aggregate(
            encode_mask(build_mask(indices)), BLS.sign_message((total % GROUP_ORDER - 1).to_bytes(32), message)
        )

    def create_body(self):
        run_id, epoch, assignment = self.genesis.run_id, self.state.epoch, self.state.assignments[0]
        key = NodeKey(hash_values("newcomer", epoch))
        self.secrets[key.public_key] = int.from_bytes(key._signing_secret) % (GROUP_ORDER - 1) + 1
        invitation = create_invitation(run_id, self.admission_key, hash_values("invitation", epoch), epoch + 100_000)
        line = InvitationLine(run_id, invitation, self.admission_key.public_key, 0, run_id, PeerList(), "")
        self.records.append(create_record(line, f"person {epoch}"))
        identity = Identity(key.public_key, key.transport_key, f"newcomer{epoch}")
        proof = invitation.sign_identity(run_id, identity)
        ticket = Ticket(run_id, key.public_key, invitation.admission, 0, run_id, invitation=proof)
        join = create_join(run_id, key, identity.name, ticket, epoch, Profile())
        leaver = self.random.randrange(len(assignment.registry))
        aggregate = self.aggregate_votes(Topic(Kind.LEAVE, assignment.epoch), b"", assignment.registry, [leaver])
        return join, Departure(assignment.epoch, aggregate)

    def append_epoch(self, weights_root):
        parent, body = self.state, self.create_body()
        roots = hash_manifest(()), weights_root, parent.state_root, parent.history_root
        block = Block(parent.epoch + 1, 0, parent.block_hash, self.random.randbytes(48), hash_body(body), b"", *roots)
        topic, size = Topic(Kind.COMMIT, block.epoch), len(parent.registry)
        signers = self.random.sample(range(size), int(SIGNER_SHARE * size))
        aggregate = self.aggregate_votes(topic, hash_block(block), parent.registry, signers)
        entry = LedgerEntry(block, Certificate(topic, hash_block(block), aggregate), body, ())
        self.state = self.archive.rules.apply_entry(parent, entry)
        self.archive.write_values(*self.archive.encode_entry(parent, entry, self.state))


def store_run(path, member_count, epoch_count):
    """Only the epochs from the last snapshot on have weights."""
    run = SyntheticRun(path, member_count)
    learner, snapshot_epoch = create_learner(run.genesis.config), epoch_count - epoch_count % 32
    while run.state.epoch < snapshot_epoch - 1:
        run.append_epoch(bytes(32))
    checkpoint = Checkpoint(run.state.epoch, learner.create_initial_checkpoint().tensors)
    while run.state.epoch < epoch_count:
        checkpoint = apply_manifest(learner, Tip(run.state, checkpoint), (), {})
        run.append_epoch(run.archive.rules.hash_checkpoint(learner, checkpoint))
        if run.state.epoch == snapshot_epoch:
            run.archive.replace_snapshot(learner, Tip(run.state, checkpoint))
    append_records(path / "invitations.json", run.records)
    (path / "people.csv").write_text("\n".join(["label", *(f"volunteer {index}" for index in range(member_count))]))


def serve_run(path, port, connection):
    """An observer without a source stands in for the node."""
    directory = DataDirectory(path / "node")
    archive = Archive(ChainRules(genesis := read_genesis(directory)), directory.open_store())
    learner = create_learner(genesis.config)
    node = create_follower(archive, learner, ["http://unused.invalid"], None, NodeOptions(directory.path))
    status = replace(node.get_status(), is_caught_up=True)
    node.get_status = lambda: status
    trusted = archive.read_entry(max(1, status.finalized_epoch - 100))

    async def serve_requests():
        async with serve_api(Monitor(node, learner), ("127.0.0.1", port)) as address:
            checkpoint = f"{trusted.block.epoch}:{hash_block(trusted.block).hex()}"
            connection.send((f"http://127.0.0.1:{address[1]}", status.run_id, checkpoint))
            await asyncio.Event().wait()

    asyncio.run(serve_requests())


def time_observer(arguments):
    """Return the time until its first confirmed epoch."""
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        command = [*LOOM, "node", "--no-api", "--loss-interval", "0", "--data-directory", directory, *arguments]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert any("observing, without" in line for line in process.stderr)
            seconds = time.monotonic() - start_time
            process.terminate()
    return seconds


def time_client(arguments):
    start_time = time.monotonic()
    subprocess.run([sys.executable, "-c", CLIENT_PROGRAM, *arguments], check=True)
    return time.monotonic() - start_time


def list_timers(path, url, run_id, trust_options):
    def create_timer(command):
        return lambda: time_command([*command.split(), *trust_options], path)[0]

    def time_invitations():
        records = (path / "invitations.json").read_bytes()
        try:
            return create_timer(f"invite --labels people.csv --source {url} --genesis-url {url}")()
        finally:
            (path / "invitations.json").write_bytes(records)

    return {
        "invite": time_invitations,
        "invitations": create_timer(f"invitations {url}"),
        "credits": create_timer(f"credits {url} --labels"),
        "eval": create_timer(f"eval {url} --files people.csv"),
        "observer": lambda: time_observer(["--observe", url, "--run-id", run_id, *trust_options]),
        "client": lambda: time_client([url, run_id, *trust_options]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--member-count", type=int, default=4000)
    parser.add_argument("--epoch-count", type=int, default=10_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--only", nargs="+", metavar="NAME", help="the commands to time")
    arguments = parser.parse_args()
    if not (path := arguments.directory.absolute()).exists():
        store_run(path, arguments.member_count, arguments.epoch_count)
    receiver, sender = multiprocessing.Pipe()
    multiprocessing.get_context("spawn").Process(
        target=serve_run, args=(path, arguments.port, sender), daemon=True
    ).start()
    url, run_id, checkpoint = receiver.recv()
    for label, options in (("a recent checkpoint", ["--trusted-checkpoint", checkpoint]), ("the genesis", [])):
        for name, timer in list_timers(path, url, run_id, options).items():
            if name in (arguments.only or [name]):
                samples = " ".join(f"{timer():6.1f}" for _ in range(arguments.repeat_count))
                print(f"{name:<12} from {label:<20} {samples} s", flush=True)


if __name__ == "__main__":
    main()

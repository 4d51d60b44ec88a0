import contextlib
import dataclasses
import mmap
import socket
import sys

import numpy as np
import pytest

from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.errors import ChainError
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task, TaskCancelledError, WeightedSlice
from loom_mesh.testbed.cluster.sharing.cache import Outcome
from loom_mesh.testbed.cluster.sharing.files import ArrayFiles
from loom_mesh.testbed.cluster.sharing.framing import encode_frame
from loom_mesh.testbed.cluster.sharing.learner import SharingLearner
from loom_mesh.testbed.cluster.sharing.queries import DeltaQuery, TaskQuery, encode_task
from loom_mesh.testbed.cluster.sharing.service import ResultService
from loom_mesh.testbed.cluster.sharing.signatures import SharedScheme
from loom_mesh.testbed.simulator.modelled_learner import HashLearner

pytestmark = pytest.mark.skipif(sys.platform == "win32", reason="the test bed forks")

LEARNER = HashLearner(1000)
CHUNK_BYTES = 256
BASE = LEARNER.create_initial_checkpoint()
SETTINGS = EpochSettings(1, 1, 100, 100, 100, 1, 1.0, None)


@pytest.fixture
def hosts(reserve_port):
    return [("127.0.0.1", reserve_port()) for _ in range(3)]


@pytest.fixture
def services(tmp_path, hosts):
    """Group 0 has its homes on machines 0 and 1."""
    with contextlib.ExitStack() as stack:
        services = []
        for index, host in enumerate(hosts):
            with socket.create_server(host) as listener:
                services.append(
                    ResultService(LEARNER, CHUNK_BYTES, tmp_path / str(index), 1, 1, hosts, index, listener)
                )
            stack.callback(services[-1].close)
        yield services


def connect_learner(service, has_base=True):
    learner = SharingLearner(LEARNER, service, 1)
    if has_base:
        learner.deserialize_checkpoint(LEARNER.serialize_checkpoint(BASE))
    return learner


def run_tasks(learner, epochs, seed=b"seed", update=None):
    for epoch in epochs:
        update = learner.compute_update(BASE, Task(epoch, 0, seed, SETTINGS), update and update.residual)
    return update


def test_checkpoint_is_reused_only_for_equal_inputs(services, tmp_path):
    for payload in (b"first", b"first", b"second"):
        arguments = BASE, SETTINGS, ((WeightedSlice(payload, 1),),)
        learner = connect_learner(services[0])
        actual, expected = learner.apply_delta(*arguments), LEARNER.apply_delta(*arguments)
        assert learner.hash_checkpoint(actual) == compute_weights_root(LEARNER, expected, CHUNK_BYTES)
        assert list(LEARNER.serialize_checkpoint(actual)) == list(LEARNER.serialize_checkpoint(expected))
    assert len(list((tmp_path / "0" / "checkpoints").iterdir())) == 3


def test_update_is_reused_only_for_an_equal_residual(services):
    def compute_second_update(learner, first_seed):
        return run_tasks(learner, [2], update=run_tasks(learner, [1], first_seed)).slices

    for seed in (b"first", b"first", b"second"):
        assert compute_second_update(connect_learner(services[0]), seed) == compute_second_update(LEARNER, seed)
    assert services[0].outcome_counts[Outcome.COMPUTED] == 4


@pytest.mark.parametrize(("failed_count", "expected_counts"), [(0, [0, 5, 0]), (1, [0, 5, 0]), (2, [5, 3, 2])])
def test_machine_computes_a_task_only_if_both_homes_have_failed(services, failed_count, expected_counts):
    *_, learner = map(connect_learner, services)
    update = run_tasks(learner, [1, 2, 3])
    for service in services[:failed_count]:
        service.close()
    assert run_tasks(learner, [4, 5], update=update).slices == run_tasks(LEARNER, range(1, 6)).slices
    assert list(services[2].outcome_counts) == expected_counts


def test_task_is_cancelled_while_the_homes_lack_its_base(services):
    answers = iter([False, False, True])
    with pytest.raises(TaskCancelledError):
        connect_learner(services[2]).compute_update(BASE, Task(1, 0, b"", SETTINGS, lambda: next(answers)), None)


def test_evicted_residual_is_recomputed(services, tmp_path):
    update = run_tasks(learner := connect_learner(services[0]), [1, 2])
    for path in (tmp_path / "0" / "residuals").iterdir():
        path.unlink()
    assert run_tasks(learner, [3], update=update).slices == run_tasks(LEARNER, [1, 2, 3]).slices


def test_unknown_residual_gives_an_error_and_no_update(services):
    update = run_tasks(learner := connect_learner(services[0]), [1])
    update.residual.digest = bytes(32)
    with pytest.raises(ChainError, match="lost the inputs"):
        run_tasks(learner, [2], update=update)


@pytest.mark.parametrize("request_bytes", [encode_frame(DeltaQuery(b"", SETTINGS, ())), b"GET / HTTP/1.0\r\n\r\n"])
def test_tcp_port_answers_only_task_queries(services, hosts, request_bytes):
    with socket.create_connection(hosts[0], timeout=60) as connection:
        connection.sendall(request_bytes)
        assert connection.recv(1) == b""


def test_query_holds_every_input_of_a_task():
    task = Task(1, 2, b"seed", SETTINGS, lambda: False, 3, b"salt", lambda: True)
    decoded = TaskQuery(b"", encode_task(task), 2, None).decode_task()
    assert not decoded.is_cancelled()
    assert dataclasses.replace(decoded, is_cancelled=task.is_cancelled) == dataclasses.replace(
        task, can_release_residual=None
    )


def test_mapped_arrays_are_not_copied_and_cannot_change_the_file(tmp_path):
    files = ArrayFiles(tmp_path / "files", 1)
    files.write_value(b"key", {"odd": np.arange(3, dtype="u1"), "values": np.arange(5)})
    owner = values = files.map_value(b"key")["values"]
    while not isinstance(owner, memoryview):
        owner = owner.base
    assert isinstance(owner.obj, mmap.mmap) and values.flags.aligned
    values[0] = 7
    assert list(files.map_value(b"key")["values"]) == [0, 1, 2, 3, 4]


def test_valid_signature_does_not_validate_another_message_or_key():
    scheme, key, other_key = SharedScheme(1), NodeKey(bytes(32)), NodeKey(b"\1" * 32)
    signature = key.sign_message(b"first")
    cases = [(key, b"first"), (key, b"first"), (key, b"second"), (other_key, b"first")]
    for verify_signature in scheme.verify_signature, scheme._verify_shared:
        results = [verify_signature((signer.public_key,), message, signature) for signer, message in cases]
        assert results == [True, True, False, False]
    public_keys, messages = (key.public_key, other_key.public_key), (b"first", b"second")
    aggregate = scheme.combine_signatures([signature, other_key.sign_message(b"second")])
    for verify_aggregate in scheme.verify_aggregate, scheme._verify_shared:
        assert [verify_aggregate(public_keys, item, aggregate) for item in (messages, messages[::-1])] == [True, False]

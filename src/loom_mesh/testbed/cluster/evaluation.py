"""After the run, when it takes no CPU from the mesh: the loss of every epoch's served weights, and a full replay."""

import functools
import itertools
import math
import tempfile
from pathlib import Path

from loom_mesh.api.client import MeshClient
from loom_mesh.api.http_client import ApiError
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.audit.verify import verify_chain
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.bigram import compute_bigram_loss
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.testbed.checker.history import ChainEvaluated
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.emulation.processes import open_fork_pool


def divide_eras(era_starts: list[int], last_epoch: int, machine_count: int) -> list[range]:
    """Return at most `machine_count` ranges of whole eras that cover the chain."""
    starts = era_starts[:: math.ceil(len(era_starts) / machine_count)]
    return list(itertools.starmap(range, itertools.pairwise([*starts, last_epoch + 1])))


def evaluate_chain(image: NodeImage, url: str, epochs: range, last_epoch: int, worker_count: int) -> ChainEvaluated:
    genesis = image.population.genesis
    model = genesis.config.model
    losses, weights_failure = _compute_losses(image, url, epochs, worker_count)
    learner_factory = functools.partial(create_learner, genesis.config, device="cpu", thread_count=1)
    verification = verify_chain(
        LiveReader(genesis, RemoteNode(url)).archive,
        learner_factory,
        last_epoch=last_epoch,
        replayed_epochs=epochs,
        worker_count=worker_count,
        stop_at_failure=False,
    )
    dataset = open_dataset(genesis.config.data, model.vocabulary_size)
    return ChainEvaluated(
        time=image.history.get_time(),
        validation_losses=losses,
        bigram_loss=round(compute_bigram_loss(dataset, model.vocabulary_size, model.sequence_length), 5),
        task_seconds=image.task_seconds,
        weights_failure=weights_failure,
        first_epoch=epochs.start,
        last_replayed_epoch=verification.last_epoch,
        replayed_update_count=verification.update_count,
        replay_failures=tuple(f"epoch {failure.epoch}: {failure.reason}" for failure in verification.failures),
    )


def _compute_losses(
    image: NodeImage, url: str, epochs: range, worker_count: int
) -> tuple[dict[int, float], str | None]:
    scenario = image.population.scenario
    client, failure = MeshClient(url, image.population.genesis.run_id.hex()), None
    with tempfile.TemporaryDirectory() as directory, open_fork_pool(image, worker_count) as submit:
        futures = {0: submit(_compute_loss, None)}
        for epoch in epochs:
            if (epoch - scenario.duration_epochs) % scenario.validation_interval_epochs and epoch != epochs[-1]:
                continue
            path = Path(directory) / f"{epoch}.safetensors"
            try:
                client.download_weights(path, epoch)
            except (ApiError, ChainError) as error:
                failure = f"the weights of epoch {epoch} were not served: {error}"
                break
            futures[epoch] = submit(_compute_loss, path)
            list(futures.values())[-2 * worker_count :][0].result()  # Bounds the files that wait on disk.
        return {epoch: round(future.result(), 5) for epoch, future in futures.items()}, failure


def _compute_loss(image: NodeImage, path: Path | None) -> float:
    """Evaluate and delete a downloaded checkpoint. None stands for the initial one."""
    learner = image.learner
    checkpoint = learner.deserialize_checkpoint([path.read_bytes()]) if path else learner.create_initial_checkpoint()
    if path:
        path.unlink()
    return learner.compute_validation_loss(
        learner.get_weights(checkpoint), image.population.scenario.validation_sequence_count
    )

"""Downloads the weights that a node serves, and evaluates them."""

import tempfile
from collections.abc import Iterable
from pathlib import Path

from loom_mesh.api.http_client import ApiError
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.summaries import summarize_genesis
from loom_mesh.chain.records import Block
from loom_mesh.errors import ChainError
from loom_mesh.testbed.checker.history import WeightsEvaluated
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.emulation.processes import open_fork_pool


def download_weights(image: NodeImage, url: str, block: Block) -> bytes:
    """Raise ApiError or ChainError unless the node at `url` serves the weights that `block` certifies."""
    with tempfile.TemporaryDirectory() as directory:
        header, path = summarize_genesis(image.population.genesis), Path(directory) / "weights"
        RemoteNode(url).download_checkpoint(header, block.epoch, block.weights_root, path)
        return path.read_bytes()


def compute_loss(image: NodeImage, weights: bytes | None) -> float:
    """None stands for the initial weights."""
    learner, sequence_count = image.learner, image.population.scenario.validation_sequence_count
    checkpoint = learner.deserialize_checkpoint([weights]) if weights else learner.create_initial_checkpoint()
    return round(learner.compute_validation_loss(learner.get_weights(checkpoint), sequence_count), 5)


def evaluate_weights(
    image: NodeImage, url: str, blocks: Iterable[Block], includes_genesis: bool, worker_count: int
) -> WeightsEvaluated:
    failure = None
    with open_fork_pool(image, worker_count) as submit:
        futures = {0: submit(compute_loss, None)} if includes_genesis else {}
        for block in blocks:
            try:
                futures[block.epoch] = submit(compute_loss, download_weights(image, url, block))
            except (ApiError, ChainError) as error:
                failure = f"the weights of epoch {block.epoch} were not served: {error}"
                break
            if len(futures) > 2 * worker_count:  # Bounds the weights that wait in memory.
                list(futures.values())[-2 * worker_count].result()
        losses = {epoch: future.result() for epoch, future in futures.items()}
    return WeightsEvaluated(image.history.get_time(), losses, failure)

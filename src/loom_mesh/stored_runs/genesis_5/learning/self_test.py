"""A known-answer test that a node runs before it registers, so that faulty hardware gets an error and not a ban."""

import hashlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.elementwise import map_elements, measure_rms, round_to_codes
from loom_mesh.exact.formulas import Values, clip_values
from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.stored_runs.genesis_4.learning.data.synthetic import SyntheticDataset
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_4.learning.training_config import TrainingConfig
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.gradient_sums import add_to_sum, complete_sum
from loom_mesh.stored_runs.genesis_5.learning.learner import SketchLearner
from loom_mesh.stored_runs.genesis_5.learning.model import Decoder, initialize_weights
from loom_mesh.stored_runs.genesis_5.learning.offline import OfflineRun, train_offline
from loom_mesh.stored_runs.genesis_5.learning.optimizer import AdamW


class SelfTestError(ValueError):
    """This machine does not reproduce the arithmetic specification."""


class KnownAnswer(NamedTuple):
    name: str
    compute_results: Callable[[Backend], Iterator[Tensor]]
    expected_digest: str


def _train_model(config: ModelConfig, backend: Backend) -> Iterator[Tensor]:
    """Yield the gradients of two AdamW steps on skewed tokens, then the weights."""
    decoder = Decoder(config, backend)
    weights = decoder.upload_weights(initialize_weights(config, 0))
    optimizer = AdamW(backend, weights)
    for step in range(2):
        uniform = generate_uniform(step, "tokens", (2, config.sequence_length + 1))
        tokens = (uniform * uniform * (config.vocabulary_size - 1)).astype(np.int64)
        update_weight = optimizer.begin_step(0.05)
        for name, gradient in decoder.compute_gradients(weights, tokens)[1].items():
            yield gradient
            update_weight(name, gradient)
    yield from weights.values()


def _run_learner(backend: Backend) -> Iterator[Tensor]:
    """Yield the weights after one epoch with two groups and a merge round."""
    model = ModelConfig(vocabulary_size=32, width=32, hidden_width=32, layer_count=1, head_count=1, sequence_length=32)
    training, dataset = TrainingConfig(sequence_count=4, local_step_count=3), SyntheticDataset(0, model.vocabulary_size)
    learner = SketchLearner(model, training, 1, dataset, backend, open_task_data=lambda _: dataset)
    (checkpoint,) = train_offline(lambda: learner, OfflineRun(EpochSettings(2, 1, 200, 0, 200, 4), 1, 1))
    yield from map(backend.upload_array, learner.get_weights(checkpoint).values())


def _multiply_matrices(backend: Backend) -> Iterator[Tensor]:
    left = backend.upload_array(generate_uniform(0, "left", (37, 1100)))
    right = backend.upload_array(generate_uniform(0, "right", (1100, 21)))
    for left_bits, right_bits in ((8, 8), (15, 8), (16, 16), (22, 22)):
        yield backend.multiply_matrices(left, right, left_bits, right_bits)


def _compute_special_values(backend: Backend) -> Iterator[Tensor]:
    """Yield results that are subnormal, which flush-to-zero mode changes, and results that overflow."""
    projections = generate_uniform(0, "projections", (4, 2, 32))
    projections *= np.array([[1e-20, 1e-20], [1e-40, 1e30], [1, 1], [1e30, 1e30]], np.float32)[..., None]
    hidden = backend.apply_swiglu(backend.upload_array(projections.reshape(4, -1)))[0]
    yield hidden
    yield backend.multiply_matrices(hidden, hidden.T)


def _divide_to_codes(values: Values, divisors: Values) -> tuple[Values, Values]:
    return round_to_codes(values / divisors, 32767.0), round_to_codes(values * 200.0, 127.0)


def _convert_to_integers(backend: Backend) -> Iterator[Tensor]:
    """Yield results of the generated kernels: integer storage, broadcasts and both reductions."""
    values = backend.upload_array(generate_uniform(0, "values", (3, 1100)))
    divisors = backend.upload_array(np.array([[1e-4], [0.0], [np.nan]], np.float32))
    for codes in map_elements(backend, _divide_to_codes, (values, divisors), "int16", "int8"):
        yield codes * backend.upload_array(np.array([measure_rms(backend, codes)], np.float32))


def _add_narrow_sums(backend: Backend) -> Iterator[Tensor]:
    gradients = [backend.upload_array(generate_uniform(index, "gradient", (3, 1100))) for index in range(3)]
    yield complete_sum(
        backend, add_to_sum(backend, add_to_sum(backend, None, gradients[0]), gradients[1]), gradients[2]
    )


_ALIGNED_MODEL = ModelConfig(width=64, hidden_width=128, layer_count=1, head_count=2)
# Two attention blocks, the wide logit gradient, and no axis that is a multiple of a vector length.
_UNALIGNED_MODEL = ModelConfig(
    vocabulary_size=1030, width=36, hidden_width=50, layer_count=1, head_count=3, sequence_length=141
)
KNOWN_ANSWERS = (
    KnownAnswer("matrix products", _multiply_matrices, "568d50ec9eda3196"),
    KnownAnswer("aligned training", partial(_train_model, _ALIGNED_MODEL), "ca6e856e452fd7ae"),
    KnownAnswer("unaligned training", partial(_train_model, _UNALIGNED_MODEL), "98689e804a097e3e"),
    KnownAnswer("learner", _run_learner, "2c4fe714665400e2"),
    KnownAnswer("subnormal numbers and overflow", _compute_special_values, "768469648a22a4bc"),
    KnownAnswer("integer storage", _convert_to_integers, "7f2e6d26a3270094"),
    KnownAnswer("16-bit sums", _add_narrow_sums, "61d02b2ab091bf24"),
)


@np.errstate(all="ignore")
def compute_digest(backend: Backend, case: KnownAnswer) -> str:
    digest = hashlib.sha256()
    for result in case.compute_results(backend):
        digest.update((clip_values(backend.download_array(result), np.inf) + 0.0).astype("<f4").tobytes())
    return digest.hexdigest()[:16]


def run_self_test(backend: Backend) -> None:
    """Raise SelfTestError unless `backend` reproduces every known answer. This also compiles or loads its kernels."""
    for case in KNOWN_ANSWERS:
        digest = compute_digest(backend, case)
        if digest != case.expected_digest:
            raise SelfTestError(
                f"arithmetic self-test {case.name!r} failed on backend {backend.name!r}: digest {digest}, expected "
                f"{case.expected_digest}. Other nodes would reject this machine's updates. Disable overclocking and "
                "libraries that set flush-to-zero mode, test the memory, update the driver and the numerical "
                "libraries, or select another device."
            )

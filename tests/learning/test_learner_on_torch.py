"""The learner applies operators, slices and views to the backend's tensors. They must be exact on torch too."""

import numpy as np
import pytest

from loom_mesh.exact.backends import count_cuda_devices, select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import SketchLayout, Task, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig

torch = pytest.importorskip("torch")
# These move data or round once. Others can differ on CUDA: `sum` reorders, and `div` by a scalar uses its reciprocal.
EXACT_ARITHMETIC = {"add", "sub", "rsub", "mul", "neg", "abs", "max", "amax", "clamp", "round", "floor"}
VIEWS = {
    "alias",
    "detach",
    "view",
    "unsafe_view",
    "slice",
    "select",
    "permute",
    "transpose",
    "expand",
    "unsqueeze",
    "unbind",
}
COPIES = {"copy", "clone", "fill", "index", "index_put", "lift_fresh", "local_scalar_dense", "scalar_tensor"}
DEFAULT_TRAINING = TrainingConfig(local_step_count=2)
TRAINING_CONFIGS = [DEFAULT_TRAINING, TrainingConfig(local_step_count=2, micro_batch_size=3, balance_rows=True)]


class OperatorRecorder(torch.utils._python_dispatch.TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.names = set()

    def __torch_dispatch__(self, operator, types, arguments=(), options=None):
        self.names.add(operator.overloadpacket.__name__.strip("_"))
        return operator(*arguments, **options or {})


def wrap_in_tensors(value):
    if isinstance(value, tuple):
        return tuple(map(wrap_in_tensors, value))
    if callable(value):
        return lambda *arguments, **options: wrap_in_tensors(
            value(*(item.numpy() if torch.is_tensor(item) else item for item in arguments), **options)
        )
    return torch.from_numpy(value) if isinstance(value, np.ndarray) else value


class TorchTensorBackend:
    """The reference kernels on torch tensors. Triton's interpreter would take minutes for one epoch."""

    def __getattr__(self, name):
        return wrap_in_tensors(getattr(select_backend("numpy"), name))

    def download_array(self, values):
        return values.numpy().copy()


def run_epochs(backend, training=DEFAULT_TRAINING, **options):
    model, layout = MODEL_PRESETS["tiny"], SketchLayout(2, 2, 400, 500)
    dataset = open_dataset(DataConfig(), model.vocabulary_size)
    learner = SketchLearner(model, training, layout, dataset, backend, **options)
    checkpoints, residual = [learner.create_initial_checkpoint()] * 2, None
    for epoch in (1, 2, 3):
        update = learner.compute_update(checkpoints[-2], Task(epoch, bytes([epoch]), (True, False)), residual)
        checkpoints.append(learner.apply_delta(checkpoints[-1], epoch, [WeightedSlice(update.slices[0], 2), None]))
        residual = update.residual
    return update.change_hash, update.residual_hash, b"".join(learner.serialize_checkpoint(checkpoints[-1]))


@pytest.mark.parametrize("training", TRAINING_CONFIGS)
def test_torch_tensors_give_the_same_checkpoints(training):
    with OperatorRecorder() as recorder:
        results = run_epochs(TorchTensorBackend(), training, recompute_activations=True)
    assert results == run_epochs(select_backend("numpy"), training)
    assert {"mul"} <= recorder.names <= EXACT_ARITHMETIC | VIEWS | COPIES


def test_threads_and_packing_give_the_same_checkpoints(monkeypatch):
    expected = run_epochs(select_backend("numpy"))
    monkeypatch.setattr("loom_mesh.learning.packed_arrays.MIN_PACKED_SIZE", 1)
    monkeypatch.setattr("loom_mesh.exact.threaded_backend.MIN_THREADED_MULTIPLY_COUNT", 1)
    assert run_epochs(select_backend("cpu", 2), thread_count=2) == expected


@pytest.mark.skipif(not count_cuda_devices(), reason="no NVIDIA GPU")
@pytest.mark.parametrize("training", TRAINING_CONFIGS)
def test_gpu_gives_the_same_checkpoints(training):
    assert run_epochs(select_backend("cuda"), training) == run_epochs(select_backend("numpy"), training)

"""Print the validation losses of one run of the learner. Arguments are `name=value` terms.

A name is a key of `DEFAULTS`, a field of `TrainingConfig`, a constant of a learning module such as `DAMPING`, or
`role.field` for an entry of `WEIGHT_ROLES`. A boolean is false if its value is empty.
Example: `measure.py data=synthetic epoch_count=64 residual_decay=0`.
"""

import multiprocessing
import os
import sys
import time
import tomllib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
from driver import run_epochs
from forgery import compute_mean, forge_sketches

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan, create_sketch_layout, factor_group_count
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning import learner as learner_module
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import SketchLayout
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.learning.weight_roles import WEIGHT_ROLES

DEFAULTS = {
    "data": "code",  # "synthetic", or "code" for the source files under $CORPUS_DIRECTORY.
    "data_seed": 1,
    "model": "1m",
    "group_count": 4,
    "pipeline_depth": 2,
    "sketch_bytes": 11000,  # Of all slices together.
    "delta_bytes": 13000,
    "direct_bytes": 0,  # If positive, the size of a sketch in a direct exchange.
    "node_count": 0,  # If positive, the planner sets the byte limits and the merge rounds for this many nodes.
    "traffic_fraction": 0.02,
    "max_fan_in": 4,
    "epoch_count": 32,
    "evaluation_count": 4,
    "targets": "",  # A table of benchmarks/targets.toml: also print the first epoch at or below each target.
    "era_epochs": 32,
    "loss_rate": 0.0,  # Probability that a slice of a sketch is lost.
    "empty_rate": 0.0,  # Probability that a whole delta is empty.
    "attack": "",  # See forgery.py.
    "average": "robust",  # "mean" is the plain mean, without any clipping.
    "stop_loss": 0.0,  # End the run at the first evaluation at or below this loss.
    "process_count": 4,
}
TARGETS_PATH = Path(__file__).parents[2] / "benchmarks" / "targets.toml"
_forked_function = None


def call_forked_function(argument):
    return _forked_function(argument)


def apply_overrides(terms):
    config, training = SimpleNamespace(**DEFAULTS), TrainingConfig()
    modules = [module for name, module in sys.modules.items() if name.startswith("loom_mesh.learning.")]
    for name, text in (term.split("=") for term in terms):
        role, _, field = name.partition(".")
        if field:
            WEIGHT_ROLES[role] = WEIGHT_ROLES[role]._replace(**{field: type(getattr(WEIGHT_ROLES[role], field))(text)})
        elif hasattr(training, name):
            training = msgspec.structs.replace(training, **{name: type(getattr(training, name))(text)})
        elif owners := [owner for owner in (config, *modules) if hasattr(owner, name)]:
            for owner in owners:
                setattr(owner, name, type(getattr(owner, name))(text))
        else:
            raise SystemExit(f"unknown setting {name!r}")
    return config, training


def create_layout(config, model):
    """Return the layout and the fan-in of each merge round."""
    group_count = config.group_count
    if config.node_count:
        # Without hostile nodes the planner accepts groups of any size.
        mesh = MeshConfig(
            group_count=group_count,
            pipeline_depth=config.pipeline_depth,
            traffic_fraction=config.traffic_fraction,
            max_hostile_fraction=0,
        )
        run = RunConfig(model=model, mesh=mesh)
        plan = create_plan(run, config.node_count)
        return create_sketch_layout(run, plan), plan.fan_ins
    if config.direct_bytes:
        return SketchLayout(
            group_count, config.pipeline_depth, config.direct_bytes, config.direct_bytes, is_direct=True
        ), ()
    return SketchLayout(
        group_count, config.pipeline_depth, config.sketch_bytes // group_count, config.delta_bytes // group_count
    ), factor_group_count(group_count, config.max_fan_in)


def main():
    start_time = time.monotonic()
    config, training = apply_overrides(sys.argv[1:])
    model, group_count, generator = (
        MODEL_PRESETS[config.model],
        config.group_count,
        np.random.default_rng(training.seed),
    )
    data = DataConfig(seed=config.data_seed)
    if config.data == "code":
        data = DataConfig(source="directory", location=os.environ["CORPUS_DIRECTORY"])
    layout, fan_ins = create_layout(config, model)
    dataset = open_dataset(data, model.vocabulary_size)
    learner = learner_module.SketchLearner(model, training, layout, dataset, select_backend("cpu"))
    if config.average == "mean":
        learner_module.compute_robust_average, learner_module.clip_slice = compute_mean, lambda item, max_rms: item
    checkpoints = []

    def transform_sketches(epoch, sketches):
        if config.attack:
            sketches = forge_sketches(learner, checkpoints[0] if checkpoints else None, epoch, sketches, config.attack)
        loss_rate = 1 if generator.random() < config.empty_rate else config.loss_rate
        return [[None if generator.random() < loss_rate else payload for payload in sketch] for sketch in sketches]

    def map_groups(function, arguments):
        global _forked_function
        _forked_function = function
        if checkpoints:
            learner._get_next_subspace(checkpoints[0])  # The workers inherit the cached bases.
        with multiprocessing.get_context("fork").Pool(min(group_count, config.process_count)) as pool:
            return pool.map(call_forked_function, arguments)

    losses, target_epochs = [], {}
    targets = tomllib.loads(TARGETS_PATH.read_text())[config.targets]["target_losses"] if config.targets else []
    for epoch, checkpoint in run_epochs(
        learner,
        layout,
        config.epoch_count,
        seed=training.seed,
        era_epoch_count=config.era_epochs,
        fan_ins=fan_ins,
        transform_sketches=transform_sketches,
        map_groups=map_groups if config.process_count > 1 else map,
    ):
        checkpoints = [*checkpoints, checkpoint][-config.pipeline_depth :]
        is_reported = epoch % max(1, config.epoch_count // config.evaluation_count) == 0
        loss = learner.compute_validation_loss(checkpoint.weights) if is_reported or targets else None
        target_epochs = {target: epoch for target in targets if loss <= target} | target_epochs
        if targets:
            print(*sys.argv[1:], f"{epoch=} {loss=:.3f}", target_epochs, file=sys.stderr)
        if is_reported:
            losses.append(round(loss, 4))
        if loss is not None and loss <= config.stop_loss:
            break
    print(*sys.argv[1:], losses, target_epochs or "", f"{time.monotonic() - start_time:.0f}s")


if __name__ == "__main__":
    main()

"""Run the groups of a mesh in one process, without a network, through the `Learner` interface."""

from collections import deque

from loom_mesh.learning.interface import Task, WeightedSlice


def create_delta(learner, layout, epoch, sketches):
    if layout.is_direct:
        return [None if payload is None else WeightedSlice(payload, 1) for (payload,) in sketches]
    delta = []
    for index, payloads in enumerate(zip(*sketches, strict=True)):
        inputs = [WeightedSlice(payload, 1) for payload in payloads if payload is not None]
        delta.append(WeightedSlice(learner.merge_slices(epoch, index, inputs), len(inputs)) if inputs else None)
    return delta


def run_epochs(learner, layout, epoch_count, *, seed=0, era_epoch_count=32, transform_sketches=None, map_groups=map):
    """Yield `(epoch, checkpoint)` for epochs 1 to `epoch_count`.

    `transform_sketches(epoch, sketches)` may replace the payloads, indexed [group][slice]; None is a lost slice.
    `map_groups(function, group_indices)` may run the tasks of one epoch in parallel.
    """
    groups = range(layout.group_count)
    all_merged = [(True,) * layout.group_count for _ in groups]
    history = deque([(learner.create_initial_checkpoint(), all_merged)], maxlen=layout.pipeline_depth)
    residuals = []

    def compute_update(group):
        base, merged = history[0]
        task = Task(epoch, b"%d/%d/%d" % (seed, epoch, group), merged[group], group=group)
        return learner.compute_update(base, task, residuals[group] if (epoch - 1) % era_epoch_count else None)

    for epoch in range(1, epoch_count + 1):
        updates = list(map_groups(compute_update, groups))
        residuals = [update.residual for update in updates]
        sketches = [update.slices for update in updates]
        if transform_sketches:
            sketches = transform_sketches(epoch, sketches)
        checkpoint = learner.apply_delta(history[-1][0], epoch, create_delta(learner, layout, epoch, sketches))
        merged = [tuple(payload is not None for payload in sketch) for sketch in sketches]
        if layout.is_direct:
            merged = [tuple(index == group and merged[group][0] for index in groups) for group in groups]
        history.append((checkpoint, merged))
        yield epoch, checkpoint

"""Run the groups of a mesh in one process, without a network, through the `Learner` interface."""

from collections import deque

from loom_mesh.learning.interface import Task, WeightedSlice


def merge_inputs(learner, epoch, slice_index, inputs):
    if inputs := [item for item in inputs if item]:
        return WeightedSlice(learner.merge_slices(epoch, slice_index, inputs), sum(item.weight for item in inputs))
    return None


def create_delta(learner, layout, epoch, sketches, fan_ins):
    delta = []
    for index, payloads in enumerate(zip(*sketches, strict=True)):
        items = [None if payload is None else WeightedSlice(payload, 1) for payload in payloads]
        for fan_in in () if layout.is_direct else fan_ins or (layout.group_count,):
            starts = range(0, len(items), fan_in)
            items = [merge_inputs(learner, epoch, index, items[start : start + fan_in]) for start in starts]
        delta += items
    return delta


def run_epochs(
    learner, layout, epoch_count, *, seed=0, era_epoch_count=32, fan_ins=(), transform_sketches=None, map_groups=map
):
    """Yield `(epoch, checkpoint)` for epochs 1 to `epoch_count`.

    `fan_ins` has one entry per merge round; by default one round merges all groups.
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
        checkpoint = learner.apply_delta(history[-1][0], epoch, create_delta(learner, layout, epoch, sketches, fan_ins))
        merged = [tuple(payload is not None for payload in sketch) for sketch in sketches]
        if layout.is_direct:
            merged = [tuple(index == group and merged[group][0] for index in groups) for group in groups]
        history.append((checkpoint, merged))
        yield epoch, checkpoint

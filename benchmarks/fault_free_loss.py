"""Trains on a recorded run's own batches as if no fault had occurred, and compares the validation losses.

Every sketch is merged and residuals reset only every `era_epochs`. Unlike a second run with the same seed, whose
beacon differs after the first changed leader, this reference differs from the recorded run by the faults alone.
"""

import argparse
import collections
import statistics
from pathlib import Path

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.learning.offline import merge_sketches
from loom_mesh.testbed.checker.history import read_history
from loom_mesh.testbed.checker.recorded_chain import build_chain

AVERAGED_EPOCH_COUNT = 5


def iterate_fault_free_checkpoints(genesis, learner, states):
    mesh, groups = genesis.config.mesh, range(genesis.plan.group_count)
    checkpoints = collections.deque([learner.create_initial_checkpoint()], mesh.pipeline_depth)
    updates = {}
    for state in states[:-1]:
        epoch, assignment = state.epoch + 1, state.assignments[0]
        for group in groups:
            task = create_task(state, epoch, group)
            residual = updates[group].residual if state.epoch % mesh.era_epochs else None
            updates[group] = learner.compute_update(checkpoints[0], task, residual)
        sketches = {group: update.slices for group, update in updates.items()}
        delta = merge_sketches(learner, assignment.settings, sketches)
        checkpoints.append(learner.apply_delta(checkpoints[-1], assignment.settings, delta))
        yield epoch, checkpoints[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+", help="output directories of `loom cluster run`")
    parser.add_argument("--interval-epochs", type=int, default=50)
    arguments = parser.parse_args()
    history = read_history(arguments.histories)
    chain, recorded_losses = build_chain(history), history.collect_losses()
    learner, reference_losses = create_learner(history.genesis.config, device="cpu", thread_count=1), {}
    for epoch, checkpoint in iterate_fault_free_checkpoints(history.genesis, learner, chain.states):
        remaining_count = min(-epoch % arguments.interval_epochs, chain.last_epoch - epoch)
        if remaining_count < AVERAGED_EPOCH_COUNT:
            reference_losses[epoch] = learner.compute_validation_loss(learner.get_weights(checkpoint))
        if remaining_count == 0:
            epochs = list(reference_losses)[-AVERAGED_EPOCH_COUNT:]
            recorded, reference = (
                statistics.mean(losses[index] for index in epochs) for losses in (recorded_losses, reference_losses)
            )
            print(
                f"epochs {epochs[0]}-{epoch}: recorded {recorded:.4f}, fault-free {reference:.4f}, "
                f"{recorded / reference - 1:+.2%}",
                flush=True,
            )


if __name__ == "__main__":
    main()

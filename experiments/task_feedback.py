"""Compares rules for task sizes in a model of the pipeline without a network. See journal/short-epoch-tasks.md.

Each group has members with log-normal speeds, churn and the product's `TaskMeter`. Its sketch reaches the quorum after
a normally distributed time. The speed-up follows from the fit of `cli.speedup_model`.
"""

from types import SimpleNamespace
from typing import NamedTuple

import numpy as np

from loom_mesh.cli.speedup_model import BASE_COST, BATCH_COST, GROUP_COST
from loom_mesh.membership import task_meter

EPOCH_COUNT, WARM_UP_EPOCHS, ERA_EPOCHS, DEPTH = 384, 20, 128, 3
TOKENS_PER_SECOND, SEQUENCE_LENGTH = 256, 128
LOSS_RATE_PER_SECOND = 0.3 * 0.95 / 3600  # Few of the members that leave restore their private state within the era.
NON_SIGNER_SHARE = 0.08
PAYLOAD_COST, EPOCHS_PER_RESET = 1.2, 13


class Mesh(NamedTuple):
    group_count: int
    member_count: int
    threshold: int
    target_token_count: float
    exchange_seconds: float
    exchange_sigma_seconds: float
    vote_seconds: float
    vote_sigma_seconds: float
    roofline_seconds: float


class Rule(NamedTuple):
    counts_from_vote: bool = False  # Otherwise, lateness counts from the finalization of the base.
    max_attestation_delay: float = 1.25
    measured_share: float = 0.85  # With 64 groups, like the next one.
    needed_time_margin: float = 0.0


MESHES = (
    Mesh(64, 62, 27, 16e6, 33, 2, 12.5, 2.3, 6.6),
    Mesh(64, 62, 27, 16e6, 24, 2, 10, 1.7, 6.6),
    Mesh(64, 62, 27, 16e6, 19, 2, 9, 1.7, 6.6),
    Mesh(15, 34, 17, 8e6, 20, 1.5, 5.5, 1.2, 5.4),
    Mesh(15, 34, 17, 8e6, 14, 1.5, 5, 1.2, 5.4),
    Mesh(4, 16, 9, 4e6, 15, 1.5, 4.7, 1.2, 5),
)
RULES = (
    Rule(measured_share=0.91, needed_time_margin=0.85),
    Rule(measured_share=0.91),
    Rule(measured_share=0.88),
    Rule(),
    Rule(measured_share=0.82),
    Rule(counts_from_vote=True, max_attestation_delay=1.1),
)


def create_local_state(mesh):
    era = SimpleNamespace(group_count=mesh.group_count)
    controls = SimpleNamespace(max_task_seconds=99)
    return SimpleNamespace(
        state=SimpleNamespace(controls=controls, registry=(), assignments=[SimpleNamespace(era=era)]),
        config=SimpleNamespace(min_task_seconds=0, pipeline_depth=DEPTH),
        plan=SimpleNamespace(roofline_epoch_seconds=mesh.roofline_seconds, min_epoch_seconds=0),
        timing=SimpleNamespace(apply_seconds=0, estimate_phase_seconds=lambda _: 0.95 * mesh.vote_seconds / 2),
    )


def find_pace(speeds, threshold):
    count = max(threshold + -(-len(speeds) // 8), len(speeds) // 2 + 1)
    return np.sort(speeds)[::-1][min(len(speeds), count) - 1]


def simulate_speedup(mesh, rule, seed):
    """Return the speed-up and the mean epoch duration."""
    task_meter.NEEDED_TIME_MARGINS = task_meter.NEEDED_TIME_MARGINS[0], rule.needed_time_margin
    task_meter.MAX_ATTESTATION_DELAY = rule.max_attestation_delay
    task_meter.MEASURED_SHARES = task_meter.MEASURED_SHARES[0], rule.measured_share
    generator, local, group_count = np.random.default_rng(seed), create_local_state(mesh), mesh.group_count
    shape, meters = (group_count, mesh.member_count), [task_meter.TaskMeter(DEPTH) for _ in range(group_count)]
    hop_seconds = mesh.vote_seconds / 2 / (np.log2(group_count * mesh.member_count) - 2)
    task_seconds, planned_seconds, token_counts, reset_count = 2 * mesh.roofline_seconds, {}, [], 0
    vote_times = {epoch: epoch * task_seconds for epoch in range(-DEPTH, 1)}
    block_times = {epoch: time + mesh.vote_seconds for epoch, time in vote_times.items()}
    omission_counts, due_epochs = np.zeros(group_count, int), np.zeros(group_count)
    for epoch in range(1, EPOCH_COUNT + 1):
        if epoch % ERA_EPOCHS == 1:
            speeds = TOKENS_PER_SECOND * generator.lognormal(-0.125, 0.5, shape)
            paces = np.array([find_pace(row, mesh.threshold) for row in speeds])
            is_signer, end_times, start_epoch = generator.random(shape) > NON_SIGNER_SHARE, np.zeros(shape), epoch
            percents = [np.full(group_count, 100.0)] * DEPTH
        seconds = planned_seconds.get(epoch - DEPTH, task_seconds)
        sizes = np.round(seconds * paces * percents[-DEPTH] / 100 / SEQUENCE_LENGTH) * SEQUENCE_LENGTH
        is_signer &= generator.random(shape) > LOSS_RATE_PER_SECOND * (block_times[epoch - 1] - block_times[epoch - 2])
        base_times = vote_times[epoch - DEPTH] + generator.normal(-0.7, 1, shape) * mesh.vote_sigma_seconds
        end_times = np.maximum(np.maximum(end_times, base_times) + sizes[:, None] / speeds, block_times[epoch - DEPTH])
        attestation_times = np.sort(np.where(is_signer, end_times, np.inf))[:, mesh.threshold - 1] + 2.5 * hop_seconds

        grace_seconds = max(0, 2.2 * seconds - mesh.exchange_seconds - mesh.vote_seconds / 2) + 4 * hop_seconds
        grace_seconds += 4 if group_count > 16 else 0.3 * seconds
        deadline = max(block_times[epoch - 2] + grace_seconds, np.median(attestation_times) + seconds / 2)
        is_merged = attestation_times < deadline
        delays = generator.normal(mesh.exchange_seconds, mesh.exchange_sigma_seconds, group_count)
        vote_times[epoch] = max(
            block_times[epoch - 1] + 0.5,
            block_times[epoch - 2] + 0.7 * mesh.exchange_seconds,
            (np.minimum(attestation_times, deadline) + delays).max(),
        )
        block_times[epoch] = vote_times[epoch] + mesh.vote_seconds

        steps = (epoch % 5 == 0) - 4.0 * ~is_merged
        assignment = SimpleNamespace(
            epoch=epoch, base_epoch=epoch - DEPTH, task_seconds=seconds, residual_start_epochs=(start_epoch,)
        )
        state = SimpleNamespace(epoch=epoch, recent=[SimpleNamespace(commitments=(b"update",))])
        # The meter adds its allowance for the attestation, four hops, to the time of the base's finalization.
        allowance = hop_seconds - rule.counts_from_vote * 0.95 * mesh.vote_seconds / task_meter.ATTESTATION_HOPS
        for group, (meter, time) in enumerate(zip(meters, attestation_times, strict=True)):
            if time < np.inf and meter.record_attestation(assignment, time, allowance) and epoch >= due_epochs[group]:
                steps[group] -= 8
                due_epochs[group] = epoch + DEPTH + 1
            meter.record_finalization(state, block_times[epoch], has_failed_view=False)
        percents.append(np.clip(percents[-1] + steps, 50, 100))
        omission_counts = np.where(is_merged, 0, omission_counts + 1)
        for group in np.flatnonzero(omission_counts >= 5):
            is_signer[group] |= generator.random(mesh.member_count) < 0.15
            paces[group] = find_pace(speeds[group][is_signer[group]], mesh.threshold)
            end_times[group], omission_counts[group], reset_count = 0, 0, reset_count + 1
        for declaration in meters[generator.integers(group_count)].create_declarations(local):
            task_seconds = np.clip(declaration.milliseconds / 1000, task_seconds / 1.05, task_seconds * 1.05)
        planned_seconds[epoch] = task_seconds
        token_counts.append((sizes * is_merged).sum())

    token_count = np.mean(token_counts[WARM_UP_EPOCHS:])
    epoch_seconds = (block_times[EPOCH_COUNT] - block_times[WARM_UP_EPOCHS]) / (EPOCH_COUNT - WARM_UP_EPOCHS)
    cost = BASE_COST + GROUP_COST * group_count**0.5 + BATCH_COST * token_count / mesh.target_token_count**0.5
    cost *= PAYLOAD_COST * (1 + EPOCHS_PER_RESET * reset_count / group_count / EPOCH_COUNT)
    return token_count / epoch_seconds / TOKENS_PER_SECOND / cost, epoch_seconds


def main():
    for mesh in MESHES:
        for rule in RULES:
            seeds = range(6 if mesh.group_count > 16 else 12)
            speedup, epoch_seconds = np.mean([simulate_speedup(mesh, rule, seed) for seed in seeds], axis=0)
            print(f"{mesh.group_count} groups, exchange of {mesh.exchange_seconds} s, {rule}:", end=" ")
            print(f"S = {speedup:.3f}, epochs of {epoch_seconds:.1f} s")


if __name__ == "__main__":
    main()

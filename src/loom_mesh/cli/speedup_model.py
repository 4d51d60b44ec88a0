"""How many tokens a mesh needs for a loss, and how long a node works besides training. See journal/time-to-loss.md.

The learner's constants were fitted on the 1M model, with 3 to 64 groups and 4 to 16 kB. All else is extrapolated.
"""

import math
import statistics

from loom_mesh.chain.planner import Plan
from loom_mesh.chain.task_sizes import count_pacing_members
from loom_mesh.learning.model_config import ModelConfig

TARGET_TOKENS_PER_PARAMETER = 100e9 / 1.3e9  # The target is the loss of one tuned node after so many tokens.
BASE_COST, GROUP_COST, BATCH_COST = 1.1, 0.335, 0.09
# Payload bytes per parameter: those of the fit, and those at which the mesh needs twice the tokens of an unlimited one.
REFERENCE_DENSITY, HALF_EFFICIENCY_DENSITY = 8000 / 1_016_960, 2800 / 1_016_960
# The eras of the fit, and the payload bytes per parameter and era at which the resets double the tokens.
REFERENCE_ERA_EPOCHS, RESET_DENSITY = 256, 0.2

MAX_CPU_PARAMETER_COUNT = 50_000_000
CPU_SECONDS_PER_PARAMETER = 45e-9  # The sketch and the delta, on one core.
# Counted per epoch at 1.3B on a 10 GB card, as if none of them overlapped. The host applies a delta during training.
GPU_PRODUCT_SECONDS_PER_PARAMETER = 1.1 / 1.31e9
COPIED_BYTES_PER_PARAMETER, COPIED_BYTES_PER_SECOND = 17e9 / 1.31e9, 10e9  # While no pass can run.
HOST_SECONDS_PER_PAYLOAD_BYTE, HOST_CORE_COUNT = 6.3 / 20e6, 6  # Selection and encoding.

SPEED_SIGMA = 0.5  # Of the logarithm of uneven speeds: a sixth of the nodes is 1.65 times slower than the median.
QUANTILE_COUNT = 200


def count_target_tokens(model: ModelConfig) -> float:
    return TARGET_TOKENS_PER_PARAMETER * model.parameter_count


def estimate_token_ratio(
    group_count: int, task_token_count: float, density: float, era_epochs: int, target_token_count: float
) -> float:
    """Return the tokens of all groups over the `target_token_count` that one node needs for the same loss.

    `density` is the payload's bytes per parameter. The batch that still helps grows with the root of the run's length.
    """
    batch_ratio = group_count * task_token_count / math.sqrt(target_token_count)
    cost = BASE_COST + GROUP_COST * math.sqrt(group_count) + BATCH_COST * batch_ratio
    cost *= (density + RESET_DENSITY / era_epochs) / (density + RESET_DENSITY / REFERENCE_ERA_EPOCHS)
    return cost * (1 + HALF_EFFICIENCY_DENSITY / density) / (1 + HALF_EFFICIENCY_DENSITY / REFERENCE_DENSITY)


def list_fixed_seconds(model: ModelConfig, payload_bytes: int) -> dict[str, float]:
    """Return the time of an epoch in which a node cannot train, by cause."""
    count = model.parameter_count
    if count <= MAX_CPU_PARAMETER_COUNT:
        return {"sketch and delta": CPU_SECONDS_PER_PARAMETER * count}
    return {
        "copies to and from the GPU": COPIED_BYTES_PER_PARAMETER * count / COPIED_BYTES_PER_SECOND,
        "encoding": HOST_SECONDS_PER_PAYLOAD_BYTE * payload_bytes / HOST_CORE_COUNT,
        "rotations": GPU_PRODUCT_SECONDS_PER_PARAMETER * count,
    }


def estimate_pace_share(plan: Plan) -> float:
    """Return the expected speed of a group's pacing member over the mean speed, if the speeds are log-normal."""
    member_count = plan.group_size
    faster_count = min(member_count, count_pacing_members(plan.threshold, member_count)) - 1
    quantiles = [(index + 0.5) / QUANTILE_COUNT for index in range(QUANTILE_COUNT)]
    weights = [item ** (member_count - 1 - faster_count) * (1 - item) ** faster_count for item in quantiles]
    logarithms = statistics.NormalDist(-(SPEED_SIGMA**2) / 2, SPEED_SIGMA)
    return statistics.fmean([math.exp(logarithms.inv_cdf(item)) for item in quantiles], weights)

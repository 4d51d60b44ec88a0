"""Compare 8-state trellis-coded quantization with scalar quantization on a Gaussian source, at ideal code lengths."""

import numba
import numpy as np

NEXT_STATES = np.array([[0, 2], [7, 5], [1, 3], [6, 4], [2, 0], [5, 7], [3, 1], [4, 6]])  # [state, index parity]


@numba.njit
def quantize_magnitudes(values, penalty):
    """Even states have the even levels; odd states have the odd levels and zero. Return indices and state parities."""
    costs = np.array([0.0] + [np.inf] * 7)
    sources, choices = np.zeros((len(values), 8), np.int8), np.zeros((len(values), 8), np.int8)
    for position, value in enumerate(values):
        next_costs = np.full(8, np.inf)
        for state in range(8):
            lower = int((value + state % 2) / 2)
            for index in (lower, lower + 1):
                level, target = max(0, 2 * index - state % 2), NEXT_STATES[state, index % 2]
                cost = costs[state] + (value - level) ** 2 + penalty * level**2
                if cost < next_costs[target]:
                    next_costs[target], sources[position, target], choices[position, target] = cost, state, index
        costs = next_costs
    state, result = costs.argmin(), np.zeros((2, len(values)), np.int64)
    for position in range(len(values) - 1, -1, -1):
        result[0, position], state = choices[position, state], sources[position, state]
        result[1, position] = state % 2
    return result


def count_bits(indices):
    counts = np.unique_counts(indices).counts
    return np.count_nonzero(indices) - counts @ np.log2(counts / len(indices))


if __name__ == "__main__":
    source = np.abs(np.random.default_rng(0).standard_normal(100_000))
    for step in (0.6, 0.75, 0.9, 1.05):
        for penalty in (0.05, 0.15, 0.3):
            indices, parities = quantize_magnitudes(source / step, penalty)
            levels = np.maximum(0, 2 * indices - parities)
            distortion = 1 - (levels @ source) ** 2 / (levels @ levels) / (source @ source)
            rate = sum(count_bits(indices[parities == parity]) for parity in (0, 1)) / len(source)
            pooled_rate, bound = count_bits(indices) / len(source), -np.log2(distortion) / 2
            print(f"trellis {step=} {penalty=} {distortion=:.3f} {bound=:.2f} {rate=:.2f} {pooled_rate=:.2f}")
        levels = np.floor(source / (2 * step) + 0.38)
        distortion = 1 - (levels @ source) ** 2 / (levels @ levels) / (source @ source)
        print(
            f"scalar {distortion=:.3f} bound={-np.log2(distortion) / 2:.2f} rate={count_bits(levels) / len(source):.2f}"
        )

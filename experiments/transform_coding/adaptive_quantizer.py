"""Rate-distortion optimized scalar quantization, with the ideal code length of a backward-adaptive context model."""

import numba
import numpy as np

CLASS_COUNT, LEVEL_COUNT = 40, 24


@numba.njit(cache=True, fastmath=True)
def quantize_blocks(values, blocks, step, rate_weight, rounding, column_decay, row_prior, levels):
    """Write `levels` and return their bit count. Each row of `blocks` is (offset, row count, column count)."""
    counts = np.empty((CLASS_COUNT, LEVEL_COUNT))
    for context in range(CLASS_COUNT):
        mean = 2.0 ** (context / 2.5 - 11)
        counts[context] = 8 * (mean / (1 + mean)) ** np.arange(LEVEL_COUNT) / (1 + mean) + 1e-4
    costs = -np.log2(counts / counts.sum(1).reshape(-1, 1))
    bit_count = 0.0
    for offset, row_count, column_count in blocks:
        columns, smooth, expected = np.zeros(column_count), np.ones(column_count), np.ones(column_count)
        column_totals = np.zeros(column_count)
        for row in range(row_count):
            if row % 8 == 0:
                costs = -np.log2(counts / counts.sum(1).reshape(-1, 1))
            actual_sum = expected_sum = row_prior
            start = offset + row * column_count
            for column in range(column_count):
                mean = expected[column] * actual_sum / expected_sum
                context = min(max(int((np.log2(np.float32(mean + 1e-5)) + 11.2) * 2.5), 0), CLASS_COUNT - 1)
                magnitude = abs(values[start + column]) / step
                level = int(magnitude + rounding)
                if 0 < level < LEVEL_COUNT:
                    saving = costs[context, level] - costs[context, level - 1] + (level == 1)
                    if 2 * (magnitude - level) + 1 < rate_weight * saving:
                        level -= 1
                symbol = min(level, LEVEL_COUNT - 1)
                bit_count += costs[context, symbol] + (level > 0) + 6 * (symbol == LEVEL_COUNT - 1)
                counts[context, symbol] += 1
                levels[start + column] = level if values[start + column] > 0 else -level
                actual_sum = actual_sum * 0.99 + level + 0.01 * row_prior
                expected_sum = expected_sum * 0.99 + expected[column] + 0.01 * row_prior
            share = max(1 / (row + 1), 2.5 / (row + 4))
            sums = np.concatenate((np.zeros(1), np.cumsum(np.abs(levels[start : start + column_count]))))
            for column in range(column_count):
                low, high = max(0, column - column // 4), min(column_count, column + 1 + column // 4)
                local_mean = (sums[high] - sums[low]) / (high - low)
                smooth[column] += share * (local_mean - smooth[column])
                columns[column] = columns[column] * column_decay + abs(levels[start + column])
                column_totals[column] = column_totals[column] * column_decay + local_mean
                expected[column] = smooth[column] * (columns[column] + 6) / (column_totals[column] + 6) + 0.02 * share
    return bit_count


def quantize_to_limit(values, blocks, byte_limit, rate_weight, rounding, step=None, iteration_count=12):
    """Return the reconstruction, the levels and the step whose code length is within 0.5% of `byte_limit`."""
    levels, step = np.empty_like(values), step or float(values.std()) * 1.5
    slope, previous = 4.5, None
    for _ in range(iteration_count):
        excess = np.log(
            quantize_blocks(values, blocks, step, rate_weight, rounding, 0.99, 6.0, levels) / 8 / byte_limit
        )
        if abs(excess) < 0.005:
            break
        if previous:
            slope = np.clip((previous[1] - excess) / np.log(step / previous[0]), 0.7, 8)
        previous = step, excess
        step *= float(np.exp(np.clip(excess / slope, -0.7, 0.7)))
    return levels * np.float32(values @ levels / max(levels @ levels, 1)), levels, step

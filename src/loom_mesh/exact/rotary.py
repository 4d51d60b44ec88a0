"""Tables for rotary position embeddings, computed without libm, whose results differ between platforms."""

import decimal
import math

import numpy as np

from loom_mesh.exact.formulas import rotate_pair
from loom_mesh.exact.interface import FloatArray

_TAYLOR_TERM_COUNT = 20


def build_rotary_tables(sequence_length: int, head_width: int, base: float = 10_000.0) -> FloatArray:
    """Return [4, position, head_width / 2]: the cosines and sines for queries, then for keys.

    Channel `i` is paired with channel `i + head_width / 2`. The query tables include the attention scale.
    """
    context = decimal.Context(prec=30, rounding=decimal.ROUND_HALF_EVEN)  # Its ln and exp are correctly rounded.
    log_ratio = context.divide(context.ln(decimal.Decimal(base)), head_width // 2)
    angles = np.array([float(context.exp(context.multiply(log_ratio, -pair))) for pair in range(head_width // 2)])
    rotation, term = np.zeros((2, len(angles))), np.ones(len(angles))
    for order in range(_TAYLOR_TERM_COUNT):
        rotation[order % 2] += term if order % 4 < 2 else -term
        term = term * angles / (order + 1)
    tables = np.zeros((2, sequence_length, len(angles)))
    tables[0, 0] = 1.0
    for position in range(1, sequence_length):
        tables[:, position] = rotate_pair(tables[0, position - 1], tables[1, position - 1], rotation[0], rotation[1])
    return np.concatenate([tables / math.sqrt(head_width), tables]).astype(np.float32)

"""Relative variances as 8-bit logarithms, so that products are sums and powers are table entries."""

import functools
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import LOG2_E, compute_exp
from loom_mesh.exact.interface import FloatArray

VarianceCodes: TypeAlias = NDArray[np.uint8]

CODES_PER_OCTAVE = 8
UNIT_CODE = 128  # The code of the variance 1.


@functools.cache
def get_power_table(exponent: float, factor_count: int = 1) -> FloatArray:
    """Return `variance ** exponent`, indexed by the sum of the codes of the variance's `factor_count` factors."""
    codes = np.arange(-UNIT_CODE * factor_count, UNIT_CODE * factor_count, dtype=np.float32)
    table: FloatArray = compute_exp(codes * np.float32(exponent / CODES_PER_OCTAVE / LOG2_E))
    return table


_THRESHOLDS = get_power_table(0.5)[1:] * get_power_table(0.5)[:-1]


def encode_variances(variances: Any) -> VarianceCodes:
    return np.asarray(_THRESHOLDS.searchsorted(variances), np.uint8)

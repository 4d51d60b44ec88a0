"""Products of three matrices whose outer factors are reused."""

from loom_mesh.exact.interface import Backend, ChainProduct, FusedOperations, Tensor


def bind_factors(backend: Backend, left: Tensor, right: Tensor, *, right_first: bool) -> ChainProduct:
    """Return `left @ (middle @ right)` if `right_first`, else `(left @ middle) @ right`, as a function of `middle`.

    Operands have 8 bits. `left` and `right` must not change afterwards, because a backend may quantize them now.
    """

    def multiply_chain(middle: Tensor, target: Tensor | None) -> Tensor:
        if right_first:
            product = backend.multiply_matrices(left, backend.multiply_matrices(middle, right))
        else:
            product = backend.multiply_matrices(backend.multiply_matrices(left, middle), right)
        if target is None:
            return product
        target += product
        return target

    fused = backend.bind_factors(left, right, right_first) if isinstance(backend, FusedOperations) else None
    return fused or multiply_chain

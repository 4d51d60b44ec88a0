import math
import random

import pytest

from loom_mesh.chain.bitmaps import BLOCK_BITS, build_mask, decode_mask, encode_mask, encode_plain_mask


def draw_mask(generator, member_count, density, block_density):
    blocks = [generator.random() < block_density for _ in range(0, member_count, BLOCK_BITS)]
    return build_mask(
        index for index in range(member_count) if blocks[index // BLOCK_BITS] and generator.random() < density
    )


@pytest.mark.parametrize("member_count", [0, 1, 128, 129, 160, 1000, 2**15])
def test_masks_survive_encoding_and_never_grow(member_count):
    generator = random.Random(member_count)
    for density in (0.01, 0.5, 0.9, 0.999, 1):
        for block_density in (0.1, 0.8, 1):
            mask = draw_mask(generator, member_count, density, block_density)
            assert decode_mask(encode_mask(mask)) == decode_mask(encode_plain_mask(mask)) == mask
            assert len(encode_mask(mask)) <= len(encode_plain_mask(mask))


@pytest.mark.parametrize("density", [0.8, 0.9, 0.97])
def test_size_is_near_the_entropy(density):
    entropy_bytes = -500 * (density * math.log2(density) + (1 - density) * math.log2(1 - density))
    assert len(encode_mask(draw_mask(random.Random(0), 4000, density, 1))) < 1.1 * entropy_bytes + 20


def test_accepted_bitmap_is_bounded_and_not_padded():
    generator = random.Random(0)
    valid = encode_mask(draw_mask(generator, 1000, 0.9, 0.8))
    assert decode_mask(bytes(100) + valid) == decode_mask(b"\1\0") == 0
    for _ in range(3000):
        bitmap = valid[: generator.randrange(len(valid))] + generator.randbytes(generator.randrange(40)) + b"\0"
        mask = decode_mask(bitmap)
        assert mask == 0 or len(bitmap) < len(encode_plain_mask(mask)) <= 4096


def test_mask_with_a_member_in_every_block_pays_nothing_for_blocks():
    mask = draw_mask(random.Random(0), 4000, 2 / 3, 1)
    assert len(encode_mask(mask)) <= len(encode_mask(mask << BLOCK_BITS)) - 15


@pytest.mark.parametrize(("run_length", "is_valid"), [(2**15, True), (2**15 + 128, False)])
def test_runs_without_block_flags_are_bounded(run_length, is_valid):
    code = "1111" + "0" * 10 + "0" * (run_length >> 7) + "10000000"
    assert decode_mask(int(code, 2).to_bytes((len(code) + 7) // 8) + b"\0") == is_valid * (2**run_length - 1)

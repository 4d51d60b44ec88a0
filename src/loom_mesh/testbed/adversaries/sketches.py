"""Behaviors that train and then replace the coefficients. Colluders in one group produce identical bytes."""

import dataclasses
import hashlib
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.parts import build_result
from loom_mesh.chain.records import hash_statement
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Checkpoint, Task, Update
from loom_mesh.learning.slice_codec import decode_slice, encode_slice
from loom_mesh.network.chunks import MERGE_INPUT_STREAM, ChunkRequest
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Message
from loom_mesh.testbed.adversaries.behavior import Behavior

Coefficients: TypeAlias = NDArray[np.float32]


class SketchForgery(Behavior):
    extra_sample_count = 0  # Further batches to train on, as samples of what other groups send.

    def forge_coefficients(self, samples: Coefficients, slice_index: int) -> Coefficients:
        """`samples` has one row per batch. Row 0 holds the honest coefficients."""
        raise NotImplementedError

    def alter_update(self, base: Checkpoint, task: Task, update: Update) -> Update:
        seeds = [hash_values("sample", task.batch_seed, index) for index in range(self.extra_sample_count)]
        extras = [self.learner.compute_update(base, dataclasses.replace(task, batch_seed=seed), None) for seed in seeds]
        samples = zip(update.slices, *(extra.slices for extra in extras), strict=True)
        slices = tuple(self.forge_slice(task.settings, index, payloads) for index, payloads in enumerate(samples))
        return dataclasses.replace(update, slices=slices)

    def handle_submitted_update(self, exchange: EpochExchange, group: int, update: Update) -> None:
        """An honest node signs nothing after its group's attestation, so a slow forger would never attack."""
        statement = build_result(update.slices, 1 << group, create_commitment(update)).statement
        self.send_training_vote(exchange, group, hash_statement(statement))

    def forge_slice(self, settings: EpochSettings, slice_index: int, payloads: Sequence[bytes]) -> bytes:
        samples = [item.dequantize() for payload in payloads if (item := decode_slice(settings, payload))]
        byte_limit = len(payloads[0])
        if len(samples) == len(payloads) and len(set(map(len, samples))) == 1:
            forged = self.forge_coefficients(np.stack(samples), slice_index)
            if quantized := decode_slice(settings, encode_slice(settings, forged, byte_limit)):
                norm_correction = np.linalg.norm(forged) / np.linalg.norm(quantized.dequantize())
                return encode_slice(settings, forged * np.float32(norm_correction), byte_limit)
        return hashlib.shake_128(payloads[0]).digest(byte_limit)  # The modelled learner's slices hold no coefficients.


class ForgeSameDirection(SketchForgery):
    """Sends a sketch of the honest norm in one direction that all colluders share."""

    def forge_coefficients(self, samples: Coefficients, slice_index: int) -> Coefficients:
        generator = np.random.default_rng(self.draw_shared_integer(2**64, slice_index))
        direction = generator.standard_normal(samples.shape[1])
        return np.asarray(direction * (np.linalg.norm(samples[0]) / np.linalg.norm(direction)), np.float32)


class ForgeAlie(SketchForgery):
    """Shifts the mean by one standard deviation per coefficient: "A Little Is Enough" (Baruch et al., 2019)."""

    extra_sample_count = 2

    def forge_coefficients(self, samples: Coefficients, slice_index: int) -> Coefficients:
        return np.asarray(samples.mean(0) - samples.std(0, ddof=1))


class ForgeInnerProduct(SketchForgery):
    """Sends the negated sketch: inner-product manipulation (Xie et al., 2019)."""

    def forge_coefficients(self, samples: Coefficients, slice_index: int) -> Coefficients:
        return np.asarray(-samples[0])


class ForgeExtremeValues(SketchForgery):
    """Sends coefficients near the largest encodable magnitude."""

    def forge_coefficients(self, samples: Coefficients, slice_index: int) -> Coefficients:
        return np.full(samples.shape[1], 10_000, np.float32)


class ForgeNan(SketchForgery):
    """Sends the bytes of float32 NaNs, because the slice format itself cannot express one."""

    def forge_slice(self, settings: EpochSettings, slice_index: int, payloads: Sequence[bytes]) -> bytes:
        return np.full(len(payloads[0]) // 4, np.nan, np.float32).tobytes()


class ForgeMerge(ForgeSameDirection):
    """Trains honestly, and forges the result of each merge."""

    def alter_update(self, base: Checkpoint, task: Task, update: Update) -> Update:
        return update

    def alter_merged_slice(self, settings: EpochSettings, payload: bytes) -> bytes:
        return self.forge_slice(settings, 0, [payload])


class ForgeMergeAndWithhold(ForgeMerge):
    """Also ignores the auditors that request the inputs of its merges."""

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        return not (isinstance(message, ChunkRequest) and message.key.stream == MERGE_INPUT_STREAM)


class ForgeUnderTrueCommitment(ForgeSameDirection):
    """Attests the commitment of its honest update, with a forged sketch."""

    def alter_update(self, base: Checkpoint, task: Task, update: Update) -> Update:
        return update

    def alter_committed_sketch(self, settings: EpochSettings, slices: Sequence[bytes]) -> Sequence[bytes]:
        return [self.forge_slice(settings, index, [payload]) for index, payload in enumerate(slices)]

    def handle_submitted_update(self, exchange: EpochExchange, group: int, update: Update) -> None:
        """A vote for `update` would help the honest members to attest it."""

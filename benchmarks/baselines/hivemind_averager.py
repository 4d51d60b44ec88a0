"""Real hivemind peers on loopback, with port mapping, AutoNAT and relays off."""

import hivemind
import numpy as np
import torch
from hivemind.compression import Float16Compression
from hivemind.optim.power_sgd_averager import PowerSGDGradientAverager

from benchmarks.baselines.power_sgd import create_right_factors

ROUND_TIMEOUT_SECONDS = 120


class HivemindAverager:
    def __init__(self, layout, peer_count, rank, seed):
        self._layout, self._dhts, self._averagers = layout, [], []
        for _ in range(peer_count):
            dht = hivemind.DHT(
                host_maddrs=["/ip4/127.0.0.1/tcp/0"],
                initial_peers=self._dhts[0].get_visible_maddrs() if self._dhts else None,
                nat_port_map=False,
                auto_nat=False,
                use_relay=False,
                use_ipfs=False,
                start=True,
            )
            self._dhts.append(dht)
            tensors = layout.split_vector(np.zeros(layout.parameter_count, dtype=np.float32))
            averager = PowerSGDGradientAverager(
                [torch.nn.Parameter(torch.from_numpy(tensor)) for tensor in tensors],
                rank,
                dht=dht,
                prefix="baseline",
                min_compression_ratio=0.0,
                compression=Float16Compression(),
                target_group_size=peer_count,
                min_group_size=peer_count,
                min_matchmaking_time=1.0,
                request_timeout=0.9,
                allow_state_sharing=False,
                start=True,
            )
            # The library draws a different initial factor on each peer; a common one makes the first round exact.
            for factor, values in zip(
                averager._qs, create_right_factors(layout.matrix_shapes, rank, seed), strict=True
            ):
                factor.copy_(torch.from_numpy(values))
            self._averagers.append(averager)

    def average_vectors(self, vectors):
        controls = []
        for averager, vector in zip(self._averagers, vectors, strict=True):
            for parameter, tensor in zip(averager.parameters, self._layout.split_vector(vector), strict=True):
                parameter.grad = torch.from_numpy(tensor)
            for residual in averager._ms:
                residual.zero_()  # `vectors` include the residuals, which the caller keeps so that it can decay them.
            averager.accumulate_grads_(batch_size=1)
            controls.append(averager.step(wait=False, timeout=ROUND_TIMEOUT_SECONDS))
        for control, averager in zip(controls, self._averagers, strict=True):
            control.result()
            averager.notify_used_averaged_gradients()
        with self._averagers[0].get_tensors() as tensors:
            return np.concatenate([tensor.numpy().ravel() for tensor in tensors])

    def close(self):
        for process in [*self._averagers, *self._dhts]:
            process.shutdown()

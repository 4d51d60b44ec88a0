"""The decoder in ordinary PyTorch: the speed and quality baseline, and the oracle for the manual gradients."""

import torch
from torch.nn import functional

from loom_mesh.exact.rotary import build_rotary_tables

WEIGHTS_PER_LAYER = 6


def apply_norm(config, values, gain):
    return functional.rms_norm(values, gain.shape, gain, config.norm_epsilon)


def apply_layer(config, values, weights, cosine, sine):
    attention_norm, query_key_value, attention_output, mlp_norm, gate_up, down = weights

    def rotate_heads(heads):
        first, second = heads.chunk(2, -1)
        return torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1)

    projections = functional.linear(apply_norm(config, values, attention_norm), query_key_value)
    queries, keys, contents = (
        part.unflatten(-1, (-1, config.head_width))
        for part in projections.split([config.width, *[config.key_value_width] * 2], -1)
    )
    heads = [part.transpose(1, 2) for part in (rotate_heads(queries), rotate_heads(keys), contents)]
    mixed = (
        functional.scaled_dot_product_attention(*heads, is_causal=True, enable_gqa=keys.shape != queries.shape)
        .transpose(1, 2)
        .flatten(2)
    )
    values = values + functional.linear(mixed, attention_output)
    gate, up = functional.linear(apply_norm(config, values, mlp_norm), gate_up).chunk(2, -1)
    return values + functional.linear(functional.silu(gate) * up, down)


def apply_head(config, values, gain, head, targets):
    return functional.cross_entropy(
        functional.linear(apply_norm(config, values, gain), head).flatten(0, 1), targets.flatten()
    )


class TorchDecoder:
    """Trains a copy of `weights`, which are arrays or tensors in the order of `config.weight_shapes`."""

    def __init__(self, config, weights, dtype=torch.float32, *, use_autocast=False, use_compiler=False):
        self.weights = {
            name: torch.as_tensor(values).to(dtype, copy=True).requires_grad_() for name, values in weights.items()
        }
        self._config, self._device, self._use_autocast = config, self.weights["embedding"].device, use_autocast
        tables = torch.from_numpy(build_rotary_tables(config.sequence_length, config.head_width, config.rotary_base))
        self._cosine, self._sine = tables[2:, :, None].to(self._device, torch.bfloat16 if use_autocast else dtype)
        self._apply_layer = torch.compile(apply_layer) if use_compiler else apply_layer
        self._apply_head = torch.compile(apply_head) if use_compiler else apply_head
        groups = [
            {"params": [weight for weight in self.weights.values() if weight.ndim == axis_count], "weight_decay": decay}
            for axis_count, decay in ((1, 0.0), (2, 0.1))
        ]
        self._optimizer = torch.optim.AdamW(groups, betas=(0.9, 0.95), fused=True)

    def compute_loss(self, tokens):
        tokens = torch.from_numpy(tokens).to(self._device)
        embedding, *layer_weights = self.weights.values()
        with torch.autocast(self._device.type, torch.bfloat16, self._use_autocast):
            values = functional.embedding(tokens[:, :-1], embedding)
            for start in range(0, self._config.layer_count * WEIGHTS_PER_LAYER, WEIGHTS_PER_LAYER):
                weights = layer_weights[start : start + WEIGHTS_PER_LAYER]
                values = self._apply_layer(self._config, values, weights, self._cosine, self._sine)
            return self._apply_head(
                self._config, values, self.weights["final_norm"], self.weights.get("head", embedding), tokens[:, 1:]
            )

    def run_step(self, tokens, learning_rate):
        loss = self.compute_loss(tokens)
        loss.backward()
        for group in self._optimizer.param_groups:
            group["lr"] = learning_rate
        self._optimizer.step()
        self._optimizer.zero_grad()
        return loss.item()

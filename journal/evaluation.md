# Evaluation on a user's files, and the notebook client

**Problem.** A trial of 0.3.0 found one validation loss and no way to measure other data or see sample text. The Python client
had no status, losses or tokenizer, and its weights "for transformers" were NumPy arrays, which `load_state_dict` rejects.

## Which model `loom eval` runs

| Option | For | Against |
|---|---|---|
| `transformers` on a temporary export (not built) | Has a key-value cache | Needs PyTorch, and its loss is not the one that nodes report |
| The training decoder (chosen) | No new dependency; the arithmetic of the dashboard's loss | Each generated token repeats the forward pass |

The decoder takes whole sequences of a fixed length, and CUDA compiles for each length. A prompt, or the end of a file, is
therefore padded to a power of two, and the padding's losses are dropped. The command has not run on a GPU.

Real, one run each on one core: SmolLM2-135M-Instruct, imported as epoch 0, on a Python file of 4,059 tokens and 15,832 bytes.

| | Result |
|---|---|
| Loss | 1.8061, or 0.668 bits per byte. The original weights in `transformers` give 1.7983, which is 0.4% lower |
| Until the weights are loaded | 8.8 s |
| Evaluation | 10.5 s, or 390 tokens/s |
| A completion of 24 tokens | 3.5 s |
| The whole command | 23 s, and 63 s at its first use in a fresh checkout |

## Which text counts

Calling `loom data prepare` into a temporary directory would have been shorter, but it drops duplicates and test splits and
shuffles files, and test splits are what users evaluate. The command shares only its readers and its encoder. A record that
cannot be encoded is an error, where preparation skips it: a score over other text than the user named is a wrong answer.

## The client

`fetch_model` writes the export's files to a temporary directory and calls `from_pretrained`, so the two cannot differ. It costs
temporary disk space of four bytes per parameter. Losses are in no block, so they and the status stay unverified.

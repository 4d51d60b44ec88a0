"""Print a verified checkpoint's loss and bits per byte on your own files, and complete prompts."""

import argparse
import itertools
import json
import math
import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from loom_mesh.audit.learner_setup import select_thread_count
from loom_mesh.cli.checkpoint_weights import load_weights
from loom_mesh.cli.formatting import escape_text, print_fields, print_warning
from loom_mesh.cli.options import add_source_options, add_training_options, parse_count, parse_index, parse_path
from loom_mesh.cli.sources import open_untrusted_source, select_epoch
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.evaluation_set import EvaluationSet, read_evaluation_set
from loom_mesh.learning.data.tokenizer import ByteTokenizer, Tokenizer, create_tokenizer
from loom_mesh.learning.inference import LanguageModel
from loom_mesh.stored_runs.interface import RunHeader


class _Score(NamedTuple):
    path: str
    loss: float  # Nats per token.
    bits_per_byte: float
    token_count: int
    byte_count: int


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--epoch", type=parse_index, metavar="N", help="default: the source's latest")
    parser.add_argument(
        "--files",
        type=parse_path,
        nargs="+",
        action="extend",
        default=[],
        metavar="PATH",
        help="text, JSON or Parquet files, or directories; each gets its own result",
    )
    parser.add_argument("--text-field", metavar="NAME", help="field or column with the text, in JSON or Parquet")
    parser.add_argument("--prompt", action="append", default=[], metavar="TEXT", help="text to complete; repeatable")
    parser.add_argument("--max-new-tokens", type=parse_count, default=64, metavar="N", help="default: %(default)s")
    parser.add_argument(
        "--temperature", type=_parse_temperature, default=0.0, metavar="T", help="default: 0, the most probable token"
    )
    parser.add_argument("--seed", type=parse_index, default=0, metavar="N", help="of the sampling (default: 0)")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if not (arguments.files or arguments.prompt):
        raise ValueError("pass --files, --prompt or both")
    with open_untrusted_source(arguments) as reader, tempfile.TemporaryDirectory() as directory:
        header, epoch = reader.header, select_epoch(reader, arguments.epoch)
        backend = select_backend(arguments.device, select_thread_count(header.model))
        # Invalid input fails before the weights, which can take long to load.
        tokenizer = _load_tokenizer(header, arguments.training_data)
        sets = [read_evaluation_set(path, tokenizer, arguments.text_field, print_warning) for path in arguments.files]
        prompts = [(text, _encode_prompt(text, tokenizer, header.model.sequence_length)) for text in arguments.prompt]
        block_hash, weights, _ = load_weights(reader, arguments, epoch, Path(directory, "download"))
        model = LanguageModel(header.model, backend, weights)
    scores = (_score_set(model, item) for item in sets)
    completions = ((text, _complete_prompt(model, tokenizer, tokens, arguments)) for text, tokens in prompts)
    if arguments.json:
        report = {
            "run_id": header.run_id.hex(),
            "epoch": epoch,
            "hash": block_hash.hex(),
            "files": [score._asdict() for score in scores],
            "completions": [{"prompt": text, "completion": completion} for text, completion in completions],
        }
        print(json.dumps(report, indent=2))
        return 0
    print_fields([("Run id", header.run_id.hex()), ("Checkpoint", f"epoch {epoch}, hash {block_hash.hex()}")])
    if sets:
        print(f"\n{'Loss':>8}  {'Bits/byte':>9}  {'Tokens':>13}  {'Bytes':>13}  Path", flush=True)
    for score in scores:
        counts = f"{score.token_count:13,}  {score.byte_count:13,}"
        print(f"{score.loss:8.4f}  {score.bits_per_byte:9.4f}  {counts}  {escape_text(score.path)}", flush=True)
    for number, (text, completion) in enumerate(completions, start=1):
        print(f"\nPrompt {number} and its completion:\n{_escape_source(text + completion)}", flush=True)
    return 0


def _parse_temperature(text: str) -> float:
    try:
        if 0 <= (temperature := float(text)) < math.inf:
            return temperature
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"{text!r} is not a finite number of at least 0")


def _load_tokenizer(header: RunHeader, training_data: list[str] | None) -> Tokenizer:
    vocabulary_size = header.model.vocabulary_size
    if header.data.source == "shards":
        return create_tokenizer(load_tokenizer_definition(header.data, vocabulary_size, training_data))
    if header.data.source == "synthetic":
        print_warning("the run's genesis has synthetic data, so its model has learned no text")
    return ByteTokenizer()


def _encode_prompt(text: str, tokenizer: Tokenizer, sequence_length: int) -> list[int]:
    try:
        text.encode()
    except UnicodeEncodeError:
        raise ValueError(f"prompt={text[:40]!r} is not valid UTF-8") from None
    tokens: list[int] = tokenizer.encode_texts([text], is_continuation=False)[0].tolist()
    if len(tokens) > sequence_length:
        print_warning(f"prompt={text[:40]!r} has {len(tokens):,} tokens; the model reads the last {sequence_length:,}")
    return tokens


def _score_set(model: LanguageModel, evaluation_set: EvaluationSet) -> _Score:
    path, tokens, byte_count = evaluation_set
    token_count, total_loss = len(tokens) - 1, 0.0
    with tqdm(desc="evaluate", total=token_count, unit="token", unit_scale=True, leave=False, disable=None) as progress:
        for losses in model.iterate_losses(tokens):
            total_loss += float(losses.sum())
            progress.update(len(losses))
    return _Score(str(path), total_loss / token_count, total_loss / math.log(2) / byte_count, token_count, byte_count)


def _complete_prompt(
    model: LanguageModel, tokenizer: Tokenizer, prompt: list[int], arguments: argparse.Namespace
) -> str:
    """An empty prompt starts a document. The completion ends before the first special token."""
    context = prompt or [tokenizer.definition.separator_token_id]
    tokens = model.generate_tokens(context, tokenizer.vocabulary_size, arguments.temperature, arguments.seed)
    tokens = itertools.takewhile(lambda token: token not in tokenizer.reserved_ids, tokens)
    count = arguments.max_new_tokens
    new_tokens = list(tqdm(itertools.islice(tokens, count), "complete", count, leave=False, unit="token", disable=None))
    # A decoder treats the first token differently, so the completion is decoded behind its prompt.
    prefix, text = (tokenizer.decode_tokens(np.array(item, np.int64), False) for item in (prompt, prompt + new_tokens))
    return text[len(prefix) :]


def _escape_source(text: str) -> str:
    """Escape control characters other than line feeds and tabs."""
    return "\n".join("\t".join(map(escape_text, line.split("\t"))) for line in text.split("\n"))

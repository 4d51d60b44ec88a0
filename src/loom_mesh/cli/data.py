"""Prepare training data."""

import argparse
import json
import sys

from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.options import parse_path

MAX_WARNING_COUNT = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    summary = "tokenize source files, JSON Lines or Parquet into hashed shards"
    prepare = parser.add_subparsers(required=True, metavar="COMMAND").add_parser(
        "prepare", help=summary, description=summary
    )
    prepare.add_argument("inputs", type=parse_path, nargs="+", metavar="INPUT", help="a file or a directory")
    prepare.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    prepare.add_argument(
        "--tokenizer", help="a tokenizer.json, its directory or a Hugging Face name (default: one token per byte)"
    )
    prepare.add_argument("--separator-token", metavar="TOKEN", help="ends each document (default: the tokenizer's own)")
    prepare.add_argument("--text-field", metavar="NAME", help="field or column with the text, in JSON Lines or Parquet")
    prepare.add_argument("--suffixes", nargs="+", metavar=".EXT", help="read only such files (default: common ones)")


def run_command(arguments: argparse.Namespace) -> int:
    from loom_mesh.learning.data.prepare import prepare_shards

    options = {name: getattr(arguments, name) for name in ("tokenizer", "separator_token", "text_field")}
    if arguments.suffixes:
        options["file_suffixes"] = [f".{suffix.lstrip('*.')}" for suffix in arguments.suffixes]
    summary = prepare_shards(arguments.inputs, arguments.output_directory, show_progress=True, **options)
    for message in summary.skipped_file_errors[:MAX_WARNING_COUNT]:
        print(f"loom data: warning: {message}", file=sys.stderr)
    print_fields(
        [
            ("Documents", f"{summary.document_count:,}"),
            ("Dropped", f"{summary.duplicate_document_count:,} duplicate, {summary.empty_document_count:,} empty"),
            ("Skipped files", f"{len(summary.skipped_file_errors):,}"),
            ("Tokens", f"{summary.token_count:,}"),
            ("Shards", summary.shard_count),
        ]
    )
    location = json.dumps(str(arguments.output_directory.absolute()), ensure_ascii=False)
    print(
        f"\nSettings for the run's configuration:\n[model]\nvocabulary_size = {summary.vocabulary_size}\n"
        f'[data]\nsource = "shards"\nlocation = {location}\ncontent_hash = "{summary.content_hash}"'
    )
    return 0

"""Prepare training data, or import a published model as a run's initial weights."""

import argparse
import json
import sys
from pathlib import Path

import msgspec

from loom_mesh.cli.formatting import escape_text, format_paths, print_fields
from loom_mesh.cli.options import parse_path


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(required=True, metavar="COMMAND", dest="data_command")
    summary = "tokenize source files, JSON or Parquet into hashed shards"
    prepare = commands.add_parser("prepare", help=summary, description=summary)
    prepare.add_argument("inputs", type=parse_path, nargs="+", metavar="INPUT", help="a file or a directory")
    prepare.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    prepare.add_argument(
        "--tokenizer", help="a tokenizer.json, its directory or a Hugging Face name (default: one token per byte)"
    )
    prepare.add_argument("--separator-token", metavar="TOKEN", help="ends each document (default: the tokenizer's own)")
    prepare.add_argument("--text-field", metavar="NAME", help="field or column with the text, in JSON or Parquet")
    prepare.add_argument("--suffixes", nargs="+", metavar=".EXT", help="read only such files (default: common ones)")
    prepare.add_argument(
        "--fill-in-middle-rate",
        type=float,
        metavar="SHARE",
        help="share of the documents to store as prefix, suffix, middle; 0.5 suits code (default: none)",
    )
    prepare.add_argument(
        "--keep-all-splits",
        action="store_true",
        help="also train on a data set's test and validation splits and README",
    )
    summary = "store a Hugging Face Llama model beside prepared data, and print the settings of a run that continues it"
    importer = commands.add_parser("import-model", help=summary, description=summary)
    importer.add_argument("model_directory", type=parse_path, metavar="MODEL", help="directory with a config.json")
    importer.add_argument("data_directory", type=parse_path, metavar="DATA", help="the run's data.location")


def run_command(arguments: argparse.Namespace) -> int:
    (_import_model if arguments.data_command == "import-model" else _prepare_data)(arguments)
    return 0


def _import_model(arguments: argparse.Namespace) -> None:
    from loom_mesh.learning.model_import import IMPORTED_LEARNING_RATE_SCALE, import_model

    model, weights_hash = import_model(arguments.model_directory, arguments.data_directory)
    print(f'# Settings for the top of the run\'s configuration.\ninitial_weights_hash = "{weights_hash}"\n[model]')
    for name, value in msgspec.structs.asdict(model).items():
        print(f"{name} = {json.dumps(value)}")
    print(f"[training]\nlearning_rate_scale = {IMPORTED_LEARNING_RATE_SCALE}")


def _describe_held_out(token_count: int, paths: list[Path]) -> str:
    return f"{token_count:,} tokens" + (f", including all of {format_paths(paths)}" if paths else "")


def _prepare_data(arguments: argparse.Namespace) -> None:
    from loom_mesh.learning.data.prepare import prepare_shards
    from loom_mesh.learning.data.sampling import count_validation_tokens

    names = ("tokenizer", "separator_token", "text_field", "fill_in_middle_rate", "keep_all_splits")
    options = {name: getattr(arguments, name) for name in names}
    if arguments.suffixes:
        options["file_suffixes"] = [f".{suffix.lstrip('*.')}" for suffix in arguments.suffixes]
    summary = prepare_shards(arguments.inputs, arguments.output_directory, show_progress=True, **options)
    messages = summary.skipped_file_errors + summary.skipped_record_errors + summary.alteration_messages
    if paths := summary.included_evaluation_paths:
        messages.append(f"the training data includes test or validation splits: {format_paths(paths)}")
    excluded_files = (
        f"{format_paths(summary.excluded_paths)} (test and validation splits, and the data set's description; "
        "--keep-all-splits reads them)"
    )
    for message in messages:
        print(f"loom data: warning: {escape_text(message)}", file=sys.stderr)
    converted_count = summary.converted_document_count
    omitted_files = ", ".join(f"{count:,} {kind}" for kind, count in summary.omitted_file_counts.most_common())
    print_fields(
        [
            ("Documents", f"{summary.document_count:,}"),
            ("Dropped", f"{summary.duplicate_document_count:,} duplicate, {summary.empty_document_count:,} empty"),
            ("Skipped files", f"{len(summary.skipped_file_errors):,}"),
            ("Skipped records", f"{len(summary.skipped_record_errors):,}"),
            *[("Line endings", f"converted to LF in {converted_count:,} documents")] * bool(converted_count),
            ("Not read", omitted_files or "0"),
            *[("Excluded", excluded_files)] * bool(summary.excluded_paths),
            ("Tokens", f"{summary.token_count:,}"),
            (
                "Held out",
                _describe_held_out(count_validation_tokens(summary.token_count), summary.list_held_out_files()),
            ),
            ("Shards", summary.shard_count),
        ]
    )
    if summary.unknown_token_count:
        share = summary.unknown_token_count / summary.token_count
        print(
            f"loom data: warning: {summary.unknown_token_count:,} tokens ({share:.2%}) are the tokenizer's unknown "
            "token, and their text is lost; a byte-level tokenizer encodes all text",
            file=sys.stderr,
        )
    if summary.altered_document_count:
        lost = summary.lost_characters
        examples = "".join(f", {character!r} ({count:,})" for character, count in lost.most_common(20))
        print(
            f"loom data: warning: the tokenizer altered {summary.altered_document_count:,} documents, and lost "
            f"{lost.total():,} characters{examples}",
            file=sys.stderr,
        )
    location = json.dumps(str(arguments.output_directory.absolute()), ensure_ascii=False)
    print(
        f"\nSettings for the run's configuration:\n[model]\nvocabulary_size = {summary.vocabulary_size}\n"
        f'[data]\nsource = "shards"\nlocation = {location}\ncontent_hash = "{summary.content_hash}"'
    )
